#pragma once

#include <array>
#include <bitset>
#include <memory>
#include <optional>

#include "absl/functional/function_ref.h"
#include "tariff/economy/hull.h"
#include "tariff/host/failing_scorers.h"
#include "tariff/host/feared_costs.h"
#include "tariff/host/knapsack.h"
#include "tariff/host/lanes.h"
#include "tariff/host/pace.h"
#include "tariff/host/progress.h"
#include "tariff/mesh/role.h"

namespace tariff {

// The fixed part of a call that nobody shares, to choose work by.
inline Compute HopedFullCall(const Pace& pace, ScorerKey scorer) {
  const Compute share = pace.ShareOfFixed(scorer);
  return share > Compute{} ? pace.Fixed(scorer) * (pace.HopedShareOfFixed(scorer) / share) : Compute{};
}

// One request on a host: what its depths are worth, what they still cost, and its ranking.
class Job {
 public:
  struct Origin {
    uint64_t id = 0;
    uint64_t request_id = 0;
    // Of the matcher that sent it, and charges its tenant.
    uint32_t seat = 0;
  };
  // What a lane could take now: items of one stage on the way to the baseline, or after it to the target.
  struct Ready {
    ScorerKey scorer{};
    int items = 0;
    // As measured or feared, whatever was hoped for.
    Compute item_cost;
    // The most that one may take, which is no less.
    Compute item_bound;
    // Of the whole stage, and how many stages follow.
    int stage_items = 0;
    int later_stages = 0;
    // None of the request's items has come back from this scorer.
    bool untried = false;
    // They were planned at a lower cost than that.
    bool hoped = false;
    // Their call is to be shared with no other request.
    bool alone = false;

    // Makes a listwise stage of so many items one long item, which nothing splits or shares.
    void AsOneItem(int count) {
      item_cost = item_cost * static_cast<float>(count);
      item_bound = item_bound * static_cast<float>(count);
      items = stage_items = 1;
      alone = true;
    }
    Compute cost() const { return item_cost * static_cast<float>(items); }
  };
  // What a call of its own showed. The rest of the items that it asked for may not have existed.
  struct Timing {
    // Without the call's fixed part.
    Compute items_took;
    float fewest_items = 0;
  };
  // Whether the host can risk one item of this length, for a baseline or for optional work.
  using Bearable = absl::FunctionRef<bool(Compute item, bool optional)>;
  // How an item that is feared to be this long may run: not at all, behind its lane's meter, or as a short
  // one beside room that the whole host holds for it.
  enum class Test { kNone, kOnALane, kInHeldRoom };
  using Tester = absl::FunctionRef<Test(int scorer, Compute item, bool optional)>;

  // `work` and `pace` follow the snapshot's catalog. `allowed` are the depths that this host may serve.
  Job(Origin origin, Time due, SnapshotPtr snapshot, std::unique_ptr<Ranking> ranking, const wire::Work& work,
      DepthSet allowed, const Pace& pace);

  const Origin& origin() const { return origin_; }
  Time due() const { return due_; }
  void Arrive(Time now) { arrived_ = now; }
  Time arrived() const { return arrived_; }
  std::optional<Duration> hold_after() const { return hold_after_; }
  bool fixed() const { return fixed_; }
  // Its costs come from its caller, and its gateway corrects them by what the answer reports.
  bool callers_costs() const { return cost_source_ != 0; }
  // The version that it is ranked under, whatever comes meanwhile.
  const Snapshot& snapshot() const { return *snapshot_; }
  const Catalog& catalog() const { return with_judge_ ? *with_judge_ : snapshot_->catalog(); }

  // Requests of one kind are likely to fail alike.
  RequestKind kind() const { return kind_; }
  // Gives up these depths, since their scorers fail. Comes before it is aimed.
  void Withdraw(DepthSet depths);
  // Whether the best of its other depths lies on the way to each of these, so that their failure loses it
  // nothing.
  bool CanRisk(DepthSet depths) const;
  // For lanes that do not know items' places.
  void SplitAtDepths();
  // For lanes whose calls hold this many items at most.
  void LimitCalls(int batch_items, const Pace& pace);
  // Takes up a new pace, for the scorers that it has not tried itself.
  void Reprice(const Pace& pace);
  // Plans by what is feared of a scorer, if not even one item could be tried. Comes before any trial, and
  // after each call, since the baseline's first scorer may show the unit of its others.
  void WeighFears(Tester test, const Pace& pace);
  // Plans the baseline by what its caller said, whatever the gateway hoped.
  void BelieveCaller(const Pace& pace);
  // Only a test can get it served, so one may outlast the deadline.
  bool insistent() const { return feared_.insistent(); }
  // How many requests its source of costs has sent.
  uint32_t seniority() const { return static_cast<uint32_t>(cost_source_ >> 32); }
  // Plans as if the baseline cost at most `room`, until its own items show what they cost.
  void TryBaseline(Compute room, Bearable bearable, const Pace& pace);
  bool on_trial() const { return discounts_[FirstScorer()] < 1; }
  // The same for each neglected scorer, if none of its depths would fit in `room`.
  // Returns whether there is one.
  bool TryNeglected(Time now, Compute room, Bearable bearable, const Pace& pace);

  bool has_baseline() const { return has_baseline_; }
  bool on_a_lane() const { return progress_.OnALane(); }
  // The ranker died under one of its calls, or never ended one.
  bool lost_a_call() const { return lost_a_call_; }
  // What no lane has taken: of the baseline, and of all the way to the target.
  Compute BaselineLeft() const { return baseline_left_; }
  Compute Left() const { return left_; }
  // The steps beyond the best depth so far, among depths that cost at most `room`.
  const Hull& StepsWithin(Compute room);
  // Aims for the first `steps` of them, which leaves `spare` lane time before it is due. Returns whether that
  // gives up worth that was planned before.
  bool Aim(int steps, v1::Explanation::Stop stop, Price price, Compute spare);
  Compute spare() const { return spare_; }
  // What its allowance takes from that.
  void set_withheld(Compute withheld) { withheld_ = withheld; }
  // As of the last solution.
  const std::optional<Knapsack::Standing>& standing() const { return standing_; }
  void set_standing(const std::optional<Knapsack::Standing>& standing) { standing_ = standing; }
  // The price that its last step cleared; without steps, the one that they failed to.
  Price cleared() const { return cleared_; }
  // A job that has not been aimed yet may still go deeper.
  bool done() const { return has_baseline_ && aimed_ && target_ == best_; }
  // Gives up the optional work that is left.
  void Stop(v1::Explanation::Stop stop);
  // A call that it shared has failed as a whole. Its other calls of that scorer are its own.
  void Isolate(int scorer);
  // The ranker has failed from this item of the open stage on. Only depths that end before it are left.
  void FailFrom(int item);
  // Not OK once it can have no answer. InvalidArgument if the fault is the request's.
  const absl::Status& status() const { return status_; }

  // Nothing if it is done, or lanes must first finish what they hold.
  const std::optional<Ready>& ready() const { return ready_; }
  // Comes before Take. An error is the ranker's, and ends the job's work.
  absl::Status Open();
  // Hands a lane the first `items` that are ready.
  Batch Take(int items);
  // Notes what a lane did, and learns this request's cost from `timing`, if that is known.
  void Return(const Batch& batch, const BatchResult& result, const std::optional<Timing>& timing);
  // These four number scorers as the job's own catalog does.
  bool Tried(int scorer) const { return measured_[scorer] != Compute{}; }
  bool Doubted(int scorer) const { return feared_.Doubted(scorer); }
  // Its forecast may have come of short lists.
  bool Suspect(int scorer) const {
    return full_list_items_[scorer].feared > Estimate(scorer, 1) * paces_[scorer];
  }
  // Of this many items, before the host's pace counts.
  Compute Estimate(int scorer, int items) const {
    return estimated_item_costs_[scorer] * static_cast<float>(items);
  }

  Duration spent() const { return spent_.all; }
  // It has left the host.
  void Close() { closed_ = true; }
  // Once it has left: the lane time that its matcher has yet to hear of, if it has a tenant.
  std::optional<wire::Overage> TakeOverage();
  // Once it has left without a baseline whose cost was in doubt: what that has taken since the last call.
  Duration TakeWaste();

  // Has the ranking conclude at the baseline, or else at the best depth so far. An error is the first that
  // came of it. The job then has a shallower answer, unless its status says that it has none.
  absl::Status Conclude(bool baseline);
  // Fills in that ranking, and the explanation if the request asked for one. Returns its depth.
  int Answer(v1::Answer& answer);
  bool answered() const { return baseline_.has_value(); }
  v1::Explanation* explanation() { return explanation_.get(); }

 private:
  const Depth& aim() const { return catalog().depths()[has_baseline_ ? target_ : kBaseline]; }
  void FixAt(int depth, v1::Explanation::Stop why);
  void DropLeftOut(const wire::Work& work);
  void AddJudge(const wire::Work& work);
  bool Judged() const { return with_judge_ && best_ == with_judge_->depth_count() - 1; }
  int best() const { return Judged() ? catalog().depths().back().parent : best_; }
  Compute CostOf(int depth) const;
  absl::Status ConcludeAt(int depth, std::optional<Ranked>& ranked) const;
  Compute ItemOfFullList(int scorer) const;
  // Of one item, as it is to be metered.
  Compute ItemCost(int scorer) const;
  bool InBaseline(int scorer) const { return Has(catalog().Using(scorer), kBaseline); }
  int FirstScorer() const { return catalog().depths()[kBaseline].stages.front().scorer; }
  // Whether what is feared of this scorer depends on what the first one shows.
  bool InFirstScorersUnit(int scorer) const;
  // The time that a call's items are taken to have needed, or nothing if the call does not show it.
  std::optional<Compute> Interpret(const Batch& batch, const BatchResult& result, const Timing& timing);
  void Recost();
  // After any change of progress or aim.
  void Refresh();
  void MeasureCosts(v1::Measured& measured) const;
  void MeasureQuality(v1::Measured& measured) const;
  void Explain(int reached_depth, v1::Explanation& explanation) const;

  Origin origin_;
  Time arrived_;
  Time due_;
  std::optional<Duration> hold_after_;
  SnapshotPtr snapshot_;
  // For a request that is to be judged: the catalog with the judge's stage as a last depth.
  std::unique_ptr<const Catalog> with_judge_;
  std::shared_ptr<Ranking> ranking_;
  Progress progress_;
  DepthSet servable_;
  DepthSet allowed_;
  DepthSet withdrawn_ = 0;
  RequestKind kind_;
  bool fixed_ = false;
  int fixed_depth_ = kBaseline;
  bool has_baseline_ = false;
  bool aimed_ = false;
  int best_ = kBaseline;
  int target_ = kBaseline;
  Price cleared_;
  Compute spare_;
  Compute withheld_;
  std::optional<Knapsack::Standing> standing_;
  Compute baseline_left_;
  Compute left_;
  std::optional<Ready> ready_;
  v1::Explanation::Stop stop_ = v1::Explanation::DEEPEST;
  // The experiment that chose its depth, by making up the worths.
  std::optional<v1::Explanation::Stop> steered_;

  absl::Status status_;
  bool lost_a_call_ = false;
  struct Spend {
    Duration all{};
    Duration baseline{};
  };
  Spend spent_;
  // What its matcher knows of.
  Spend charged_;
  Duration wasted_{};
  std::string tenant_;
  bool closed_ = false;

  std::array<ScorerKey, kMaxScorers> keys_{};
  std::array<Compute, kMaxScorers> estimated_item_costs_{};
  // What it plans by. For a scorer that it has not tried, those are the pace's hoped costs, less a discount.
  Progress::Costs unit_costs_;
  std::array<float, kMaxScorers> discounts_{};
  // By scorer: the measured pace, until it tried that scorer.
  std::array<float, kMaxScorers> paces_{};
  // The least that its items are sized by, until a call of its own has been timed.
  std::array<Pace::FullListItem, kMaxScorers> full_list_items_{};
  std::array<Compute, kMaxScorers> item_bounds_{};
  std::array<Compute, kMaxScorers> measured_{};
  // The scorers whose cost its own calls have shown, and the one that it last called.
  std::bitset<kMaxScorers> timed_;
  int last_scorer_ = 0;
  FearedCosts feared_;
  std::bitset<kMaxScorers> weighed_;
  std::bitset<kMaxScorers> isolated_;
  // By scorer: the longest call at a feared cost.
  std::array<Compute, kMaxScorers> short_calls_{};
  bool sampled_ = false;
  uint64_t cost_source_ = 0;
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
  // The same, taken before it was asked for, because a longer list was about to replace its last stage.
  std::optional<Ranked> kept_baseline_;
  // Its final answer, if that is deeper.
  std::optional<Ranked> deeper_;
  int concluded_ = kBaseline;
  uint32_t answer_items_ = 0;
  std::unique_ptr<v1::Explanation> explanation_;
};

}  // namespace tariff
