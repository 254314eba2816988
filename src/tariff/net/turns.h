#pragma once

#include <algorithm>

#include "tariff/economy/units.h"

namespace tariff {

// Rations a loop's turns, because waking and writing cost more than all the work in between. Turns come from
// a token bucket, so a quiet loop never waits. The bucket's period grows with the load, since the processor
// time of a lightly loaded node is not worth anyone's wait.
class Turns {
 public:
  // Turns that may come in quick succession: a few requests and their replies.
  static constexpr int kBurst = 16;
  // Messages a second, sent and received, from which turns are the whole period apart.
  static constexpr double kFullLoad = 24'000;
  static constexpr double kLeastShare = 0.25;

  void CountMessage() { ++messages_; }

  // A turn has ended. `period` is the most that input may wait.
  void Take(Time now, Duration period) {
    if (now - counted_from_ >= kCountFor) {
      share_ = std::clamp(messages_ / Seconds(now - counted_from_) / kFullLoad, kLeastShare, 1.0);
      messages_ = 0;
      counted_from_ = now;
    }
    gap_ = std::chrono::duration_cast<Duration>(period * share_);
    next_at_ = After(now);
  }

  // The earliest time for the next turn, which has passed unless the loop is busy.
  Time next_at() const { return next_at_; }
  // The same, during a turn.
  Time After(Time now) const { return std::clamp(next_at_ + gap_, now - kBurst * gap_, now + gap_); }

 private:
  static constexpr Duration kCountFor = std::chrono::milliseconds(50);

  Time next_at_ = kLongAgo;
  Time counted_from_ = kLongAgo;
  Duration gap_{};
  int messages_ = 0;
  double share_ = kLeastShare;
};

}  // namespace tariff
