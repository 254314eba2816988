#pragma once

#include <algorithm>
#include <optional>

#include "tariff/economy/units.h"

namespace tariff {

// Which final answers a cell's hosts hold back for their next write, which saves a host a wake-up and the
// matcher a read. In a quiet cell none are held. In a busy one, those that were slow anyway are. As hosts run
// short of processor time, quicker ones are too.
class AnswerHolding {
 public:
  // `unread` is how long the request waited for its host to read it.
  void OnFinalAnswer(Time now, Duration unread) {
    ++answers_;
    // One pause is no shortage.
    unread_ms_ += std::clamp(Millis(unread), 0.F, kPauseMs);
    if (now < since_ + kStep) return;
    busy_ = answers_ >= kBusyRate * Seconds(now - since_);
    mean_ms_ += answers_ / (answers_ + kMemory) * (unread_ms_ / answers_ - mean_ms_);
    since_ = now;
    answers_ = unread_ms_ = 0;
  }

  // An answer is held if it took its host at least this long.
  std::optional<Duration> After(Duration deadline) const {
    if (!busy_ && mean_ms_ <= kCalmMs) return std::nullopt;
    const float shortage = std::clamp((mean_ms_ - kCalmMs) / (kStarvedMs - kCalmMs), 0.F, 1.F);
    return FromMillis(Millis(deadline) * kSlowShare * (1 - shortage));
  }

 private:
  static constexpr Duration kStep = FromMillis(100);
  static constexpr double kBusyRate = 3000;  // answers a second
  static constexpr float kMemory = 500;      // answers
  // Of the deadline. Over half of all answers are quicker.
  static constexpr float kSlowShare = 0.14F;
  static constexpr float kCalmMs = 0.5F;
  static constexpr float kStarvedMs = 1;
  static constexpr float kPauseMs = 3;

  Time since_ = kLongAgo;
  float answers_ = 0;
  float unread_ms_ = 0;
  float mean_ms_ = 0;
  bool busy_ = false;
};

}  // namespace tariff
