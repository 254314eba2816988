#pragma once

#include <cmath>

#include "tariff/economy/units.h"

namespace tariff {

// How many lanes some work has kept busy over the last moment.
class BusyLanes {
 public:
  void Add(Time now, Compute work) {
    lanes_ = At(now) + work.amount / kMemoryMs;
    at_ = now;
  }
  float At(Time now) const { return lanes_ * std::exp(-Millis(now - at_) / kMemoryMs); }

 private:
  static constexpr float kMemoryMs = 500;

  float lanes_ = 0;
  Time at_ = kLongAgo;
};

}  // namespace tariff
