#pragma once

#include <algorithm>
#include <utility>

#include "tariff/economy/units.h"
#include "tariff/policy/callers_deadline.h"

namespace tariff {

// The deadline that a cell's queue of baselines is measured against, where callers give different times.
// Hosts run baselines by deadline, so a queue overflows once its baselines, each taken as a share of its own
// timeout, add up to all the lanes. That is when it is as long as their timeouts' harmonic mean.
class QueueDeadline {
 public:
  // A baseline counts for as long as its place lasts.
  class Place {
   public:
    Place(QueueDeadline& queue, Compute cost, Duration timeout, bool is_short)
        : queue_(&queue),
          cost_ms_(std::clamp(cost.amount, kLeastCostMs, kMostCostMs)),
          share_(cost_ms_ / std::max(Millis(timeout), 1.F)),
          is_short_(is_short) {
      Count(1);
    }
    Place(Place&& other) noexcept
        : queue_(std::exchange(other.queue_, nullptr)),
          cost_ms_(other.cost_ms_),
          share_(other.share_),
          is_short_(other.is_short_) {}
    ~Place() {
      if (queue_ != nullptr) Count(-1);
    }
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;

   private:
    void Count(int sign) {
      queue_->cost_ms_ += sign * cost_ms_;
      queue_->shares_ += sign * share_;
      queue_->short_ones_ += is_short_ ? sign : 0;
    }

    QueueDeadline* queue_;
    double cost_ms_;
    double share_;
    bool is_short_;
  };

  // `longest` is the policy's.
  Duration Within(Duration longest) const {
    return short_ones_ > 0 && shares_ > 0 ? std::min(FromMillis(cost_ms_ / shares_), longest) : longest;
  }
  // A baseline has come after this long.
  void OnServed(Time now, Duration wait) {
    if (wait < longest_wait_ && now < longest_wait_at_ + kWindow) return;
    longest_wait_ = wait;
    longest_wait_at_ = now;
  }
  // Whether a request with this timeout can wait out a queue that is too long for the others. In a lasting
  // overload it cannot, and its like are seen to wait.
  bool Outlasts(Duration timeout) const {
    return IsShort(Within(timeout), timeout) && longest_wait_ < timeout / 2;
  }

 private:
  // So that rounding leaves nothing of note in the sums.
  static constexpr float kLeastCostMs = 0.01F;
  static constexpr float kMostCostMs = 1e4F;

  double cost_ms_ = 0;
  double shares_ = 0;
  int short_ones_ = 0;
  Duration longest_wait_{};
  Time longest_wait_at_ = kLongAgo;
};

}  // namespace tariff
