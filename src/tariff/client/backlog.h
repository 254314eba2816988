#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "tariff/mesh/longest_wait.h"
#include "tariff/mesh/silence.h"
#include "tariff/mesh/upstream.h"

namespace tariff {

// Bounds the requests that one caller leaves unread at a gateway which is short of processor time.
//
// The share that a gateway sheds follows its delay, so by itself it would refuse half only once the rest had
// no time left. But a caller knows its own backlog, and how fast that is read. So it keeps a request back if
// the wait would be too long for its value. The gateway stays busy, with requests that can still be served.
class Backlog {
 public:
  // With each message, after the dispatcher has heard it.
  void OnHeard(Time now, const Upstream& gateway, bool sheds, Duration deadline) {
    if (sheds) overloaded_at_ = now;
    const Duration interval = now - counted_at_;
    if (interval <= deadline / 8) return;
    const uint64_t read = gateway.read - std::min(gateway.read, std::exchange(counted_, gateway.read));
    const double rate = static_cast<double>(read) / Seconds(interval);
    const bool unbroken = interval < deadline / 4;
    rate_ = interval > deadline ? rate : std::lerp(rate_, rate, kRateStep);
    behind_ = std::lerp(behind_, unbroken && read > kFew && gateway.silent() ? 1 : 0, kBehindStep);
    const bool lasts = Binds(now, gateway) && !Within(gateway, kLastingWait * Seconds(deadline));
    if (behind_ > kMostlyBehind || lasts) overloaded_at_ = now;
    counted_at_ = now;
  }

  bool Overloaded(Time now) const { return now - overloaded_at_ < kWindow; }
  // A stall is no shortage, and a few requests say nothing of a rate.
  bool Binds(Time now, const Upstream& gateway) const {
    return Overloaded(now) && gateway.sent > gateway.read + kFew;
  }
  // If it binds. `rank` is that of the request's value, from 0 to 1.
  bool Admits(const Upstream& gateway, Duration timeout, float rank) const {
    return Within(gateway, Seconds(LongestWaitInOverload(timeout, rank)));
  }

 private:
  bool Within(const Upstream& gateway, double wait_s) const {
    return static_cast<double>(gateway.sent - gateway.read) <=
           rate_ * (wait_s + Seconds(gateway.clock.UnchargedTrip()));
  }

  static constexpr uint64_t kFew = 64;
  // An overload goes on for as long as the wait is one at which a gateway would shed.
  static constexpr double kLastingWait = 0.3;

  // For each interval. A gateway that is ejected while it goes on reading is behind, and if that is so for
  // most of a deadline, it is no burst. It sees too little delay to shed, since the rest is spent in the
  // caller.
  static constexpr double kRateStep = 0.3;
  static constexpr double kBehindStep = 0.1;
  static constexpr double kMostlyBehind = 0.5;

  Time overloaded_at_ = kLongAgo;
  double behind_ = 0;
  // Requests read a second, and the count that it was last taken at.
  double rate_ = 0;
  uint64_t counted_ = 0;
  Time counted_at_ = kLongAgo;
};

}  // namespace tariff
