#pragma once

#include <algorithm>
#include <utility>

#include "tariff/economy/units.h"

namespace tariff {

// Bounds one node's retries and hedges, so that they cannot feed an overload. In the long run they are a
// small share of its requests. A burst may resend all that is in flight, as the loss of a region needs.
class RetryBudget {
 public:
  // How many quarters of a burst a resend may draw on, so that guesses leave enough for real failures.
  // A peer that is down runs nothing twice, and has a burst of its own that stalls cannot use up.
  enum class Need { kGuess = 2, kPeerIsSilent = 3, kLastChance = 4, kPeerIsDown = 8 };

  // It is `calm` while messages hardly wait.
  void OnRequest(Time now, Duration deadline, bool calm) {
    if (now >= counted_until_) {
      counted_until_ = now + deadline * 3 / 2;
      before_ = std::exchange(requests_, 0);
      // There is no overload to feed, and the next fault may come soon.
      if (!std::exchange(wanted_, false) && calm) debt_ /= 2;
    }
    ++requests_;
    debt_ = std::max(debt_ - kShare, 0.F);
    whole_debt_ = std::max(whole_debt_ - kShare, 0.F);
  }
  bool Affords(Need need) { return Covers(debt_, need); }
  // For a request that only waits in a queue. More such copies would feed a nearly full fleet's queues.
  bool AffordsForQueue() { return Covers(whole_debt_, Need::kPeerIsSilent); }
  void Spend() {
    debt_ += 1;
    whole_debt_ += 1;
  }

 private:
  static constexpr float kShare = 0.03F;
  static constexpr float kLeastBurst = 200;

  bool Covers(float debt, Need need) {
    wanted_ = true;
    return debt + 1 <= std::max({kLeastBurst, requests_, before_}) * static_cast<float>(need) / 4;
  }

  float debt_ = 0;
  // The same, but calm does not lower it.
  float whole_debt_ = 0;
  // Requests in the period that is under way, and in the one before.
  Time counted_until_ = kLongAgo;
  float requests_ = 0;
  float before_ = 0;
  // Whether a resend was wanted in that period. One that was denied counts, or an empty budget would refill.
  bool wanted_ = false;
};

}  // namespace tariff
