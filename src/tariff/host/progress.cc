#include "tariff/host/progress.h"

#include <algorithm>
#include <span>

namespace tariff {

size_t Progress::Shared(const Depth& depth) const {
  size_t stage = 0;
  while (stage + 1 < path_.size() && stage < depth.stages.size() && path_[stage] == depth.stages[stage])
    ++stage;
  return stage;
}

bool Progress::Continues(const Depth& depth, size_t stage) const {
  if (stage + 1 != path_.size() || stage >= depth.stages.size()) return false;
  const Stage& open = path_.back();
  return listwise_[open.scorer] && open.items > 0 ? depth.stages[stage] == open
                                                  : depth.stages[stage].scorer == open.scorer;
}

bool Progress::OnTheWay(const Depth& depth) const {
  const Stage& last = depth.stages.back();
  return !path_.empty() && IsPrefix(depth.stages, path_) &&
         (!listwise_[last.scorer] || path_[depth.stages.size() - 1] == last);
}

int Progress::Untaken(int items) const {
  int untaken = std::max(0, items - path_.back().items);
  for (const Items& hole : returned_) untaken += std::max(0, std::min(hole.end, items) - hole.begin);
  return untaken;
}

void Progress::SplitAt(int position) {
  auto* const next = std::ranges::lower_bound(splits_, position);
  if (next == splits_.end() || *next != position) splits_.insert(next, position);
}

Progress::Claim Progress::Clip(const Depth& depth, Claim claim) const {
  if (listwise_[depth.stages[claim.stage].scorer]) return claim;
  const auto* const next = std::ranges::upper_bound(splits_, claim.items.begin);
  if (claim.stage == 0 && next != splits_.end()) claim.items.end = std::min(claim.items.end, *next);
  return claim;
}

std::optional<Compute> Progress::Remaining(const Depth& depth, const Costs& costs) const {
  size_t stage = Shared(depth);
  Compute cost;
  const auto add = [&](int scorer, int items) {
    if (items > 0) cost += costs.call[scorer] + costs.item[scorer] * static_cast<float>(items);
    if (!listwise_[scorer]) cost += costs.FullCalls(scorer, items);
  };
  const int taken = path_.empty() ? 0 : path_.front().items;
  // A shared call takes the pieces together.
  const bool is_split = stage == 0 && costs.batch_items == 0 && !listwise_[depth.stages.front().scorer];
  for (const int split : is_split ? std::span(splits_) : std::span<const int>()) {
    if (split > taken && split < depth.stages.front().items) cost += costs.call[depth.stages.front().scorer];
  }
  if (Continues(depth, stage)) {
    const Stage& open = depth.stages[stage++];
    add(open.scorer, Untaken(open.items));
  } else if (committed_) {
    return Completes(depth) ? std::optional(Compute{}) : std::nullopt;
  }
  for (; stage < depth.stages.size(); ++stage) add(depth.stages[stage].scorer, depth.stages[stage].items);
  return cost;
}

bool Progress::Completes(const Depth& depth) const {
  if (!OnTheWay(depth)) return false;
  if (depth.stages.size() < path_.size()) return true;
  const auto needed = [&](const Items& items) { return items.begin < depth.stages.back().items; };
  return std::ranges::none_of(returned_, needed) && std::ranges::none_of(running_, needed);
}

bool Progress::EndsBefore(const Depth& depth, int item) const {
  return OnTheWay(depth) && (depth.stages.size() < path_.size() || depth.stages.back().items <= item);
}

std::optional<Progress::Claim> Progress::Next(const Depth& depth) const {
  size_t stage = Shared(depth);
  if (Continues(depth, stage)) {
    const int wanted = depth.stages[stage].items;
    Items first{path_.back().items, wanted};
    for (const Items& hole : returned_) {
      if (hole.begin < first.begin) first = {hole.begin, std::min(hole.end, wanted)};
    }
    if (first.size() > 0) return Clip(depth, {static_cast<int>(stage), first, false});
    ++stage;
  }
  if (stage >= depth.stages.size() || !running_.empty()) return std::nullopt;
  return Clip(depth, {static_cast<int>(stage), {0, depth.stages[stage].items}, true});
}

void Progress::Take(const Depth& depth, const Claim& claim) {
  if (claim.opens) {
    path_.assign(depth.stages.begin(), depth.stages.begin() + claim.stage + 1);
    path_.back().items = 0;
    returned_.clear();
  }
  running_.push_back(claim.items);
  path_.back().items = std::max(path_.back().items, claim.items.end);
  auto* const hole = std::ranges::find(returned_, claim.items.begin, &Items::begin);
  if (hole == returned_.end()) return;
  hole->begin = claim.items.end;
  if (hole->size() == 0) returned_.erase(hole);
}

void Progress::Return(Items items, int scored) {
  running_.erase(std::ranges::find(running_, items.begin, &Items::begin));
  items.begin += scored;
  if (items.size() == 0) return;
  if (items.end == path_.back().items) {
    path_.back().items = items.begin;
  } else {
    returned_.push_back(items);
  }
}

}  // namespace tariff
