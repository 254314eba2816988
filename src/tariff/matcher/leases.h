#pragma once

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "tariff/economy/units.h"

namespace tariff {

// A time that another node measures, as it may seem here.
constexpr Duration WithDrift(Duration length) { return length * 51 / 50; }

// What one matcher has let one host count on, in lanes.
class HostLeases {
 public:
  // Of the leases that it gives from now on.
  double share() const { return share_; }
  void SetShare(Time now, double share) {
    std::erase_if(former_, [&](const auto& lease) { return lease.second <= now; });
    if (ends_at_ > now) former_.emplace_back(share_, ends_at_);
    share_ = share;
    ends_at_ = kLongAgo;
  }
  void Add(Time now, Duration length) {
    ends_at_ = std::max(ends_at_, now + WithDrift(length));
    last_ends_at_ = std::max(last_ends_at_, ends_at_);
  }

  // The most that the host may count on from `now`, until the share rises.
  double Held(Time now) const {
    double held = share_;
    for (const auto& [share, ends_at] : former_) held = std::max(held, ends_at > now ? share : 0);
    return held;
  }
  // All that it ran under these leases is paid for by then.
  Time paid_at() const { return last_ends_at_; }

 private:
  double share_ = 0;
  Time ends_at_ = kLongAgo;
  Time last_ends_at_ = kLongAgo;
  std::vector<std::pair<double, Time>> former_;
};

// The newest version before which all of a matcher's leases have ended.
class VersionTrail {
 public:
  // The leases under older versions end by `from`.
  void Add(Time from, Version version) { coming_.emplace_back(from, version); }

  Version At(Time now) {
    for (; !coming_.empty() && coming_.front().first <= now; coming_.pop_front())
      cleared_ = coming_.front().second;
    return cleared_;
  }

 private:
  std::deque<std::pair<Time, Version>> coming_;
  Version cleared_{};
};

}  // namespace tariff
