#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>

#include "tariff/wire/state.pb.h"

namespace tariff {

// How many of operators' changes the history keeps.
inline constexpr int kHistoryLength = 256;

// How many entries up to `newest` hold those. The planner's own lie among them.
inline int HistoryLength(const wire::Change& newest) {
  // One change can add 256 caps, each with a start and an end.
  constexpr uint64_t kMostByPlanner = uint64_t{8} * kHistoryLength;
  const uint64_t by_planner =
      std::accumulate(newest.planner_entries().begin(), newest.planner_entries().end(), uint64_t{0});
  return kHistoryLength + static_cast<int>(std::min(by_planner, kMostByPlanner));
}

}  // namespace tariff
