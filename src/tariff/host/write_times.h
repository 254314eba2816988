// When a job's answers are sent. A busy host writes on a grid, so that answers share their writes.
#pragma once

#include <algorithm>

#include "tariff/mesh/silence.h"

namespace tariff {

// A busy host writes this often. Replies carry the load that a matcher places work by, so a longer period
// costs share, and saves little more.
constexpr Duration WritePeriod(Duration deadline, float brevity = 1) {
  return std::chrono::duration_cast<Duration>(std::min(Rhythm::For(deadline).pulse, FromMillis(4)) *
                                              double{brevity});
}

// What is fixed when a job arrives.
struct WriteTimes {
  WriteTimes() = default;
  // A `busy` host has several requests in each period of writes. `deadline` is the product's.
  // `brevity` is as in Network.
  WriteTimes(Time arrived, Time baseline_due, Duration deadline, bool busy, float brevity)
      : pulse(Rhythm::For(deadline).pulse),
        period(busy ? WritePeriod(deadline, brevity) : Duration::zero()),
        young(baseline_due - arrived >= deadline * 3 / 5),
        baseline_by(young ? arrived + pulse : arrived) {}

  Duration pulse{};
  // 0 unless the host is busy.
  Duration period{};
  // With less time it came from afar or is a retry, and someone may be about to give up on it.
  bool young = false;
  // Until then its baseline need not be sent: its final answer may be ready by then, or another answer whose
  // write it can share.
  Time baseline_by;
};

}  // namespace tariff
