#include "tariff/economy/splits.h"

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace tariff {
namespace {

// The size of the list, if nothing in it has these stages.
int IndexOf(const auto& list, const std::vector<Stage>& stages) {
  return static_cast<int>(std::ranges::find_if(list, [&](const auto& one) { return one.stages == stages; }) -
                          list.begin());
}

}  // namespace

Splits::Splits(const Catalog& catalog) {
  const std::vector<Depth>& depths = catalog.depths();
  std::vector<Depth> added;
  for (int depth = 1; depth < catalog.depth_count(); ++depth) {
    const std::vector<Stage>& stages = depths[depth].stages;
    for (int cut = 1; cut < std::ssize(stages); ++cut) {
      const std::vector<Stage> before(stages.begin(), stages.begin() + cut);
      const std::vector<Stage> after(stages.begin() + cut, stages.end());
      if (!IsPrefix(depths[kBaseline].stages, before)) continue;
      const int index = IndexOf(heads_, before);
      if (index == std::ssize(heads_)) {
        int own = IndexOf(depths, before);
        if (own == catalog.depth_count()) {
          own += static_cast<int>(added.size());
          if (own == kMaxDepths) continue;
          added.push_back({absl::StrCat(depths[depth].name, ":", cut), before});
        }
        heads_.push_back({.stages = before, .scorers = ScorersOf(before), .depth = own, .widest = depth});
      }
      const int tail = IndexOf(tails_, after);
      if (tail == std::ssize(tails_)) tails_.push_back({after, ScorersOf(after)});
      Head& head = heads_[index];
      head.onward.push_back({depth, tail});
      if (stages[cut].items > depths[head.widest].stages[cut].items) head.widest = depth;
    }
  }
  if (!added.empty()) with_heads_ = catalog.With(added);
}

DepthSet Splits::Finished(const Head& head, ScorerSet held) const {
  DepthSet depths = 0;
  for (const Split& split : head.onward) {
    if (Holds(held, tails_[split.tail].scorers)) depths |= DepthSet{1} << split.depth;
  }
  return depths;
}

DepthSet Splits::Finished(ScorerSet held) const {
  DepthSet depths = 0;
  for (const Head& head : heads_) depths |= Finished(head, held);
  return depths;
}

}  // namespace tariff
