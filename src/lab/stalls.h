#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "tariff/economy/random.h"
#include "tariff/economy/units.h"

namespace tariff::lab {

// How a machine keeps its processes off the processor.
struct StallPattern {
  Duration shortest = std::chrono::milliseconds(5);
  Duration longest = std::chrono::milliseconds(30);
  double share = 0.05;  // of the time, in all; above 0 and below 1
};

// The stalls that a seed gives between two times: uniform in length, with exponential gaps. Processes that
// have the same seed stand still together.
class Stalls {
 public:
  static constexpr Duration kNone = Duration::max();

  Stalls(const StallPattern& pattern, uint64_t seed, Duration start, Duration end)
      : pattern_(pattern), random_(seed), end_(end), until_(start) {
    Next();
  }

  // The stall that is under way or comes next. Both are kNone after the last.
  Duration from() const { return from_; }
  Duration until() const { return until_; }

  void Next() {
    const double shortest = Seconds(pattern_.shortest);
    const double longest = Seconds(pattern_.longest);
    const double mean_gap = (shortest + longest) / 2 * (1 - pattern_.share) / pattern_.share;
    from_ = until_ + FromSeconds(-mean_gap * std::log(1 - random_.Uniform()));
    until_ = std::min(end_, from_ + FromSeconds(std::lerp(shortest, longest, random_.Uniform())));
    if (from_ >= end_) from_ = until_ = kNone;
  }

 private:
  StallPattern pattern_;
  Random random_;
  Duration end_;
  Duration from_{};
  Duration until_;
};

}  // namespace tariff::lab
