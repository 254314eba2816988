#pragma once

#include <deque>
#include <utility>

#include "tariff/economy/units.h"

namespace tariff {

// The lanes that some hosts have kept busy over the last few reports. One report's period alone is shorter
// than the budget's window.
class RecentSpend {
 public:
  void Add(uint64_t lane_us) { spent_us_ += lane_us; }
  // Ends a period.
  float Lanes(Duration period) {
    periods_.emplace_back(std::exchange(spent_us_, 0), period);
    uint64_t spent_us = 0;
    Duration elapsed{};
    auto first = periods_.end();
    while (first != periods_.begin() && elapsed < kSpan) {
      --first;
      spent_us += first->first;
      elapsed += first->second;
    }
    periods_.erase(periods_.begin(), first);
    return elapsed > Duration::zero() ? static_cast<float>(spent_us) / static_cast<float>(elapsed.count())
                                      : 0;
  }

 private:
  // Four usual periods, or more of the short ones that follow a leap in demand.
  static constexpr Duration kSpan = FromMillis(1900);

  uint64_t spent_us_ = 0;
  std::deque<std::pair<uint64_t, Duration>> periods_;
};

}  // namespace tariff
