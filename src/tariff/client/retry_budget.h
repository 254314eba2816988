#pragma once

#include <utility>

#include "tariff/mesh/silence.h"

namespace tariff {

// Bounds the retries that one gateway's silences cause for nothing. A gateway that goes silent again and
// again, and is back at once, is only slow, and each retry makes every hop do the work twice. After two such
// silences it is waited for twice as long. A gateway that has really failed spends nothing.
class RetryBudget {
 public:
  void OnSilence(Time now, const Rhythm& rhythm) { needless_until_ = now + 2 * rhythm.patience; }
  void OnReturn(Time now) {
    if (now >= needless_until_) return;
    if (now - std::exchange(needless_at_, now) < kPeriod) spent_until_ = now + kPeriod;
  }

  bool Spent(Time now) const { return now < spent_until_; }
  Rhythm Stretch(Time now, Rhythm rhythm) const {
    if (Spent(now)) rhythm.patience *= 2;
    return rhythm;
  }

 private:
  static constexpr Duration kPeriod = std::chrono::seconds(3);

  Time needless_until_ = kLongAgo;
  Time needless_at_ = kLongAgo;
  Time spent_until_ = kLongAgo;
};

}  // namespace tariff
