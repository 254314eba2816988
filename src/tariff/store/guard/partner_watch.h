#pragma once

#include <algorithm>
#include <cstdlib>

#include "tariff/economy/units.h"
#include "tariff/wire/guard.pb.h"

namespace tariff::store {

// A recovery shows itself for longer than one that holds all may look away, so that one cannot miss it.
inline constexpr Duration kLongestUnwatched = std::chrono::seconds(5);
inline constexpr Duration kRecoveryShown = kLongestUnwatched + std::chrono::seconds(2);

// Tells one of a pair whether its partner could have taken part in a recovery unseen. Only answers count,
// since a firewall can refuse a connection as a stopped member's machine does.
class PartnerWatch {
 public:
  // `partner` is its latest report, which came at `answered`, or null. A gap counts by either member's clock,
  // since that of a suspended machine stands still.
  bool Lapsed(Time now, const wire::GuardReport* partner, Time answered) {
    bool lapsed = answered_ < now - kLongestUnwatched;
    if (partner == nullptr) return lapsed;
    lapsed = lapsed || std::chrono::milliseconds(std::abs(partner->unix_ms() - unix_ms_)) > kLongestUnwatched;
    answered_ = std::max(answered_, answered);
    unix_ms_ = partner->unix_ms();
    return lapsed;
  }

 private:
  Time answered_ = kLongAgo;
  int64_t unix_ms_ = 0;
};

}  // namespace tariff::store
