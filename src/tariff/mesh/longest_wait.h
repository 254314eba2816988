#pragma once

#include <cmath>

#include "tariff/economy/units.h"

namespace tariff {

// How long a request may wait to be read by a gateway that is short of processor time. `rank` is that of its
// value, from 0 to 1. The queue then settles where the gateway just keeps up, and what passes has time to be
// served.
inline Duration LongestWaitInOverload(Duration timeout, float rank) {
  return FromSeconds(std::lerp(0.25, 0.45, rank) * Seconds(timeout));
}

}  // namespace tariff
