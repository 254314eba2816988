#pragma once

#include "tariff/economy/units.h"

namespace tariff {

// The share of requests that get no depth, so that Tariff's own processes keep up on the way to one region's
// hosts and back. A baseline saves a reply and most wake-ups.
//
// It follows the *core wait*: how long requests and their first answers lay unread while their readers were
// running or runnable, summed over the hops. Stalls and slow networks add nothing to that, and less depth
// would not cure them. A PI controller, as in PIE (RFC 8033), holds it at a target:
//
//   error = core wait / target - 1
//   level = kProportional * max(error, 0) + integral of error / (kIntegralDeadlines * deadline)
//
// Replies bring the core wait late. So while it is above its target, the first term takes the SendWindow's
// wait in its place if that is longer.
//
// Delay leaps once depth fills the cores, with little warning. So the integral falls slowly at first, and
// faster the longer the calm lasts, as CUBIC's window grows (RFC 9438). It goes below 0, so that a burst
// costs no depth, and it leaks, so that gateways which see the same wait agree.
class Pressure {
 public:
  void Add(Time now, Duration core_wait, Duration deadline);

  // Whether the core wait is above its target.
  bool Short(Time now) const { return core_wait_ > target_ && now - updated_at_ < kWindow; }
  // From 0 to 1. It is 0 once it has had no news for a second.
  float Level(Time now, Duration window_wait) const;
  // Whether that is 0, whatever the wait.
  bool Calm() const { return integral_ <= 0 && core_wait_ <= target_; }
  // The mean of the last interval.
  Duration core_wait() const { return core_wait_; }

 private:
  Duration core_wait_{};
  Duration target_{};
  double integral_ = 0;
  // How many deadlines ago it was last short.
  double calm_ = 0;
  // Since the last interval ended.
  Time updated_at_ = kLongAgo;
  Duration sum_{};
  int count_ = 0;
};

}  // namespace tariff
