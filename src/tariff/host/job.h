#pragma once

#include <array>
#include <memory>
#include <optional>

#include "absl/functional/function_ref.h"
#include "tariff/economy/hull.h"
#include "tariff/host/lanes.h"
#include "tariff/host/pace.h"
#include "tariff/host/progress.h"
#include "tariff/mesh/role.h"

namespace tariff {

// One request on a host: what its depths are worth, what they still cost, and its ranking.
class Job {
 public:
  struct Origin {
    LinkId link{};
    uint64_t id = 0;
    uint64_t request_id = 0;
  };

  // `work` conforms to the snapshot's catalog. `allowed` are the depths that this host may serve.
  Job(Origin origin, Time due, SnapshotPtr snapshot, std::unique_ptr<Ranking> ranking, const wire::Work& work,
      DepthSet allowed, const Pace& pace);

  const Origin& origin() const { return origin_; }
  Time due() const { return due_; }
  bool fixed() const { return fixed_; }
  const Catalog& catalog() const { return snapshot_->catalog(); }

  bool has_baseline() const { return has_baseline_; }
  // The part of the baseline that no lane has taken.
  Compute BaselineLeft() const;
  // The steps beyond the best depth so far, among depths that cost at most `room`.
  const Hull& StepsWithin(Compute room);
  // Aims for the first `steps` of them. Returns whether that gives up worth that was planned before.
  bool Aim(int steps, v1::Explanation::Stop stop, Price price);
  // The price that its last step cleared; without steps, the one that they failed to.
  Price cleared() const { return cleared_; }
  // Of its target, over the baseline.
  Worth worth() const { return worth_[target_]; }
  // A job that has not been aimed yet may still go deeper.
  bool done() const { return has_baseline_ && aimed_ && target_ == best_; }
  // Gives up the optional work that is left.
  void Stop(v1::Explanation::Stop stop);

  // The next batch towards the baseline, or after it towards the target, cut to share it among `lanes`.
  // Unless they are `interruptible`, each scorer's first batch runs alone, so that a request that hangs it
  // holds one lane.
  std::optional<Batch> Peek(Time now, int lanes, bool interruptible) const;
  // Hands a lane what Peek returned, perhaps with fewer items.
  void Take(const Batch& batch);
  // Offers the batches that would follow on one lane, up to the baseline or from there up to the target, and
  // says of each whether an answer comes of it. False as soon as `take` is.
  bool Foresee(bool optional, absl::FunctionRef<bool(PlannedBatch&&, bool answers)> take) const;
  // Whether an answer comes of the batches that are on lanes.
  bool AboutToAnswer() const;
  // Notes that a lane has begun what Foresee offered.
  void Begin(const PlannedBatch& planned);
  // Cuts a batch that is on a lane to its first `items`.
  void Shorten(Batch& batch, int items);
  // Notes what a lane did. Returns its lane time for each unit of estimated cost, if this is the request's
  // first batch of that scorer.
  std::optional<float> Return(const Batch& batch, const BatchResult& result);

  int best() const { return best_; }
  // Fills in the ranking at the baseline or at the best depth so far, and the explanation if the request
  // asked for one.
  void Answer(int depth, v1::Answer& answer);
  bool answered() const { return baseline_.has_value(); }
  v1::Explanation* explanation() { return explanation_.get(); }

 private:
  const Depth& aim() const { return catalog().depths()[has_baseline_ ? target_ : kBaseline]; }
  void FixAt(int depth);
  void Recost();
  Batch BatchOf(const Depth& depth, const Progress::Claim& claim) const;
  void Explain(int reached_depth, v1::Explanation& explanation) const;

  Origin origin_;
  Time due_;
  SnapshotPtr snapshot_;
  std::shared_ptr<Ranking> ranking_;
  Progress progress_;
  DepthSet servable_;
  DepthSet allowed_;
  bool fixed_ = false;
  bool has_baseline_ = false;
  bool aimed_ = false;
  int best_ = kBaseline;
  int target_ = kBaseline;
  Price cleared_;
  v1::Explanation::Stop stop_ = v1::Explanation::DEEPEST;

  std::array<Compute, kMaxScorers> estimated_item_costs_{};
  std::array<Compute, kMaxScorers> item_costs_{};
  std::array<Compute, kMaxScorers> measured_{};
  absl::InlinedVector<Worth, 32> worth_;

  // What each reachable depth still costs, and their hull. Both hold until the next batch.
  absl::InlinedVector<Compute, 32> costs_;
  DepthSet reachable_ = 0;
  bool costed_ = false;
  std::optional<Hull> hull_;
  // The hull stays right while the room is at least the first and below the second.
  std::pair<Compute, Compute> hull_rooms_;

  // Kept because deeper work may overwrite what the ranking would need to give it again.
  std::optional<Ranked> baseline_;
  std::unique_ptr<v1::Explanation> explanation_;
};

}  // namespace tariff
