#pragma once

#include <string>

#include "tariff/stage/arm_sums.h"

namespace tariff {

// A step is passed once harm of this many times each limit is ruled out. To rule out the limit itself would
// take nine times the traffic.
inline constexpr double kRuledOut = 3;

// Compares the arms. The intervals are confidence sequences: however often the growing sums are looked at,
// the chance that one ever misses the true difference is about `risk`. With n requests in the smaller arm,
// the margin is z standard errors, where z^2 = (1 + 1/r) ln((1 + r) / risk^2) and r = n / 100. That is
// Robbins's normal mixture.
wire::Findings Compare(const ArmSums& sums, double risk);

// In words: a measure by which the candidate is surely worse, and seems so by more than its limit. Empty if
// none.
std::string FindHarm(const wire::Findings& findings, const wire::Rollout::Limits& limits);

// In words: what has yet to be ruled out before the next step. Empty if nothing. Outcomes may take days or
// never come, so quality is not waited for.
std::string FindDoubt(const wire::Findings& findings, const wire::Rollout::Limits& limits);

}  // namespace tariff
