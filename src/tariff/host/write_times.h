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
  WriteTimes(Time arrived, Time baseline_due, Duration deadline, bool busy, bool dense, float brevity)
      : pulse(Rhythm::For(deadline).pulse),
        period(busy ? WritePeriod(deadline, brevity) : Duration::zero()),
        young(baseline_due - arrived >= deadline * 3 / 5),
        awaits_final(dense && young && (baseline_due - arrived) / 8 > pulse),
        baseline_by(young ? arrived + pulse : arrived) {
    if (awaits_final) baseline_by = arrived + std::min((baseline_due - arrived) / 8, 2 * pulse);
  }

  Duration pulse{};
  // 0 unless the host is busy.
  Duration period{};
  // With less time it came from afar or is a retry, and someone may be about to give up on it.
  bool young = false;
  // Its baseline joins no earlier write. A dense host's routers would feel each further reply. With little
  // time, the matcher would hedge first.
  bool awaits_final = false;
  // Until then its baseline need not be sent: its final answer may be ready by then, or another answer whose
  // write it can share.
  Time baseline_by;
};

}  // namespace tariff
