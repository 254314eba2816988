#include "tariff/gateway/pressure.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tariff {
namespace {

constexpr int kIntervalsADeadline = 4;
// As shares of the deadline, the standing delays at which depth starts to go and at which it is gone.
constexpr float kQueueing = 0.11F;
constexpr float kFull = 0.33F;
// A proportional and integral controller, as in PIE (RFC 8033).
constexpr float kProportional = 0.6F;
constexpr float kIntegral = 0.4F;
constexpr float kHighest = 4;

}  // namespace

void Pressure::Add(Time now, Duration transit, Duration deadline) {
  const float share = std::min(Millis(transit) / Millis(deadline), 1.F);
  if (now < updated_at_ + deadline / kIntervalsADeadline) {
    least_ = std::min(least_, share);
    return;
  }
  level_ = Level(now);
  updated_at_ = now;
  const float before = std::exchange(standing_, std::min(least_, least_before_));
  least_before_ = std::exchange(least_, share);
  const float target = std::lerp(kQueueing, kFull, std::min(level_, 1.F));
  const float step = kIntegral * (standing_ - target) + kProportional * (standing_ - before);
  level_ = level_ == 0 && standing_ < target ? 0 : std::clamp(level_ + step, 0.F, kHighest);
}

float Pressure::Shed(Time now) const { return 1 - std::exp(std::min(1 - Level(now), 0.F)); }

}  // namespace tariff
