#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "tariff/economy/units.h"

namespace tariff {

// How long a host that has failed or been late gets no work. That doubles with each failure in a row, up to a
// second.
class Ejection {
 public:
  // Whether another may be ejected, while this many of all are not.
  static bool LeavesHalf(int64_t healthy, int64_t all) { return 2 * healthy > all + 1; }

  // `answers` counts all that the host has given.
  void Begin(Time now, uint64_t answers, Duration patience) {
    const uint64_t answered = answers - std::exchange(answers_, answers);
    if (now > until + kWindow || answered >= kAnswersThatClear) failures_ = 0;
    until = now + std::min(patience * (1 << failures_), kWindow);
    failures_ = std::min(failures_ + 1, kMostDoublings);
  }

  Time until = kLongAgo;

 private:
  static constexpr int kMostDoublings = 6;
  // Failures with this many answers between them are not in a row.
  static constexpr uint64_t kAnswersThatClear = 100;

  uint64_t answers_ = 0;
  int failures_ = 0;
};

}  // namespace tariff
