#pragma once

#include <algorithm>

#include "tariff/economy/units.h"

namespace tariff {

// The deadline that sizes what every product waits for, such as a call or a router's turn. It is the
// `shortest` product's, but no less than 20 ms unless the fleet's is. That limits what one team can cost the
// others.
constexpr Duration SharedDeadline(Duration shortest, Duration fleets) {
  return std::min(std::max(shortest, FromMillis(20)), fleets);
}

}  // namespace tariff
