#pragma once

#include <algorithm>

#include "tariff/economy/units.h"

namespace tariff {

// Whether a host's ranker fails every request. A host without a share gets no work to show that it has
// recovered, so it is benched only for a while, and then again at its first failure.
class RankerRecord {
 public:
  void OnAnswer() { *this = {}; }
  void ExcuseBefore(Time time) {
    if (failed_at_ < time) *this = {};
  }
  void OnFailure(Time now) {
    if (now >= failed_at_ + kRemembered) *this = {};
    if (failures_ == 0) since_ = now;
    failures_ = std::min(failures_ + 1, kLeastFailures);
    failed_at_ = now;
    if (Failing(now) && !Benched(now)) benched_until_ = now + kBench;
  }

  bool Failing(Time now) const {
    return failures_ == kLeastFailures && failed_at_ >= since_ + kLeastSpell &&
           now < failed_at_ + kRemembered;
  }
  bool Benched(Time now) const { return now < benched_until_; }
  // For so long that the planner should count on other hosts.
  bool Lasting(Time now) const { return Failing(now) && failed_at_ >= since_ + kLasting; }

 private:
  // A few bad requests in a row, which fail on every host, are not enough.
  static constexpr int kLeastFailures = 4;
  static constexpr Duration kLeastSpell = FromMillis(200);
  static constexpr Duration kBench = FromMillis(1000);
  static constexpr Duration kLasting = FromMillis(1000);
  static constexpr Duration kRemembered = FromMillis(10000);

  int failures_ = 0;
  Time since_ = kLongAgo;
  Time failed_at_ = kLongAgo;
  Time benched_until_ = kLongAgo;
};

}  // namespace tariff
