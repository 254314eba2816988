#pragma once

#include <algorithm>
#include <limits>
#include <utility>

#include "tariff/economy/units.h"

namespace tariff {

// Rations a loop's turns, because waking and writing cost more than all the work in between. Turns come from
// a token bucket, so a quiet loop never waits. They are as far apart as the load needs, or as the recent
// requests can spare, whichever is more.
class Turns {
 public:
  // Turns that may come in quick succession: a few requests and their replies.
  static constexpr int kBurst = 16;
  // Messages a second, sent and received. Below the first, the processor time is not worth anyone's wait.
  // From the second, turns are the whole period apart however hurried the requests are.
  static constexpr double kQuietLoad = 2400;
  static constexpr double kFullLoad = 48'000;
  static constexpr double kLeastShare = 0.125;

  void CountMessage() { ++messages_; }
  // A request was sent on with this much time left.
  void CountRequest(Duration time_left) {
    ++count_.requests;
    count_.sum_ms += Millis(time_left);
    count_.least_ms = std::min<double>(count_.least_ms, Millis(time_left));
  }

  // A turn has ended. `period` is the most that input may wait.
  void Take(Time now, Duration period) {
    if (now - counted_from_ >= kCountFor) {
      load_ = std::exchange(messages_, 0) / Seconds(now - counted_from_);
      last_count_ = std::exchange(count_, {});
      counted_from_ = now;
    }
    const double share = std::clamp(load_ / kFullLoad, kLeastShare, 1.0);
    const auto needed = std::chrono::duration_cast<Duration>(period * share);
    gap_ = load_ < kQuietLoad ? needed : std::max(needed, Spare(period));
    next_at_ = After(now);
  }

  // The earliest time for the next turn, which has passed unless the loop is busy.
  Time next_at() const { return next_at_; }
  // The same, during a turn.
  Time After(Time now) const { return std::clamp(next_at_ + gap_, now - kBurst * gap_, now + gap_); }

 private:
  static constexpr Duration kCountFor = std::chrono::milliseconds(100);

  // Of the requests' time left.
  struct Count {
    int requests = 0;
    double sum_ms = 0;
    double least_ms = std::numeric_limits<double>::infinity();
  };

  // Waiting costs all requests a little depth, so it is a small part of their mean time. A few are always
  // from afar, and set the pace only if the wait would put their baseline, or a retry, at risk.
  Duration Spare(Duration period) const {
    const int requests = count_.requests + last_count_.requests;
    if (requests == 0) return period;
    const double mean_ms = (count_.sum_ms + last_count_.sum_ms) / requests;
    const double least_ms = std::min(count_.least_ms, last_count_.least_ms);
    return std::min(period,
                    FromMillis(std::clamp(std::min((mean_ms - 25) / 35, (least_ms - 45) / 8), 0.0, 1e6)));
  }

  Time next_at_ = kLongAgo;
  Duration gap_{};
  // The count that is under way, and the one before.
  Time counted_from_ = kLongAgo;
  int messages_ = 0;
  Count count_;
  double load_ = 0;
  Count last_count_;
};

}  // namespace tariff
