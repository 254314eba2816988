#pragma once

#include <span>
#include <vector>

#include "tariff/budget/lanes.h"
#include "tariff/matcher/crews.h"

// Under an overdue cap, every host may spend the same share of its lanes (`Beat.ceiling`). A matcher moves
// what some hosts' baselines leave of that to hosts whose baselines need more. Their weighted sum stays the
// same.
namespace tariff {

struct CeilingHost {
  int pool = 0;
  budget::PlainLanes lanes;
  budget::Weight weight;
  // It answers, so it is not spending a whole share at another matcher.
  bool can_give = false;
};

// Each host's ceiling. None is above `most`, nor lowered below what its own baselines need. `needs` are in
// plain lanes.
std::vector<float> SpreadCeiling(float ceiling, double most, std::span<const CeilingHost> hosts,
                                 std::span<const CrewNeed> needs);

}  // namespace tariff
