#pragma once

#include <algorithm>

#include "tariff/economy/units.h"

namespace tariff {

// A backlog is the time that it takes at the pace of the allowance, over a horizon of about one
// deadline. Too little and lanes idle between bursts; too much and answers wait, and long work no longer
// fits.
inline constexpr float kBacklogTarget = 0.21F;
inline constexpr float kCongestionSlope = 0.8F;
inline constexpr float kIdleCurve = 65;
inline constexpr float kCongestionCurve = 18;

inline constexpr float kLeastHorizon = 0.4F;
inline constexpr float kMostHorizon = 0.9F;

// The horizon in deadlines. The more of the lanes baselines take, the slower the rest of a backlog drains.
constexpr float Horizon(float baseline_share) {
  return std::clamp(1 - baseline_share, kLeastHorizon, kMostHorizon);
}

// What a debt to the pacer counts for in a backlog and its horizon, against work that waits. The pacer's
// bucket is as deep whatever the deadline. Lanes that cannot spend their allowance owe it nothing, so in full
// it would leave them a target of more waiting than a short deadline has room for.
constexpr float OwedWeight(Duration deadline) { return std::min(1.F, Millis(deadline) / 60); }

// What a backlog multiplies the price by. Matchers and hosts use the same curve. It is gentle near the
// target, so that like work gets like depth, and steep where lanes would idle or deadlines would bind.
// `Floats` is a float, or a vector of them.
template <class Floats>
constexpr Floats Congestion(Floats backlog) {
  const auto all = [](float number) { return number - Floats{}; };
  const Floats excess = backlog - kBacklogTarget;
  const Floats curve = excess < 0 ? all(kIdleCurve) : all(kCongestionCurve);
  const Floats factor = 1 + excess * (kCongestionSlope + curve * excess * excess);
  return factor > 0.05F ? factor : all(0.05F);
}

}  // namespace tariff
