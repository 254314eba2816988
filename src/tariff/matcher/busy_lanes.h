#pragma once

#include <algorithm>
#include <cmath>

#include "tariff/economy/units.h"

namespace tariff {

// How many lanes some work has kept busy over the last moment.
class BusyLanes {
 public:
  void Add(Time now, Compute work) {
    // A turn's requests share one time.
    if (now != at_) {
      lanes_ = At(now);
      at_ = now;
    }
    lanes_ += work.amount / kMemoryMs;
  }
  // Of what was added then.
  void TakeBack(Time then, Compute work) {
    const float left = std::exp(-Millis(std::max(at_, then) - then) / kMemoryMs);
    lanes_ = std::max(0.F, lanes_ - left * work.amount / kMemoryMs);
  }
  float At(Time now) const { return lanes_ * std::exp(-Millis(now - at_) / kMemoryMs); }

 private:
  static constexpr float kMemoryMs = 500;

  float lanes_ = 0;
  Time at_ = kLongAgo;
};

}  // namespace tariff
