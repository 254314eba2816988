#pragma once

#include <algorithm>

#include "tariff/economy/units.h"

namespace tariff {

// The share of its usual waits that a busy thread keeps. Waits save processor time, so it shortens them for
// as long as it has time to spare and nobody else wants its core. See journal/short-waits.md.
class Brevity {
 public:
  static constexpr double kLeast = 0.1;

  // It lengthens its waits once it runs for this share of the time.
  void set_most_busy(double share) { most_busy_ = share; }

  // Of about a tenth of a second in which it had much to do: how long it ran, and waited for a core.
  void Count(Duration elapsed, Duration ran, Duration waited) {
    const bool spare = ran > Duration::zero() && ran < elapsed * most_busy_ && waited < ran * kFewWaits;
    share_ = std::clamp(share_ * (spare ? kFall : kRise), kLeast, 1.0);
  }
  void Reset() { share_ = 1; }

  double share() const { return share_; }

 private:
  // Of the time that it runs. Virtual cores slow each other well before threads queue for them.
  static constexpr double kFewWaits = 0.06;
  static constexpr double kFall = 0.8;
  static constexpr double kRise = 2;

  double most_busy_ = 0.75;
  double share_ = 1;
};

}  // namespace tariff
