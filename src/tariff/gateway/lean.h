#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/economy/units.h"

namespace tariff {

// How much more or less a gateway sends a cell for its price.
//
// A cell's price rises with about the 2.5th power of its load. Gateways that leaned by more than the inverse
// of that would overcorrect on old prices, and swing between cells for ever. So only a small part of the lean
// follows the price at once, and the rest follows its mean over longer than prices are old.
class Lean {
 public:
  // `cheapness` is the region's price over the cell's. Returns what multiplies the cell's weight.
  float Follow(Time now, float cheapness) {
    const float gap = cheapness > 0 ? std::clamp(std::log(cheapness), -kWidestGap, kWidestGap) : 0;
    // The first price after an absence says little.
    const double seconds = std::min(Seconds(now - std::exchange(at_, now)), 1.0);
    mean_gap_ += (gap - mean_gap_) * static_cast<float>(seconds / kMeanSeconds);
    return latest_ = std::clamp(std::exp(kQuickPower * gap + kSlowPower * mean_gap_), 1 / kMost, kMost);
  }

  float latest() const { return latest_; }
  // Its slow part alone, on which gateways agree.
  float lasting() const { return std::clamp(std::exp(kSlowPower * mean_gap_), 1 / kMost, kMost); }

 private:
  static constexpr float kQuickPower = 0.2F;
  static constexpr float kSlowPower = 0.6F;
  static constexpr double kMeanSeconds = 8;
  static constexpr float kWidestGap = 2;
  static constexpr float kMost = 1.5F;

  Time at_ = kLongAgo;
  float mean_gap_ = 0;
  float latest_ = 1;
};

}  // namespace tariff
