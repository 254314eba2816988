#pragma once

#include <algorithm>

#include "tariff/mesh/link_clock.h"

namespace tariff {

// How long before its deadline a request is ended, so that the caller has the response in time.
class HandOver {
 public:
  void OnTimer(Duration late_by) { timers_.Add(late_by); }
  // The loop was kept from a timer or a message for this long.
  void OnStall(Time now, Duration length) {
    const Duration known = LongestStall(now);
    if (length <= known) return;
    // One pause is a failure, and no guide to the next moment.
    stall_ = std::min(length, 2 * known + kLeast);
    stalled_at_ = now;
  }
  // A request's first attempt takes this long to a host and back, or `to_room` if it finds the nearest full.
  void OnWay(Duration way, Duration to_room) {
    way_ = way;
    way_to_room_ = to_room;
  }
  // No way is shorter. Without this, what is kept back could rule out every attempt, and so never be
  // corrected.
  void OnShortestWay(Duration way) { way_ = std::max(way_, way); }

  Duration For(Time now, Duration allowed) const {
    const Duration affordable = std::clamp((allowed - kTooShortToSpare) / 8, kLeast, kWaitForACore);
    const Duration least = 2 * std::max(way_, way_to_room_) < allowed ? affordable : kLeast;
    const Duration usual =
        std::max(least, std::clamp(allowed / 40, kLeast, kMost) + kLateTimersAllowedFor * timers_.get());
    // What is kept back against lateness is taken from the baseline's time, of which a long way leaves
    // little.
    const Duration most = std::min(allowed / 8, std::max(kLeast, (allowed - way_) / 6));
    // But on a starved machine a refusal is better than a late answer.
    return std::max(std::min(usual, most),
                    std::min(kStallsAllowedFor * LongestStall(now), (allowed - way_) / 3));
  }

  // A machine can freeze for some milliseconds without warning. A request that has its baseline loses only
  // depth by allowing for that, so it does if it had time to spare.
  static Duration WithBaseline(Duration spare) { return std::min((spare - kScarce) / 12, kMost); }

 private:
  static constexpr Duration kLeast = FromMillis(1.5);
  // Even a quiet machine makes a thread wait for another's turn to end, and gives no warning.
  static constexpr Duration kWaitForACore = FromMillis(4);
  // Below 50 ms, each millisecond of that costs about 1% of what depth gains.
  static constexpr Duration kTooShortToSpare = FromMillis(18);
  static constexpr Duration kMost = FromMillis(20);
  static constexpr Duration kScarce = FromMillis(60);
  // On a machine that stalls, one response can meet several delays.
  static constexpr int kLateTimersAllowedFor = 3;
  static constexpr int kStallsAllowedFor = 2;
  static constexpr double kStallMemorySeconds = 2;

  // Stalls come in spells, which would be over before a quantile had risen.
  Duration LongestStall(Time now) const {
    return FromSeconds(Seconds(stall_) * std::max(0., 1 - Seconds(now - stalled_at_) / kStallMemorySeconds));
  }

  Lateness timers_;
  Duration stall_{};
  Time stalled_at_ = kLongAgo;
  Duration way_{};
  Duration way_to_room_{};
};

}  // namespace tariff
