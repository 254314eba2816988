#include "tariff/host/pace.h"

#include <algorithm>
#include <cmath>

namespace tariff {
namespace {

// Variances of the logarithm: of one request's cost, of a second's drift, and of a factor long unseen.
constexpr float kRequestNoise = 0.015F;
constexpr float kDriftPerSecond = 1e-4F;
constexpr float kUnknown = 0.05F;
// A call this short is half measurement error.
constexpr float kShortCallMs = 0.3F;
// Figures above these lapse, once nothing has confirmed them for a while.
constexpr float kSlowHost = 2;
constexpr float kSlowScorer = 8;
constexpr float kDearCallMs = 5;
constexpr Duration kHostLapse = FromMillis(400);
constexpr Duration kScorerLapse = std::chrono::seconds(10);
constexpr float kCompanionsMemory = 0.1F;

float Square(float number) { return number * number; }

}  // namespace

void Pace::Tracker::GuessFixed(float fixed, float work, float took) {
  fixed_ = fixed;
  fixed_variance_ = Square(std::max(took - work - fixed, took / 4));
}

void Pace::Tracker::Observe(Time now, float work, float took, float noise) {
  const float drift =
      std::min(kDriftPerSecond * static_cast<float>(Seconds(now - at_)), kUnknown - factor_variance_);
  const float expected = factor_ * work + fixed_;
  const bool has_fixed = fixed_variance_ > 0;
  factor_variance_ += drift;
  if (has_fixed) fixed_variance_ += drift * Square(expected);
  at_ = now;

  // The error is relative. These are its slopes, the second along the chord, since a first guess is far off.
  const float error = std::log(took / expected);
  const float by_factor = factor_ * work / expected;
  const float by_fixed = std::abs(error) > 1e-2F ? error / (took - expected) : 1 / expected;
  const float to_factor = factor_variance_ * by_factor + covariance_ * by_fixed;
  const float to_fixed = covariance_ * by_factor + fixed_variance_ * by_fixed;
  const float variance = noise + std::max(0.F, to_factor * by_factor + to_fixed * by_fixed);

  // One wild call, such as a caller's wrong estimate, moves little. Several in one direction are a jump.
  const float sigma = std::sqrt(variance);
  const float bounded = std::clamp(error, -3 * sigma, 3 * sigma);
  surprise_ = 0.75F * surprise_ + 0.25F * bounded / sigma;
  if (std::abs(surprise_) > 1.4F) {
    const float jump = std::exp(std::clamp(error, -2.F, 2.F) * kUnknown / (kUnknown + noise));
    factor_ *= jump;
    fixed_ *= jump;
    factor_variance_ = has_fixed ? kUnknown : kUnknown * noise / (kUnknown + noise);
    if (has_fixed) fixed_variance_ = kUnknown * Square(expected * jump);
    covariance_ = surprise_ = 0;
  } else {
    factor_ *= std::exp(to_factor * bounded / variance);
    fixed_ = std::max(0.F, fixed_ + to_fixed * bounded / variance);
    factor_variance_ -= to_factor * to_factor / variance;
    covariance_ -= to_factor * to_fixed / variance;
    if (has_fixed) fixed_variance_ = std::max(fixed_variance_ - to_fixed * to_fixed / variance, 1e-12F);
  }
  factor_ = std::clamp(factor_, 1e-4F, 1e4F);
}

void Pace::Tracker::Doubt(Time now, float above, Duration after) {
  if ((factor_ > above || fixed_ > kDearCallMs) && now - at_ > after) *this = {};
}

void Pace::Doubt(Time now) {
  host_.Doubt(now, kSlowHost, kHostLapse);
  for (Tracker& scorer : scorers_) scorer.Doubt(now, kSlowScorer, kScorerLapse);
}

void Pace::Reset(std::span<const float> stated, int baseline_scorer) {
  std::ranges::copy(stated, stated_.begin());
  scorers_.fill({});
  companions_.fill(0);
  baseline_scorer_ = baseline_scorer;
}

Compute Pace::Fixed(int scorer) const {
  return {scorers_[scorer].fresh() ? host_.fixed() : scorers_[scorer].fixed() * host_.factor()};
}

void Pace::Observe(Time now, int scorer, Compute estimated, Duration took, int requests) {
  if (took <= Duration::zero() || estimated <= Compute{}) return;
  companions_[scorer] += (static_cast<float>(requests - 1) - companions_[scorer]) * kCompanionsMemory;
  Tracker& tracker = scorer == baseline_scorer_ ? host_ : scorers_[scorer];
  const float scale = scorer == baseline_scorer_ ? 1 : host_.factor();
  const float work = estimated.amount * stated_[scorer];
  if (calls_cost_ && tracker.fresh()) tracker.GuessFixed(host_.fixed() / scale, work, Millis(took) / scale);
  tracker.Observe(now, work, Millis(took) / scale, kRequestNoise * (1 + kShortCallMs / Millis(took)));
}

}  // namespace tariff
