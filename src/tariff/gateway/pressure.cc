#include "tariff/gateway/pressure.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tariff {
namespace {

constexpr int kIntervalsADeadline = 8;
// Transits, as shares of the deadline. Depth starts to go at the first, and is gone at the second.
constexpr float kQueueing = 0.11F;
constexpr float kFull = 0.36F;
constexpr float kCollapse = 0.5F;
// What is tolerated beyond the usual just after a collapse, and how long that takes to wear off.
constexpr float kWary = 0.04F;
// Busy processors are shared in slices of a few milliseconds, however short the deadline is.
constexpr Duration kLeastTolerated = FromMillis(14);
constexpr float kWarySeconds = 20;
// Levels for each deadline of excess: at once, and for each deadline that it lasts. Replies tell of a
// collapse for a while after it is cured, so only so much of an excess adds up.
constexpr float kProportional = 2;
constexpr float kIntegral = 1.5F;
constexpr float kMostExcess = 0.3F;
// In calm the level falls ever faster, as a window grows in CUBIC: it lingers near the limit, and is gone
// within a second of the shortage's end. In levels a second squared.
constexpr float kRelease = 7;
constexpr float kHighest = 4;
// The usual transit is the mean of about this many intervals outside a collapse.
constexpr float kUsualIntervals = 100;

}  // namespace

float Pressure::Excess(Time now, float mean, Duration deadline) {
  const float slack = std::max(kWary, Millis(kLeastTolerated) / Millis(deadline));
  means_[intervals_++ % means_.size()] = mean;
  const float standing = std::ranges::min(means_);
  if (standing > kCollapse) {
    collapsed_at_ = now;
    settled_ = std::max(settled_, 1.F);
  }
  const float wary = std::max(1 - static_cast<float>(Seconds(now - collapsed_at_)) / kWarySeconds, 0.F);
  const float tolerated =
      std::lerp(std::lerp(kQueueing, kFull, std::min(settled_, 1.F)), std::min(usual_ + slack, kFull), wary);
  // A stall that comes after depth is back is only a stall.
  if (settled_ == 0) collapsed_at_ = kLongAgo;
  if (wary == 0) usual_ += (std::min(mean, kFull) - usual_) / kUsualIntervals;
  return (wary > 0 ? mean : standing) - tolerated;
}

void Pressure::Add(Time now, Duration transit, Duration deadline) {
  sum_ += std::min(Millis(transit) / Millis(deadline), 1.F);
  count_ += 1;
  if (now - updated_at_ < deadline / kIntervalsADeadline) return;
  if (now - updated_at_ >= kWindow) settled_ = 0;
  const Duration elapsed = std::min(now - std::exchange(updated_at_, now), deadline / 2);
  const float excess = Excess(now, std::exchange(sum_, 0.F) / std::exchange(count_, 0.F), deadline);
  if (excess > 0) {
    calm_since_ = now;
    settled_ += kIntegral * std::min(excess, kMostExcess) * Millis(elapsed) / Millis(deadline);
  } else {
    settled_ -= kRelease * static_cast<float>(Seconds(now - calm_since_) * Seconds(elapsed));
  }
  settled_ = std::clamp(settled_, 0.F, kHighest);
  level_ = settled_ + kProportional * std::max(excess, 0.F);
}

float Pressure::Shed(Time now) const { return 1 - std::exp(std::min(1 - Level(now), 0.F) / 2); }

}  // namespace tariff
