#pragma once

#include <cstdint>
#include <vector>

#include "tariff/economy/units.h"

namespace tariff {

// Has about one of a user's requests counted in each period, or the busiest few users would decide every
// comparison. The chance comes from the period before, so the requests of one page view all have the same.
class UserSampler {
 public:
  // Notes a request, and returns the chance with which to count it.
  double Add(uint64_t user);
  // About once a second.
  void Tick(Time now);

 private:
  struct Slot {
    uint64_t user = 0;
    // Its requests in this period, and in the one before.
    uint32_t now = 0;
    uint32_t before = 0;
  };

  // A user's hash gives its place. Empty until the first request.
  std::vector<Slot> slots_;
  Time began_ = kLongAgo;
};

}  // namespace tariff
