#include "tariff/host/progress.h"

#include <bit>
#include <limits>

namespace tariff {

inline bool Progress::OnTheWay(const Depth& depth) const {
  const int last = static_cast<int>(depth.stages.size()) - 1;
  return last <= open_ && Covers(last, depth.stages[last]) && Shared(depth.stages) >= last;
}

void Progress::SplitAt(int position) {
  auto* const next = std::ranges::lower_bound(splits_, position);
  if (next == splits_.end() || *next != position) splits_.insert(next, position);
}

inline Compute Progress::Plus(Compute before, int scorer, int items, const Costs& costs) const {
  if (items <= 0) return before;
  before += costs.call[scorer] + costs.item[scorer] * static_cast<float>(items);
  return costs.shared() && items > costs.batch_items[scorer] && !listwise_[scorer]
             ? before + costs.FullCalls(scorer, items)
             : before;
}

inline Compute Progress::SplitCalls(Stage first, const Costs& costs) const {
  Compute cost;
  // A shared call takes the pieces together.
  if (splits_.empty() || costs.shared() || listwise_[first.scorer]) return cost;
  const int taken = open_ < 0 ? 0 : path_.front().items;
  for (const int split : splits_) {
    if (split > taken && split < first.items) cost += costs.call[first.scorer];
  }
  return cost;
}

std::optional<Compute> Progress::Remaining(const Depth& depth, const Costs& costs) const {
  const std::span stages = depth.stages;
  int stage = Shared(stages);
  Compute cost = stage == 0 ? SplitCalls(stages.front(), costs) : Compute{};
  if (stage == open_ && stage < std::ssize(stages) && Continues(stages[stage])) {
    cost = Plus(cost, stages[stage].scorer, Untaken(stages[stage].items), costs);
    ++stage;
  } else if (committed_) {
    return Completes(depth) ? std::optional(Compute{}) : std::nullopt;
  }
  for (const Stage& later : stages.subspan(stage)) cost = Plus(cost, later.scorer, later.items, costs);
  return cost;
}

void Progress::RemainingOfAll(const Catalog& catalog, const Costs& costs, DepthCosts& remaining) const {
  std::fill_n(&remaining[catalog.depth_count()], 3, 0.F);  // A vector may read past the last depth.
  remaining[StageNode::kRoot] = 0;
  const StageNode* node = catalog.stage_tree().data();
  const StageNode* const end = node + catalog.stage_tree().size();
  // Up to the open stage, a node's cost depends on where it leaves the path.
  const int last_place = committed_ || !splits_.empty() ? std::max(open_, 0) : open_;
  std::array<bool, StageNode::kCount> closed;
  closed[StageNode::kRoot] = true;
  DepthSet passed = 0;
  for (; node != end && node->place <= last_place; ++node) {
    const auto [stage, place, number, parent] = *node;
    Compute before = place == 0 ? SplitCalls(stage, costs) : Compute{remaining[parent]};
    int items = stage.items;
    closed[number] = closed[parent] && place < open_ && stage == path_[place];
    if (closed[number]) {
      before = {};
      items = 0;
    } else if (closed[parent] && place == open_ && Continues(stage)) {
      items = Untaken(items);
    } else if (closed[parent] && committed_) {
      before = {std::numeric_limits<float>::infinity()};
      if (number < catalog.depth_count() && place < open_ && Covers(place, stage))
        passed |= DepthSet{1} << number;
    }
    remaining[number] = Plus(before, stage.scorer, items, costs).amount;
  }
  const int most_in_a_call = costs.shared() ? costs.least_batch_items : std::numeric_limits<int>::max();
  for (; node != end; ++node) {
    const auto [scorer, items] = node->stage;
    const Compute before{remaining[node->parent]};
    const Compute in_one_call = costs.call[scorer] + costs.item[scorer] * static_cast<float>(items);
    remaining[node->number] =
        (items <= most_in_a_call ? before + in_one_call : Plus(before, scorer, items, costs)).amount;
  }
  for (; passed != 0; passed &= passed - 1) remaining[std::countr_zero(passed)] = 0;
}

bool Progress::Completes(const Depth& depth) const {
  if (!OnTheWay(depth)) return false;
  if (std::ssize(depth.stages) <= open_) return true;
  const auto needed = [&](const Items& items) { return items.begin < depth.stages.back().items; };
  return std::ranges::none_of(returned_, needed) && std::ranges::none_of(running_, needed);
}

bool Progress::EndsBefore(const Depth& depth, int item) const {
  return OnTheWay(depth) && (std::ssize(depth.stages) <= open_ || depth.stages.back().items <= item);
}

void Progress::Take(const Depth& depth, const Claim& claim) {
  if (claim.opens) {
    // The stages before the last closed one are the path's already.
    open_ = claim.stage;
    if (open_ > 0) path_[open_ - 1] = depth.stages[open_ - 1];
    path_[open_] = {depth.stages[open_].scorer, 0};
    if (!returned_.empty()) returned_.clear();
  }
  running_.push_back(claim.items);
  path_[open_].items = std::max(path_[open_].items, claim.items.end);
  auto* const hole = std::ranges::find(returned_, claim.items.begin, &Items::begin);
  if (hole == returned_.end()) return;
  hole->begin = claim.items.end;
  if (hole->size() == 0) returned_.erase(hole);
}

void Progress::Return(Items items, int scored) {
  *std::ranges::find(running_, items.begin, &Items::begin) = running_.back();
  running_.pop_back();
  items.begin += scored;
  if (items.size() == 0) return;
  if (items.end == path_[open_].items) {
    path_[open_].items = items.begin;
  } else {
    returned_.push_back(items);
  }
}

}  // namespace tariff
