#pragma once

#include <algorithm>

#include "tariff/mesh/role.h"

namespace tariff {

// Which matcher sends a host most of its work, by Boyer and Moore's majority vote over the latest requests.
// Only that one's price is a fair one. A standby that gets a few retries sees next to no demand for all of
// the hosts, and asks next to nothing.
class MainFeeder {
 public:
  // Counts a request, and returns whether its sender is the main one.
  bool Sent(LinkId matcher) {
    lead_ = std::min(lead_ + (matcher == main_ ? 1 : -1), kMostLead);
    if (lead_ < 0) {
      main_ = matcher;
      lead_ = 0;
    }
    return matcher == main_;
  }

 private:
  // Another is the main one after this many requests in a row, and one more.
  static constexpr int kMostLead = 8;

  LinkId main_{};
  int lead_ = 0;
};

}  // namespace tariff
