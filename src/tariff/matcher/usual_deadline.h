#pragma once

#include <algorithm>

#include "tariff/economy/units.h"

namespace tariff {

// The deadline that most callers go by. It is the policy's, unless they give clearly less: no queue then gets
// long by the policy's measure, however full the cell is.
class UsualDeadline {
 public:
  // The policy's.
  void SetLongest(Duration deadline) { longest_ = deadline; }
  // `given` is the time that a request had left at its gateway.
  void Add(Duration given) {
    const float most_ms = Millis(longest_);
    given_ms_ = std::min(given_ms_, most_ms);
    given_ms_ =
        std::clamp(given_ms_ * (Millis(given) > given_ms_ ? kUp : kDown), kLeastShare * most_ms, most_ms);
  }
  Duration get() const {
    return given_ms_ < kClearlyLess * Millis(longest_) ? FromMillis(given_ms_) : longest_;
  }

 private:
  // These steps follow the upper quartile.
  static constexpr float kUp = 1.03F;
  static constexpr float kDown = 0.99F;
  static constexpr float kLeastShare = 0.01F;
  // Any request has lost some of its deadline on the way.
  static constexpr float kClearlyLess = 0.8F;

  Duration longest_{};
  float given_ms_ = 1e9F;
};

}  // namespace tariff
