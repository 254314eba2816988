#include "tariff/cost/call_cost.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tariff {
namespace {

// Variances of the logarithm: of one request's cost, of a second's drift, and of a factor long unseen.
constexpr float kRequestNoise = 0.015F;
constexpr float kDriftPerSecond = 1e-4F;
constexpr float kUnknown = 0.05F;
// The surprise from which errors are taken for a jump.
constexpr float kJump = 1.4F;
// The calls in the scatter; the most that one adds, over the noise; and what a few stalls or jumps leave.
constexpr float kScatterCalls = 64;
constexpr float kWildest = 25;
constexpr float kChanceScatter = 2;

float Square(float number) { return number * number; }

}  // namespace

void CallCost::GuessFixed(float fixed, const Call& first) {
  fixed_ = fixed;
  fixed_variance_ = Square(std::max(first.took - first.work - fixed, first.took / 4));
}

void CallCost::Assume(Time now, float factor) {
  factor_ = factor;
  measured_ = true;
  at_ = jumped_at_ = now;
}

void CallCost::Jump(Time now, float by, float expected, float noise) {
  const bool has_fixed = fixed_variance_ > 0;
  factor_ *= by;
  fixed_ *= by;
  factor_variance_ = has_fixed ? kUnknown : kUnknown * noise / (kUnknown + noise);
  if (has_fixed) fixed_variance_ = kUnknown * Square(expected);
  covariance_ = surprise_ = 0;
  jumped_at_ = now;
}

void CallCost::Observe(Time now, const Call& call) {
  const auto [work, took, planned, fuller, repeat] = call;
  const float spread = std::max(scatter_ - kChanceScatter, 1.F);
  // Dear requests make more calls, and would count too often.
  if (repeat && spread > 1) return;
  const float forecast = factor_ * work + fixed_;
  const float noise = spread * kRequestNoise * (1 + kShortCallMs / std::lerp(forecast, took, 1 / spread));
  const float believed = std::max(took, planned);
  if (stale_ && believed < kQuick * forecast) Jump(now, believed / forecast, believed, noise);
  if (!measured_) jumped_at_ = now;
  measured_ = true;
  stale_ = false;
  quickest_ = std::min(quickest_, took);

  const float drift = std::min(spread * kDriftPerSecond * static_cast<float>(Seconds(now - at_)),
                               kUnknown - factor_variance_);
  const float expected = factor_ * work + fixed_;
  const bool has_fixed = fixed_variance_ > 0;
  factor_variance_ += drift;
  if (has_fixed) fixed_variance_ += drift * Square(expected);
  at_ = now;

  // The error is relative. These are its slopes, the second along the chord, since a first guess is far off.
  const float log_error = std::log(took / expected);
  // Where calls scatter widely, their logarithms alone would lead far below the mean.
  const float error = std::lerp(took / expected - 1, log_error, 1 / spread);
  const float by_factor = factor_ * work / expected;
  const float by_fixed = std::abs(error) > 1e-2F ? error / (took - expected) : 1 / expected;
  const float to_factor = factor_variance_ * by_factor + covariance_ * by_fixed;
  const float to_fixed = covariance_ * by_factor + fixed_variance_ * by_fixed;
  const float variance = noise + std::max(0.F, to_factor * by_factor + to_fixed * by_fixed);

  const float step =
      std::min(Square(log_error - std::exchange(last_error_, log_error)) / 2 / variance, kWildest);
  scatter_ += (step * spread - scatter_) / kScatterCalls;

  // One wild call, such as a caller's wrong estimate, moves little. Several in one direction are a jump.
  const float sigma = std::sqrt(variance);
  const float bounded = std::clamp(error, -3 * sigma, 3 * sigma);
  surprise_ = 0.75F * surprise_ + 0.25F * bounded / sigma;
  if (fuller && surprise_ > kJump && error > 0) {
    factor_ = (took - fixed_) / work;
    Jump(now, 1, took, noise);
  } else if (std::abs(surprise_) > kJump) {
    const float jump = std::exp(std::clamp(log_error, -2.F, 2.F) * kUnknown / (kUnknown + noise));
    Jump(now, jump, expected * jump, noise);
  } else {
    const float counted =
        std::clamp(error, -3 * sigma, std::lerp(std::expm1(3 * sigma), 3 * sigma, 1 / spread));
    factor_ *= std::exp(to_factor * counted / variance);
    fixed_ = std::max(0.F, fixed_ + to_fixed * counted / variance);
    factor_variance_ -= to_factor * to_factor / variance;
    covariance_ -= to_factor * to_fixed / variance;
    if (has_fixed) fixed_variance_ = std::max(fixed_variance_ - to_fixed * to_fixed / variance, 1e-12F);
  }
  factor_ = std::clamp(factor_, 1e-4F, 1e4F);
}

}  // namespace tariff
