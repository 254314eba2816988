#include "tariff/gateway/pressure.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tariff {
namespace {

constexpr int kIntervalsADeadline = 8;
// Stalls do not shrink with the deadline, and one of two time slices must not fill three intervals.
constexpr Duration kLeastInterval = FromMillis(7.5);
// Transits, as shares of the deadline. Depth starts to go at the first, and is gone at the second, where
// refusals start. They reach half of the requests `kRefusing` further on.
constexpr float kQueueing = 0.11F;
constexpr float kFull = 0.3F;
constexpr float kRefusing = 0.4F;
constexpr float kCollapse = 0.5F;
// After a collapse, depth goes within this much above the usual transit. Busy processors are shared in slices
// of a few milliseconds, however short the deadline is.
constexpr float kWary = 0.04F;
constexpr Duration kLeastWary = FromMillis(14);
constexpr float kNoise = 0.3F;  // of that, tolerated
// It ends even if the delay stays, which may by then be the usual one.
constexpr Duration kLongestWary = std::chrono::seconds(20);
constexpr Duration kMemory = FromMillis(700);
// In a collapse, refusals follow the peaks of the delay: up within this time, and down by so much a second
// until the queues have gone. At their mean, they would let each next peak build up.
constexpr Duration kRise = FromMillis(150);
constexpr float kFall = 0.5F;
// A little more depth brings the next collapse. So until the delay is as usual, which is a target below this,
// depth returns only slowly.
constexpr float kCalm = -0.2F;
constexpr Duration kCreep = std::chrono::seconds(8);
// The usual transit is the mean of about this many intervals outside a collapse.
constexpr float kUsualIntervals = 100;

}  // namespace

bool Pressure::Wary(Time now) const { return now < collapsed_at_ + kLongestWary; }

float Pressure::Remember(Time now, float target, Duration elapsed) const {
  const auto toward = [&](Duration memory) {
    return std::lerp(recent_, target, std::min(Millis(elapsed) / Millis(memory), 1.F));
  };
  if (Wary(now) && recent_ <= 1 && target <= 1 && target > kCalm)
    return toward(target > recent_ ? kRise : kCreep);
  if (!Wary(now) || target < 1) return std::max(toward(kMemory), 0.F);
  return target > recent_ ? toward(target > 1 ? kRise : kMemory)
                          : std::max(target, recent_ - kFall * Millis(elapsed) / 1000);
}

float Pressure::Target(Time now, float mean, Duration deadline) {
  means_[intervals_++ % means_.size()] = mean;
  const float standing = std::ranges::min(means_);
  if (standing > kCollapse) collapsed_at_ = now;
  const bool wary = Wary(now);
  if (level_ > 0 || collapsed_at_ == now) raised_at_ = now;
  if (now > raised_at_ + kWindow) collapsed_at_ = kLongAgo;
  const float slack = std::max(kWary, Millis(kLeastWary) / Millis(deadline));
  // A collapse may come first, as when a fleet starts under load. Any delay would then seem unusual.
  if (!wary || (usual_intervals_ < kUsualIntervals && mean < kQueueing)) {
    usual_intervals_ = std::min(usual_intervals_ + 1, kUsualIntervals);
    usual_ += (std::min(mean, 2 * usual_ + slack) - usual_) / usual_intervals_;
  }
  const float depth = wary ? (mean - usual_) / slack - kNoise : (standing - kQueueing) / (kFull - kQueueing);
  return std::clamp(depth, -0.5F, 1.F) + std::max((wary ? mean : standing) - kFull, 0.F) / kRefusing;
}

void Pressure::Add(Time now, Duration transit, Duration deadline) {
  // What came before a silence says nothing of the time after it.
  if (now - updated_at_ >= kWindow) {
    level_ = recent_ = sum_ = count_ = 0;
    means_ = {};
    collapsed_at_ = kLongAgo;
  }
  sum_ += std::min(Millis(transit) / Millis(deadline), 1.F);
  count_ += 1;
  if (now - updated_at_ < std::max(deadline / kIntervalsADeadline, kLeastInterval)) return;
  const Duration gap = now - std::exchange(updated_at_, now);
  const float target = Target(now, std::exchange(sum_, 0.F) / std::exchange(count_, 0.F), deadline);
  // Callers keep away from a gateway that refuses, so its few calm samples must count for all the time
  // between.
  const bool over = recent_ > 1 && target < 1;
  recent_ = Remember(now, target, std::min(over ? gap : std::min(gap, deadline / 2), kMemory));
  level_ = std::max(target, recent_);
}

}  // namespace tariff
