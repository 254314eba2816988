#pragma once

#include <algorithm>

// How much one host of a crew should get. The planner and the matchers both ask here.
namespace tariff {

// Enough for a host to stay of use, and to be measured. Only a very small budget, or one too small for the
// baselines, gives less.
inline constexpr double kLeastAllowance = 0.1;
// Baselines are whole, so a lane needs room for this many a second to waste little of its allowance.
inline constexpr double kUsefulBaselines = 20;
// A crew stands while its allowance is within this factor of the best.
inline constexpr double kCrewTolerance = 1.25;

// A failed host's share lies idle for a lease, or for as long as a matcher is down too. Failures take more or
// less than their share of a crew, by about the root of what one host holds, and that must stay small beside
// what the baselines can spare. `region_in_hosts` is the region's lane time, in hosts kept busy.
constexpr double MostExposed(double load, double region_in_hosts) {
  // The share of its region's lane time that one host may hold, if there were no baselines.
  constexpr double kExposure = 0.4;
  const double spare = std::max(0.0, 1 - load);
  return kExposure * spare * spare * region_in_hosts;
}

// Below this allowance, a smaller crew is worth the move.
constexpr double TooThin(double best) {
  constexpr double kAmple = 0.35;
  return std::min(best / kCrewTolerance, kAmple);
}

}  // namespace tariff
