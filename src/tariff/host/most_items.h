#pragma once

#include <algorithm>
#include <string>

#include "absl/strings/str_cat.h"
#include "tariff/economy/catalog.h"

namespace tariff {

// The most items that a host may come to ask of a stage that it opens for `depth`, should it move to another
// depth meanwhile. A Ranking that makes room for this many in Open never has to grow while lanes score.
inline int MostItems(const Catalog& catalog, const Depth& depth, int stage) {
  int most = depth.stages[stage].items;
  for (const StageNode& other : catalog.stage_tree()) {
    if (other.place > stage) break;
    if (other.place == stage && other.stage.scorer == depth.stages[stage].scorer)
      most = std::max(most, other.stage.items);
  }
  return most;
}

// A warning if so many candidates reach past every depth. It is no error, or else an edit of the policy
// could fail every request.
inline std::string UnreadCandidates(const Catalog& catalog, int candidates) {
  const int most = MostItems(catalog, catalog.depths()[kBaseline], 0);
  if (candidates <= most) return "";
  return absl::StrCat("there are ", candidates, " candidates, and no depth scores more than the first ",
                      most);
}

}  // namespace tariff
