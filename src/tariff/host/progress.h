#pragma once

#include <bitset>
#include <optional>

#include "absl/container/inlined_vector.h"
#include "tariff/cost/unit_costs.h"

namespace tariff {

// Which items of one ranking are scored, or on a lane. It knows what each depth still needs.
class Progress {
 public:
  struct Items {
    int begin = 0;
    int end = 0;

    int size() const { return end - begin; }
  };
  struct Claim {
    int stage = 0;
    Items items;
    // The ranking must open the stage first.
    bool opens = false;
  };
  using Costs = UnitCosts;

  // No claim of the first stage will span this position.
  void SplitAt(int position);
  // A stage of this scorer is claimed whole, and serves only the depths that give it just as many items.
  void SetListwise(int scorer) { listwise_.set(scorer); }
  bool listwise(int scorer) const { return listwise_[scorer]; }

  // The cost of the items of `depth` that no lane has taken yet, with the calls that they need. Nothing
  // if the ranking has gone another way.
  std::optional<Compute> Remaining(const Depth& depth, const Costs& costs) const;
  bool Completes(const Depth& depth) const;
  // Whether the depth lies on the way so far, and needs no item of the open stage from `item` on.
  bool EndsBefore(const Depth& depth, int item) const;
  // Whether the depth needs no more items of that stage, which is the open one.
  bool EndsStage(const Depth& depth, int stage) const {
    return stage >= std::ssize(depth.stages) || Untaken(depth.stages[stage].items) == 0;
  }
  bool OnALane() const { return !running_.empty(); }

  // The next items on the way to `depth`. Nothing if lanes must first finish what they hold.
  std::optional<Claim> Next(const Depth& depth) const;
  // Hands a front part of what Next returned to a lane.
  void Take(const Depth& depth, const Claim& claim);
  // The lane scored the first `scored` of the items that it took.
  void Return(Items items, int scored);

  // From here on the ranking keeps to its path. Until then, any depth may start again where it differs.
  void Commit() { committed_ = true; }
  // Another host has scored these stages.
  void StartAfter(const std::vector<Stage>& stages) {
    path_.assign(stages.begin(), stages.end());
    Commit();
  }

 private:
  // The first stage of `depth` that is not closed with the same items.
  size_t Shared(const Depth& depth) const;
  // Whether that stage is the open one.
  bool Continues(const Depth& depth, size_t stage) const;
  // Whether the stages so far, once they are scored, complete the depth.
  bool OnTheWay(const Depth& depth) const;
  int Untaken(int items) const;
  Claim Clip(const Depth& depth, Claim claim) const;

  // The stages opened so far. The last one's `items` counts those ever handed out.
  absl::InlinedVector<Stage, 4> path_;
  absl::InlinedVector<Items, 2> returned_;
  absl::InlinedVector<Items, 2> running_;
  absl::InlinedVector<int, 4> splits_;  // in order
  std::bitset<kMaxScorers> listwise_;
  bool committed_ = false;
};

}  // namespace tariff
