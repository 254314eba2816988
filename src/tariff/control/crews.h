#pragma once

#include <vector>

#include "tariff/control/census.h"

namespace tariff {

// A host on a small allowance cannot finish deep work by its deadline. So a pool's lane time goes to a crew
// of its hosts, and the others rest: they are excluded, and stay ready.
//
// Returns the plan's pools with `allowances`, which are by lot and spread over all hosts that could work,
// given to crews instead. Moving allowance idles it, so a crew stands until it is far from the best size.
std::vector<wire::Plan::Cell> FormCrews(const wire::State& state, const Census& census,
                                        const std::vector<double>& allowances);

}  // namespace tariff
