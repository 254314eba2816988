#pragma once

#include <algorithm>

#include "tariff/mesh/link_clock.h"

namespace tariff {

// How long before its deadline a request is ended, so that the caller has the response in time.
class HandOver {
 public:
  void OnTimer(Duration late_by) { timers_.Add(late_by); }
  // A request's first attempt takes this long to a host and back.
  void OnWay(Duration way) { way_ = way; }

  Duration For(Duration allowed) const {
    const Duration usual = std::clamp(allowed / 40, kLeast, kMost) + kStallsAllowedFor * timers_.get();
    // What is kept back against lateness is taken from the baseline's time, of which a long way leaves
    // little.
    const Duration most = std::min(allowed / 8, std::max(kLeast, (allowed - way_) / 6));
    return std::min(usual, most);
  }

  // A machine can freeze for some milliseconds without warning. A request that has its baseline loses only
  // depth by allowing for that, so it does if it had time to spare.
  static Duration WithBaseline(Duration spare) { return std::min((spare - kScarce) / 12, kMost); }

 private:
  static constexpr Duration kLeast = FromMillis(1.5);
  static constexpr Duration kMost = FromMillis(20);
  static constexpr Duration kScarce = FromMillis(60);
  // On a machine that stalls, one response can meet several late timers' worth of delay.
  static constexpr int kStallsAllowedFor = 3;

  Lateness timers_;
  Duration way_{};
};

}  // namespace tariff
