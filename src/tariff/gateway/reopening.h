#pragma once

#include <algorithm>

#include "tariff/economy/units.h"

namespace tariff {

// Keeps a region that has been away shut until most of its cells are back, or the first has waited a second.
// That cell would otherwise get the whole region's traffic.
class Reopening {
 public:
  static constexpr Duration kWait = std::chrono::seconds(1);

  // `present` is the share of the region that serves now.
  bool Open(Time now, float present) {
    if (present == 0) {
      first_back_at_ = kNever;
      return false;
    }
    first_back_at_ = std::min(first_back_at_, now);
    const bool open = now < open_at_ + kWait || present >= kEnough || now >= first_back_at_ + kWait;
    if (open) open_at_ = now;
    return open;
  }

 private:
  static constexpr float kEnough = 0.65F;

  Time first_back_at_ = kNever;
  Time open_at_ = kLongAgo;
};

}  // namespace tariff
