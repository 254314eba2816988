#pragma once

#include <algorithm>
#include <cmath>

#include "tariff/economy/meter.h"

namespace tariff {

// The room that a lane's window must have for a call whose upper bound is far above its mean, as after short
// lists. Such a call holds only as many items as the window could hold at their bound, so it is thin in a
// full window, and thin calls fill the window with their fixed parts. Two rules break that circle: optional
// work leaves baselines the room for a fair call, and baselines that overdraw the allowance wait for it.
class BoundRoom {
 public:
  // No call waits for more than this, which an idle lane at this allowance always comes to have.
  static Duration Most(double allowance) {
    const double by_lead = Seconds(kLongestLead) / std::max(1 - allowance, 1e-9);
    return FromSeconds(kMostShare * allowance * std::min(Seconds(kWindow), by_lead));
  }

  // A call of baselines has wanted this much.
  void OnBaselines(Time now, Duration wanted) {
    reserve_ = std::max(Reserve(now), wanted);
    at_ = now;
  }
  // What optional work leaves them. It halves with each window.
  Duration Reserve(Time now) const {
    if (reserve_ == Duration::zero()) return {};
    return FromSeconds(Seconds(reserve_) * std::exp2(-Seconds(now - at_) / Seconds(kWindow)));
  }

 private:
  static constexpr double kMostShare = 0.75;

  Duration reserve_{};
  Time at_ = kLongAgo;
};

}  // namespace tariff
