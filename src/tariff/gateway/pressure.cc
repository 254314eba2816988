#include "tariff/gateway/pressure.h"

#include <algorithm>
#include <utility>

namespace tariff {
namespace {

constexpr int kIntervalsADeadline = 8;
// The target is this part of the deadline. But cores are shared in slices of a few milliseconds, however
// short that is.
constexpr int kTargetPart = 9;
constexpr Duration kLeastTarget = FromMillis(10);
constexpr double kProportional = 0.4;
constexpr double kIntegralDeadlines = 3;
// As a calm begins, the integral falls this much slower than it rises.
constexpr double kFirstFall = 0.1;
// The error that holds the integral at 1.
constexpr double kLeak = 0.25;
constexpr double kLeastIntegral = -0.25;

}  // namespace

void Pressure::Add(Time now, Duration core_wait, Duration deadline) {
  // What came before a silence says nothing of the time after it.
  if (now - updated_at_ >= kWindow) {
    *this = {};
    updated_at_ = now;
    integral_ = kLeastIntegral;
  }
  sum_ += std::min(core_wait, deadline);
  ++count_;
  if (now - updated_at_ < std::min(deadline, kWindow) / kIntervalsADeadline) return;
  const double deadlines = std::min(Seconds(now - std::exchange(updated_at_, now)) / Seconds(deadline), 1.0);
  core_wait_ = std::exchange(sum_, {}) / std::exchange(count_, 0);
  target_ = std::max(deadline / kTargetPart, kLeastTarget);
  calm_ = Short(now) ? 0 : calm_ + deadlines;
  const double speed = Short(now) ? 1 : std::min(kFirstFall * (1 + calm_ / kIntegralDeadlines), 1.0);
  const double error = Seconds(core_wait_) / Seconds(target_) - 1 - kLeak * integral_;
  integral_ = std::clamp(integral_ + speed * error * deadlines / kIntegralDeadlines, kLeastIntegral, 1.0);
}

float Pressure::Level(Time now, Duration window_wait) const {
  if (now - updated_at_ >= kWindow) return 0;
  const double error = Short(now) ? Seconds(std::max(core_wait_, window_wait)) / Seconds(target_) - 1 : 0;
  return static_cast<float>(std::clamp(integral_ + kProportional * error, 0.0, 1.0));
}

}  // namespace tariff
