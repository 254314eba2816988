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
      if (!std::exchange(spent_, false) && calm) debt_ /= 2;
    }
    ++requests_;
    debt_ = std::max(debt_ - kShare, 0.F);
  }
  bool Affords(Need need) const {
    return debt_ + 1 <= std::max({kLeastBurst, requests_, before_}) * static_cast<float>(need) / 4;
  }
  void Spend() {
    debt_ += 1;
    spent_ = true;
  }

 private:
  static constexpr float kShare = 0.03F;
  static constexpr float kLeastBurst = 200;

  float debt_ = 0;
  // Requests in the period that is under way, and in the one before.
  Time counted_until_ = kLongAgo;
  float requests_ = 0;
  float before_ = 0;
  // Whether that period has had a resend.
  bool spent_ = false;
};

}  // namespace tariff
