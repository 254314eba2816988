#pragma once

#include <algorithm>
#include <utility>

#include "tariff/economy/meter.h"

namespace tariff {

// Follows how far a host has run ahead of the pace of its hard limit. If it stays busy, its meter will stop
// it for that long within a window.
class MeterLead {
 public:
  // The host has spent this since it last spoke. Returns when its work so far would have ended at that pace.
  // `rate` is as in HostView, and above zero.
  Time OnSpend(Time now, Compute spent, float rate) {
    const Duration paced =
        FromMillis(std::min<double>(spent.amount / (kWindowLimit * rate), Millis(kWindow)));
    paid_at_ = std::clamp(paid_at_ + paced, now, now + kLongestLead);
    least_ = std::min(least_, paid_at_ - now);
    // A lead that has lasted for a whole window stops nothing. This also keeps errors from adding up.
    if (now >= since_ + kWindow) {
      paid_at_ -= std::exchange(least_, kLongestLead);
      since_ = now;
    }
    return paid_at_;
  }

 private:
  Time paid_at_ = kLongAgo;
  // The least lead since then.
  Time since_ = kLongAgo;
  Duration least_{};
};

}  // namespace tariff
