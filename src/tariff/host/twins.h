#pragma once

#include <algorithm>
#include <array>

#include "tariff/economy/units.h"

namespace tariff {

// The requests that a host has lately taken. A second copy that comes through the cell's other matcher is
// better off on another host, where it does not share the first one's fate.
class Twins {
 public:
  // `copy`: the request has been sent more than once.
  void Add(uint64_t request_id, bool copy, Time due) {
    taken_[count_++ % taken_.size()] = {request_id, copy, due};
  }

  // Either may come first. Callers' ids need not be unique, so this is only a hint.
  bool Has(Time now, uint64_t request_id, bool copy) const {
    return request_id != 0 && std::ranges::any_of(taken_, [&](const Taken& other) {
             return other.request_id == request_id && (copy || other.copy) && now < other.due;
           });
  }

 private:
  struct Taken {
    uint64_t request_id = 0;
    bool copy = false;
    Time due;
  };

  std::array<Taken, 32> taken_{};
  size_t count_ = 0;
};

}  // namespace tariff
