#pragma once

#include <algorithm>

// How much one host of a crew should get. The planner and an operator's cut both ask here.
namespace tariff {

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
