#pragma once

#include <algorithm>

#include "tariff/economy/units.h"

namespace tariff {

// How far past its limit a call may run before anyone counts towards a hang: as far as calls have lately run
// and still ended. Some requests cost many times the mean, and a host that seems hung refuses all that waits.
class Tolerance {
 public:
  // Requests that waited out a longer overrun would have no time left for another host.
  void SetDeadline(Duration deadline) { most_ = deadline / 2; }
  void OnCallEnd(Time now, Duration overran_by) {
    if (overran_by > most_ || overran_by * 2 <= At(now)) return;
    by_ = std::max(At(now), overran_by);
    until_ = now + kMemory;
  }
  Duration At(Time now) const { return now < until_ ? by_ : Duration::zero(); }

 private:
  static constexpr Duration kMemory = std::chrono::seconds(30);

  Duration most_{};
  Duration by_{};
  Time until_ = kLongAgo;
};

}  // namespace tariff
