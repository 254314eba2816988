#pragma once

#include <optional>
#include <vector>

#include "tariff/economy/catalog.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {

// How many outcomes a depth needs, for a gain of this size to show through this noise. The noise is unknown
// while events are too rare to fit.
double EnoughOutcomes(std::optional<float> noise, float gain);

// The market tries most depths unasked, since requests that are alike differ in value. Exploring is for the
// rest: scorers without `enough` outcomes, those that have just stopped being bought, which may be the
// estimates' error, and depths without enough, though slowly if the estimates are `trusted`. Returns each
// depth's part of the share that may explore. They sum to at most 1. Of the outcomes, only the `telling` ones
// count towards `enough`.
std::vector<float> PlanExploration(const Catalog& catalog, const std::vector<const wire::Sample*>& outcomes,
                                   const std::vector<const wire::Sample*>& telling, double enough,
                                   bool trusted);

}  // namespace tariff
