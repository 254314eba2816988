#include "tariff/mesh/link_clock.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tariff {
namespace {

constexpr double kDrift = 0.002;
// Stamps come from outside, and arithmetic on them must not overflow.
constexpr int64_t kStampLimit = INT64_MAX / 8;
constexpr Duration kLongestTrip = std::chrono::seconds(60);
// TCP sends a lost packet again no sooner.
constexpr Duration kOutage = FromMillis(200);
constexpr float kLagMemoryMs = 500;
constexpr Duration kLagStep = FromMillis(100);
// A router that others avoid has only beats to go by, and a few of those may all be prompt by chance.
constexpr float kLeastSamples = 12;

}  // namespace

void RoundTrip::Add(Duration sample) {
  samples_[count_++ % samples_.size()] = std::clamp(sample, Duration::zero(), kLongestTrip);
  least_ = *std::min_element(samples_.begin(), samples_.begin() + std::min(count_, samples_.size()));
}

void Lag::Add(Time now, Duration sample) {
  least_ms_ = count_ == 0 ? Millis(sample) : std::min(least_ms_, Millis(sample));
  sum_ms_ += Millis(sample);
  count_ += 1;
  if (now < since_ + kLagStep) return;
  const float by_time = 1 - std::exp(-Millis(now - std::exchange(since_, now)) / kLagMemoryMs);
  steps_ms_[steps_++ % steps_ms_.size()] = sum_ms_ / count_;
  std::array sorted = steps_ms_;
  std::ranges::sort(sorted);
  mean_ms_ += std::min(by_time, count_ / (count_ + kLeastSamples)) * (sorted[sorted.size() / 2] - mean_ms_);
  standing_ms_ = std::min(least_ms_, std::exchange(least_before_ms_, least_ms_));
  sum_ms_ = count_ = 0;
}

Duration LinkClock::Observe(Time now, int64_t sent_us) {
  last_sent_us_ = std::clamp(sent_us, -kStampLimit, kStampLimit);
  const auto offset_us = static_cast<double>(Stamp(now) - last_sent_us_);
  least_offset_us_ =
      observed_at_ ? std::min(offset_us,
                              least_offset_us_ + kDrift * static_cast<double>((now - *observed_at_).count()))
                   : offset_us;
  observed_at_ = now;
  waited_ = Duration(static_cast<int64_t>(offset_us - least_offset_us_));
  if (waited_ >= kOutage) resumed_at_ = now;
  return waited_;
}

std::optional<int64_t> LinkClock::Echo(Time now) const {
  if (!observed_at_) return std::nullopt;
  return last_sent_us_ + (now - *observed_at_).count();
}

void LinkClock::OnEcho(Time now, int64_t echo_us) {
  round_trip_.Add(Duration(Stamp(now) - std::clamp(echo_us, -kStampLimit, kStampLimit)));
}

}  // namespace tariff
