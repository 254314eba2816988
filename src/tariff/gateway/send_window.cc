#include "tariff/gateway/send_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tariff {
namespace {

constexpr int kReviewsADeadline = 4;
// Means go back about this many deadlines, and the window binds for as long after its last cause.
constexpr int kMemory = 2;
// Mean delays, as shares of the deadline. The first is no queue, and from the second the slowest are late.
constexpr double kShortDelay = 0.06;
constexpr double kStandingDelay = 0.4;
// Bursts alone would have about this share refused.
constexpr double kFewRefused = 0.03;
constexpr double kLeastLimit = 0.15;
constexpr double kMostLimit = 0.45;
constexpr double kMissed = 0.01;
// In a deadline the limit rises by this at most, and falls by so many times as much. Any faster, and it would
// swing with the callers' shares.
constexpr double kLimitStep = 0.004;
constexpr double kFastestFall = 8;

}  // namespace

void SendWindow::Change(Time now, int by) {
  review_.request_seconds +=
      static_cast<double>(unanswered_) * Seconds(now - std::exchange(changed_at_, now));
  unanswered_ += by;
}

void SendWindow::OnEnd(Time now, bool missed) {
  Change(now, -1);
  review_.missed += missed ? 1 : 0;
}

void SendWindow::OnReply(Time now, Duration before, Duration since, Duration deadline) {
  ++review_.replies;
  review_.before += before;
  review_.since += since;
  if (now < review_.began + deadline / kReviewsADeadline) return;
  Change(now, 0);
  Conclude(now, std::exchange(review_, {.began = now}), deadline);
}

void SendWindow::Conclude(Time now, const Review& review, Duration deadline) {
  const Duration elapsed = now - review.began;
  // A silence shows no rate, and what follows it may be a stall's backlog.
  if (elapsed > deadline) {
    calm_at_ = now;
    refused_ = 0;
    return;
  }
  const double replies = review.replies;
  const double deadlines = Seconds(elapsed) / Seconds(deadline);
  const double step = deadlines / kMemory;
  const Duration delay = (review.before + review.since) / review.replies;
  // Until the window binds, more replies mean more load.
  const double rate = replies / Seconds(elapsed);
  rate_ = rate > rate_ && now >= binds_until_ ? rate : std::lerp(rate_, rate, step);
  const double in_service =
      std::max((review.request_seconds - Seconds(review.since)) / Seconds(elapsed), 0.0);
  // So many that they cannot all be queueing, as when a batch job has just begun.
  const bool leapt = delay < deadline * kShortDelay && in_service > in_service_ + rate_ * Seconds(deadline);
  in_service_ = leapt ? in_service : std::lerp(in_service_, in_service, step);
  refused_ = std::lerp(refused_, review.refusals / (review.refusals + replies), step);
  const double rise = std::max(1 - review.missed / replies / kMissed, -kFastestFall);
  limit_ = std::clamp(limit_ + deadlines * kLimitStep * rise, kLeastLimit, kMostLimit);

  if (delay < deadline * kStandingDelay) calm_at_ = now;
  if (now < calm_at_ + deadline && refused_ <= kFewRefused) return;
  if (now > binds_until_ + kWindow) limit_ = kFirstLimit;
  binds_until_ = now + kMemory * deadline;
}

Duration SendWindow::Wait() const {
  return rate_ > 0 ? FromSeconds(std::max(static_cast<double>(unanswered_) - in_service_, 0.0) / rate_)
                   : Duration{};
}

}  // namespace tariff
