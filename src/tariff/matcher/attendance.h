#pragma once

#include <algorithm>
#include <tuple>

#include "tariff/economy/meter.h"
#include "tariff/matcher/leases.h"

namespace tariff {

// Whether a host is there, and which version it says that it keeps to.
class Attendance {
 public:
  // An idle host answers the beats that come each 0.5 s, unless it has spoken in the last 0.25 s.
  static constexpr Duration kSilent = FromMillis(800);
  // Enough for one that was asked something.
  static constexpr Duration kUnanswered = FromMillis(200);

  // The host stands on `version`, and its older allowances accrue for another `settles_in`. A silent host is
  // back only once it serves, since allowance that it cannot use yet would lie idle.
  void OnHeard(Time now, bool serving, Version version, Duration settles_in) {
    if (serving || !Silent(now)) Excuse(now);
    has_served_ = has_served_ || serving;
    stopped_at_ = serving || !has_served_ ? kNever : std::min(stopped_at_, now);
    acknowledged_ = Acknowledged(now);
    const Time settles_at = now + WithDrift(std::clamp(settles_in, Duration::zero(), 2 * kWindow));
    if (version == coming_) coming_at_ = std::min(coming_at_, settles_at);
    if (version > coming_) std::tie(coming_, coming_at_) = std::pair(version, settles_at);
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
  Version Acknowledged(Time now) const { return now >= coming_at_ ? coming_ : acknowledged_; }

 private:
  static constexpr Duration kGone = std::chrono::seconds(10);
  static constexpr Duration kNeverCame = std::chrono::seconds(2);
  static constexpr Duration kStopped = std::chrono::seconds(1);

  bool has_served_ = false;
  Time heard_at_;
  Time silent_at_;
  Time stopped_at_ = kNever;
  Version acknowledged_{};
  Version coming_{};
  Time coming_at_ = kLongAgo;
};

}  // namespace tariff
