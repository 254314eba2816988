#pragma once

#include <vector>

#include "tariff/control/census.h"

namespace tariff {

// Takes one step from the allowances of `state`, which is yet to be stored, towards `allowances`, by lot.
// Lane time is idle while it moves, so a step is neither tiny nor so large that baselines no longer fit.
// Returns whether it is worth a version. `reluctance` multiplies what counts as tiny.
bool Allot(const Census& census, const std::vector<double>& allowances, double reluctance,
           wire::State& state);

}  // namespace tariff
