#pragma once

#include <algorithm>

#include "tariff/economy/units.h"

namespace tariff {

// What an item cost in a call that took its host past the hard limit. Calls are sized for that to happen
// again, for a term that grows each time it does. So a stall is soon forgotten, and a kind of request that
// keeps coming overspends once. See journal/overruns.md.
class WorstCase {
 public:
  // A call has run far over. Unless it has `overspent`, it counts only as a repeat of one that did.
  void OnOverrun(Time now, Compute item, bool overspent) {
    const bool repeats = At(now) > Compute{} && item * (kMargin * kMargin) >= At(now);
    if (!overspent && !repeats) return;
    if (overspent) item_ = std::max(At(now), item * kMargin);
    // The calls of one slow spell count as one.
    if (now - at_ > kWindow * 2)
      term_ = now - at_ < term_ * kGrowth ? std::min(term_ * kGrowth, kLongestTerm) : kFirstTerm;
    at_ = now;
  }
  // 0 outside a term.
  Compute At(Time now) const { return now - at_ < term_ ? item_ : Compute{}; }

 private:
  static constexpr float kMargin = 2;
  static constexpr int kGrowth = 8;
  static constexpr Duration kFirstTerm = std::chrono::seconds(15);
  static constexpr Duration kLongestTerm = kFirstTerm * kGrowth * kGrowth;

  Compute item_;
  Time at_ = kLongAgo;
  Duration term_ = kFirstTerm;
};

}  // namespace tariff
