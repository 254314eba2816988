#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "tariff/economy/units.h"
#include "tariff/policy/callers_deadline.h"

namespace tariff {

// The deadline that a cell's queue of baselines is measured against, where callers give different times.
// Hosts run baselines by deadline, so a queue overflows once its baselines, each taken as a share of its own
// timeout, add up to all the lanes. That is when it is as long as their timeouts' harmonic mean.
class QueueDeadline {
 public:
  // A baseline counts for as long as its place lasts. `rank` is that of its value, from 0 to 1.
  class Place {
   public:
    Place(QueueDeadline& queue, Compute cost, Duration timeout, bool is_short, float rank = 1)
        : queue_(&queue),
          band_(BandOf(rank)),
          cost_ms_(std::clamp(cost.amount, kLeastCostMs, kMostCostMs)),
          share_(cost_ms_ / std::max(Millis(timeout), 1.F)),
          is_short_(is_short) {
      Count(1);
    }
    Place(Place&& other) noexcept
        : queue_(std::exchange(other.queue_, nullptr)),
          band_(other.band_),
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
      for (Sums* sums : {&queue_->all_, &queue_->bands_[band_]})
        sums->Add({sign * cost_ms_, sign * share_, is_short_ ? sign : 0});
    }

    QueueDeadline* queue_;
    int band_;
    double cost_ms_;
    double share_;
    bool is_short_;
  };

  // `longest` is the policy's.
  Duration Within(Duration longest) const { return all_.Within(longest); }
  // What one request is held to. It is refused to make room for better ones, so the haste of lesser ones does
  // not count against it.
  Duration For(float rank, Duration timeout, Duration longest) const {
    Sums better;
    for (int band = BandOf(rank); band < kBands; ++band) better.Add(bands_[band]);
    return std::max(Within(longest), better.Within(timeout));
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

  static constexpr int kBands = 16;

  struct Sums {
    void Add(const Sums& more) {
      cost_ms += more.cost_ms;
      shares += more.shares;
      short_ones += more.short_ones;
    }
    Duration Within(Duration longest) const {
      return short_ones > 0 && shares > 0 ? std::min(FromMillis(cost_ms / shares), longest) : longest;
    }

    double cost_ms = 0;
    double shares = 0;
    int short_ones = 0;
  };

  static int BandOf(float rank) { return std::min(static_cast<int>(rank * kBands), kBands - 1); }

  Sums all_;
  std::array<Sums, kBands> bands_{};
  Duration longest_wait_{};
  Time longest_wait_at_ = kLongAgo;
};

}  // namespace tariff
