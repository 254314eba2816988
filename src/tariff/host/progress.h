#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <optional>
#include <span>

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
  // In milliseconds, by the nodes of a catalog's stage tree, which begin with its depths.
  using DepthCosts = std::array<float, StageNode::kCount>;

  // No claim of the first stage will span this position.
  void SplitAt(int position);
  // A stage of this scorer is claimed whole, and serves only the depths that give it just as many items.
  void SetListwise(int scorer) { listwise_.set(scorer); }
  bool listwise(int scorer) const { return listwise_[scorer]; }

  // The cost of the items of `depth` that no lane has taken yet, with the calls that they need. Nothing
  // if the ranking has gone another way.
  std::optional<Compute> Remaining(const Depth& depth, const Costs& costs) const;
  // Remaining for every depth in one pass, with infinity for nothing.
  void RemainingOfAll(const Catalog& catalog, const Costs& costs, DepthCosts& remaining) const;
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
  // Forgets the path. No items are on a lane.
  void StartOver() {
    open_ = -1;
    committed_ = false;
  }
  // Another host has scored these stages.
  void StartAfter(const std::vector<Stage>& stages) {
    std::ranges::copy(stages, path_.begin());
    open_ = static_cast<int>(stages.size()) - 1;
    Commit();
  }

 private:
  // The first stage of a depth that is not closed with the same items.
  int Shared(std::span<const Stage> stages) const {
    int stage = 0;
    while (stage < open_ && stage < std::ssize(stages) && path_[stage] == stages[stage]) ++stage;
    return stage;
  }
  // Whether a stage that stands in the place of the open one goes on with it.
  bool Continues(Stage stage) const {
    const Stage& open = path_[open_];
    return stage.scorer == open.scorer &&
           (!listwise_[open.scorer] || open.items == 0 || stage.items == open.items);
  }
  // Whether the path's stage at that place, once it is scored, covers this one.
  bool Covers(int place, Stage stage) const {
    return stage.scorer == path_[place].scorer &&
           (listwise_[stage.scorer] ? stage.items == path_[place].items : stage.items <= path_[place].items);
  }
  // Whether the stages so far, once they are scored, complete the depth.
  bool OnTheWay(const Depth& depth) const;
  // Of the open stage's first `items`.
  int Untaken(int items) const {
    int untaken = std::max(0, items - path_[open_].items);
    for (const Items& hole : returned_) untaken += std::max(0, std::min(hole.end, items) - hole.begin);
    return untaken;
  }
  // Adds so many items of a stage, and their calls, to the cost of what comes `before`.
  Compute Plus(Compute before, int scorer, int items, const Costs& costs) const;
  // The calls that splits add to a first stage.
  Compute SplitCalls(Stage first, const Costs& costs) const;
  Claim Clip(int scorer, Claim claim) const;

  // The place of the open stage, or -1 before the first.
  int open_ = -1;
  bool committed_ = false;
  std::bitset<kMaxScorers> listwise_;
  absl::InlinedVector<Items, 2> running_;
  absl::InlinedVector<Items, 2> returned_;
  absl::InlinedVector<int, 4> splits_;  // in order
  // The stages up to the open one, whose `items` counts those ever handed out.
  std::array<Stage, kMaxStages> path_;
};

inline Progress::Claim Progress::Clip(int scorer, Claim claim) const {
  if (splits_.empty() || claim.stage != 0 || listwise_[scorer]) return claim;
  const auto* const next = std::ranges::upper_bound(splits_, claim.items.begin);
  if (next != splits_.end()) claim.items.end = std::min(claim.items.end, *next);
  return claim;
}

inline std::optional<Progress::Claim> Progress::Next(const Depth& depth) const {
  const std::span stages = depth.stages;
  int stage = Shared(stages);
  if (stage == open_ && stage < std::ssize(stages) && Continues(stages[stage])) {
    const int wanted = stages[stage].items;
    Items first{path_[open_].items, wanted};
    for (const Items& hole : returned_) {
      if (hole.begin < first.begin) first = {hole.begin, std::min(hole.end, wanted)};
    }
    if (first.size() > 0) return Clip(stages[stage].scorer, {stage, first, false});
    ++stage;
  }
  if (stage >= std::ssize(stages) || !running_.empty()) return std::nullopt;
  return Clip(stages[stage].scorer, {stage, {0, stages[stage].items}, true});
}

}  // namespace tariff
