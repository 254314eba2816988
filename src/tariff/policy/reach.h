#pragma once

#include <algorithm>

#include "tariff/economy/units.h"

// How far a request can go. Gateways, the planner and the operator's warnings all ask here.
namespace tariff {

// A host is given a baseline only if that would take no more than this share of the request's time.
inline constexpr float kMostTimeForBaseline = 0.9F;

// The shortest timeout.
constexpr Duration PatienceFor(Duration deadline) {
  return std::clamp<Duration>(deadline / 6, FromMillis(10), FromMillis(150));
}

// The longest round trip to a region that the plan may send a request to. If that region is silent, there is
// still time for a baseline nearer home.
constexpr Duration PlannedReach(Duration deadline, Duration time_left) {
  return time_left - PatienceFor(deadline) * 9 / 5;
}

// The same where cells have been crowded of late, so that there may be no room for that baseline anyway.
constexpr Duration StrainedReach(Duration deadline, Duration time_left) {
  return time_left - PatienceFor(deadline) * 3 / 4;
}

}  // namespace tariff
