#pragma once

#include <optional>
#include <vector>

#include "tariff/learn/sample.h"

namespace tariff {

// Compares the mean quality, weighted by value, inside and outside the holdout. Users are what is drawn, and
// one may send a tenth of all requests, so the interval comes from the spread among buckets of users. Nothing
// until each side has outcomes in enough of them.
std::optional<wire::LearningStatus::Holdout> MeasureLift(const Catalog& catalog,
                                                         const wire::Policy::Learning& settings,
                                                         const std::vector<const wire::Sample*>& samples);

}  // namespace tariff
