#pragma once

#include <algorithm>
#include <tuple>

#include "tariff/economy/units.h"

namespace tariff {

// Whether a host is there.
class Attendance {
 public:
  // An idle host answers the beats that come each 0.5 s, unless it has spoken in the last 0.25 s.
  static constexpr Duration kSilent = FromMillis(800);
  // Enough for one that was asked something.
  static constexpr Duration kUnanswered = FromMillis(200);

  // A silent host is back only once it serves, since allowance that it cannot use yet would lie idle.
  void OnHeard(Time now, bool serving) {
    if (serving || !Silent(now)) Excuse(now);
    has_served_ = has_served_ || serving;
    stopped_at_ = serving || !has_served_ ? kNever : std::min(stopped_at_, now);
  }
  // Its silence until now says nothing: it is new, or the matcher was not listening.
  void Excuse(Time now) { std::tie(heard_at_, silent_at_) = std::pair(now, now + kSilent); }
  // It has not answered in time.
  void OnUnanswered() { silent_at_ = std::min(silent_at_, heard_at_ + kUnanswered); }
  void OnLeft(Time now) { silent_at_ = std::min(silent_at_, now); }

  bool Silent(Time now) const { return now >= silent_at_; }
  // So long that it is not likely to be back soon.
  bool Gone(Time now) const { return now >= silent_at_ + (has_served_ ? kGone : kNeverCame); }
  // It is there, but has not served for a while, as when its ranker hangs or cannot be reached.
  bool Stopped(Time now) const { return !Silent(now) && stopped_at_ <= now - kStopped; }

 private:
  static constexpr Duration kGone = std::chrono::seconds(10);
  static constexpr Duration kNeverCame = std::chrono::seconds(2);
  static constexpr Duration kStopped = std::chrono::seconds(1);

  bool has_served_ = false;
  Time heard_at_;
  Time silent_at_;
  Time stopped_at_ = kNever;
};

}  // namespace tariff
