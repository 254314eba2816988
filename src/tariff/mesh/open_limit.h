#pragma once

#include <cstddef>

#include "tariff/economy/units.h"

namespace tariff {

// How many requests a router may have open, for it to keep one with this much time. Patient work holds its
// places for long, so it leaves an eighth of them to urgent work.
constexpr size_t OpenLimitFor(Duration time_left, size_t limit) {
  return time_left > std::chrono::seconds(1) ? limit - limit / 8 : limit;
}

}  // namespace tariff
