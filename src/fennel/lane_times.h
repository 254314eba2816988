#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <vector>

#include "tariff/economy/units.h"

namespace fennel {

// A time for each lane, at first kNever, in a tournament tree that gives the earliest.
class LaneTimes {
 public:
  using Time = tariff::Time;

  explicit LaneTimes(int lanes)
      : leaves_(std::bit_ceil(static_cast<size_t>(lanes))), nodes_(2 * leaves_, tariff::kNever) {}

  Time operator[](int lane) const { return nodes_[leaves_ + lane]; }
  void Set(int lane, Time at) {
    Time* const nodes = nodes_.data();
    size_t node = leaves_ + lane;
    for (; node > 1; node /= 2) {
      nodes[node] = at;
      at = Time(tariff::Duration(std::min(tariff::Stamp(at), tariff::Stamp(nodes[node ^ 1]))));
    }
    nodes[1] = at;
  }
  Time earliest() const { return nodes_[1]; }
  // Of those that tie, the first.
  int EarliestLane() const {
    size_t node = 1;
    while (node < leaves_) node = 2 * node + (nodes_[2 * node] == earliest() ? 0 : 1);
    return static_cast<int>(node - leaves_);
  }

 private:
  size_t leaves_;
  // Node n is the earlier of 2n and 2n + 1.
  std::vector<Time> nodes_;
};

}  // namespace fennel
