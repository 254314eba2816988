#pragma once

#include <vector>

#include "tariff/economy/catalog.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {

// The market tries most depths unasked, since requests that are alike differ in value. Exploring is for the
// rest: scorers with hardly any outcomes, those that have just stopped being bought, which may be the
// estimates' error, and depths with hardly any outcomes, unless the estimates are `trusted`. Returns each
// depth's part of the share that may explore. They sum to at most 1.
std::vector<float> PlanExploration(const Catalog& catalog, const std::vector<const wire::Sample*>& outcomes,
                                   bool trusted);

}  // namespace tariff
