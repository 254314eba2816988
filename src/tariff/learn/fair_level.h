#pragma once

#include <span>

namespace tariff {

// Products share learning's memory, bandwidth and processor time max-min fairly. This is the most that any of
// `uses` may be for their sum to fit in `total`. It is `total` if they fit as they are.
double FairLevel(double total, std::span<const double> uses);

}  // namespace tariff
