#include "tariff/mesh/link_clock.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace tariff {
namespace {

constexpr double kDrift = 0.002;
// Stamps come from outside, and arithmetic on them must not overflow.
constexpr int64_t kStampLimit = INT64_MAX / 8;
constexpr Duration kLongestTrip = std::chrono::seconds(60);
// TCP sends a lost packet again no sooner.
constexpr Duration kOutage = FromMillis(200);
// In delays of loss. A link that is seldom used has gaps anyway, so a few losses must not excuse any delay.
constexpr int kLongestGap = 3;
// Less than this is no lasting change of a link.
constexpr Duration kJitter = FromMillis(5);
// A detour shows in this many round trips, so far apart, of which three quarters differ by this part of it at
// most.
constexpr size_t kDetourTrips = 4;
constexpr Duration kDetourStep = FromMillis(150);
constexpr int kDetourPart = 16;
// Of so many trips over a slow link, two in a row are alike. The first may have met it in part only.
constexpr int kStandingTrips = 3;
constexpr Duration kCalm = std::chrono::seconds(2);
constexpr float kLagMemoryMs = 500;
// A router that others avoid has only beats to go by, and a few of those may all be prompt by chance.
constexpr float kLeastSamples = 12;

}  // namespace

void RoundTrip::Add(Duration sample) {
  samples_[count_++ % samples_.size()] = std::clamp(sample, Duration::zero(), kLongestTrip);
  least_ = *std::min_element(samples_.begin(), samples_.begin() + std::min(count_, samples_.size()));
}

void Lag::Step(Time now) {
  const float by_time = 1 - std::exp(-Millis(now - std::exchange(since_, now)) / kLagMemoryMs);
  steps_ms_[steps_++ % steps_ms_.size()] = sum_ms_ / count_;
  std::array sorted = steps_ms_;
  std::ranges::sort(sorted);
  mean_ms_ += std::min(by_time, count_ / (count_ + kLeastSamples)) * (sorted[sorted.size() / 2] - mean_ms_);
  const float standing_ms = std::min(least_ms_, std::exchange(least_before_ms_, least_ms_));
  lag_ = FromMillis(std::max(mean_ms_, standing_ms));
  sum_ms_ = count_ = 0;
}

Duration Queueing::Of(Time now, Duration delay, float loss) {
  if (now >= since_ + kOutage) {
    least_before_ = std::exchange(least_, delay);
    since_ = now;
  }
  least_ = std::min(least_, delay);
  const Duration gap = now - std::exchange(heard_at_, now);
  if (gap > DelayOfLoss(loss)) gap_ended_at_ = now;
  const Duration held =
      std::clamp(gap_ended_at_ - (now - delay), DelayOfLoss(loss), kLongestGap * DelayOfLoss(loss));
  return std::max(std::min(least_, least_before_), delay - held);
}

Duration LeastOffset::Add(Time now, int64_t offset_us) {
  const auto offset = static_cast<double>(offset_us);
  least_us_ = at_ ? std::min(offset, least_us_ + kDrift * static_cast<double>((now - *at_).count())) : offset;
  at_ = now;
  return Duration(static_cast<int64_t>(offset - least_us_));
}

void Detour::Add(Time now, Duration trip, Duration waits) {
  length_ = std::min(length_, waits);
  if (waits <= length_ + kJitter) count_ = 0;
  if (waits <= length_ + kJitter || count_ == trips_.size() || now < sampled_at_ + kDetourStep) return;
  sampled_at_ = now;
  trips_[count_++] = trip;
  // The first may have met the new route in one direction only.
  const std::span later = std::span(trips_).subspan(1, count_ - 1);
  if (later.size() < kDetourTrips) return;
  const Duration least = std::ranges::min(later);
  const Duration found = waits - (trip - least);
  const auto alike = [&](Duration other) { return other - least <= (found - length_) / kDetourPart; };
  if (4 * std::ranges::count_if(later, alike) >= 3 * std::ssize(later)) length_ = std::max(length_, found);
}

void StandingDelay::Add(Time now, Duration trip, Duration usual) {
  in_doubt_ = false;
  if (trip - usual <= kLeast) {
    trip_ = {};
    // Delay that comes and goes is a queue, which more messages would lengthen.
    count_ = now < timed_at_ + kCalm ? kStandingTrips : 0;
    return;
  }
  // A trip that began before the last one ended may have met the same stall.
  if (now - trip < timed_at_) return;
  const Duration noise = (trip - usual) / kDetourPart;
  // A link turns slow at one stroke, and no later trip is shorter.
  if (trip + noise < trip_) trip_ = {};
  if (++count_ <= kStandingTrips && std::chrono::abs(trip - last_) <= noise) trip_ = std::min(trip, last_);
  in_doubt_ = count_ < kStandingTrips && trip_ == Duration::zero();
  last_ = trip;
  timed_at_ = now;
}

Duration LinkClock::Observe(Time now, int64_t sent_us) {
  last_sent_us_ = std::clamp(sent_us, -kStampLimit, kStampLimit);
  waited_ = offset_.Add(now, Stamp(now) - last_sent_us_);
  if (waited_ >= kOutage) resumed_at_ = now;
  return waited_;
}

std::optional<int64_t> LinkClock::Echo(Time now) const {
  if (!offset_.at()) return std::nullopt;
  return last_sent_us_ + (now - *offset_.at()).count();
}

void LinkClock::OnEcho(Time now, int64_t echo_us) {
  echo_us = std::clamp(echo_us, -kStampLimit, kStampLimit);
  const Duration trip(Stamp(now) - echo_us);
  round_trip_.Add(trip);
  standing_.Add(now, trip, round_trip_.get());
  const Duration their_wait = offset_.at() ? their_offset_.Add(now, last_sent_us_ - echo_us) : Duration{};
  uncharged_.Add(trip - their_wait);
  detour_.Add(now, trip, their_wait + waited_);
}

Duration LinkClock::UnchargedTrip() const {
  return uncharged_.get() + kJitter < round_trip_.get() ? uncharged_.get() : round_trip_.get();
}

}  // namespace tariff
