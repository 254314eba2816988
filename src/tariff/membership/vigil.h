#pragma once

#include <algorithm>
#include <utility>

#include "tariff/economy/units.h"

namespace tariff::membership {

// How a host tells that its matcher has stopped. A matcher owes its hosts no answer, so a host asks for one
// when its work has stayed away for far longer than usual. An idle host asks only after a missed beat.
class Vigil {
 public:
  // Well over the stalls that a busy machine has, since a move under a cap idles the host.
  static constexpr Duration kTimeout = FromMillis(100);
  // `trip` is what another matcher took to answer.
  static constexpr Duration Timeout(Duration trip) { return std::max(kTimeout, kUnusual * trip); }

  void OnWork(Time now) {
    gap_ += (std::min(now - std::exchange(fed_at_, now), kMissedBeat) - gap_) / kSmoothing;
  }
  // When to ask, if the matcher was last heard then. The questions grow rarer while no work comes.
  Time AskAt(Time heard_at) const {
    const Duration gap = std::max(gap_, std::min(heard_at - fed_at_, kMissedBeat));
    return heard_at + std::clamp(kUnusual * gap, kTimeout / 2, kMissedBeat);
  }

 private:
  static constexpr Duration kMissedBeat = FromMillis(700);
  // Of random arrivals, one gap in e^5 is this many times the mean.
  static constexpr int kUnusual = 5;
  static constexpr int kSmoothing = 8;

  Duration gap_ = kMissedBeat;
  Time fed_at_ = kLongAgo;
};

}  // namespace tariff::membership
