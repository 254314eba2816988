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
constexpr float kLagMemoryMs = 1000;
constexpr Duration kLagStep = FromMillis(100);
// A router that others avoid has only beats to go by, and a few of those may all be prompt by chance.
constexpr float kLeastSamples = 20;
// Batching alone holds a message for less.
constexpr Duration kLate = FromMillis(5);
constexpr int kLateInARow = 3;

}  // namespace

void RoundTrip::Add(Duration sample) {
  samples_[count_++ % samples_.size()] = std::clamp(sample, Duration::zero(), kLongestTrip);
  least_ = *std::min_element(samples_.begin(), samples_.begin() + std::min(count_, samples_.size()));
}

void Lag::Add(Time now, Duration sample) {
  sum_ms_ += Millis(sample);
  count_ += 1;
  if (now < since_ + kLagStep) return;
  const float by_time = 1 - std::exp(-Millis(now - std::exchange(since_, now)) / kLagMemoryMs);
  mean_ms_ += std::min(by_time, count_ / (count_ + kLeastSamples)) * (sum_ms_ / count_ - mean_ms_);
  sum_ms_ = count_ = 0;
}

void StandingDelay::Add(Time now, Duration sample) {
  if (sample < kLate) {
    late_in_a_row_ = 0;
    return;
  }
  if (late_in_a_row_ == 0) late_since_ = now;
  late_in_a_row_ = std::min(late_in_a_row_ + 1, kLateInARow);
  const Duration stood = std::min({sample, now - late_since_, kMemory});
  if (late_in_a_row_ < kLateInARow || stood <= get(now)) return;
  peak_ = stood;
  peak_at_ = now;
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
  standing_.Add(now, waited_);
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
