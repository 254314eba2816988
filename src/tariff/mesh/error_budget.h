#pragma once

#include <algorithm>
#include <utility>

#include "tariff/economy/units.h"

namespace tariff {

// Bounds one node's resends after a ranker's error, so that a service which fails or sheds as a whole gets
// hardly more calls than there are requests.
//
// A resend is paid from a share of the node's requests. If it is served, the peer that erred gets a little
// more than that as credit, from which its next errors are paid first. So a peer whose requests are served
// elsewhere four times in five never runs out. Half of the burst is for peers that err again and again, so
// that bad requests, which come among good ones, cannot take what a failed peer needs.
class ErrorBudget {
 public:
  struct Terms {
    float share = 0;
    // The burst is this, or the requests of a deadline if those are more.
    float least_burst = 0;
  };
  // A request passes a client, a gateway and a matcher, whose shares add up to 3%. Clients and gateways are
  // many, and come after a matcher that has tried already.
  static constexpr Terms kOfMatcher{.share = 0.02F, .least_burst = 100};
  static constexpr Terms kOfOthers{.share = 0.005F, .least_burst = 8};

  // Each peer has its own.
  struct Account {
    // In resends.
    float credit = 0;
    // Errors since its last answer.
    uint32_t errors = 0;
  };

  explicit ErrorBudget(Terms terms) : terms_(terms) {}

  void OnRequest(Time now, Duration deadline) {
    if (now >= counted_until_) {
      counted_until_ = now + deadline;
      before_ = std::exchange(requests_, 0);
    }
    ++requests_;
    debt_ = std::max(debt_ - terms_.share, 0.F);
  }
  bool Affords(const Account& peer) const {
    const float burst = std::max({terms_.least_burst, requests_, before_});
    return peer.credit >= 1 || debt_ + 1 <= (peer.errors >= kRun ? burst : burst / 2);
  }
  void Spend(Account& peer) {
    if (peer.credit >= 1) {
      peer.credit -= 1;
    } else {
      debt_ += 1;
    }
  }
  // Another peer has served a request that was resent after this one's error.
  void OnServed(Account& peer) {
    if (peer.credit < kMostCredit) {
      peer.credit += kEarned;
    } else {
      debt_ = std::max(debt_ - 1, 0.F);
    }
  }

 private:
  static constexpr float kEarned = 1.25F;
  static constexpr float kMostCredit = 50;
  static constexpr uint32_t kRun = 3;

  Terms terms_;
  float debt_ = 0;
  // Requests in the deadline that is under way, and in the one before.
  Time counted_until_ = kLongAgo;
  float requests_ = 0;
  float before_ = 0;
};

}  // namespace tariff
