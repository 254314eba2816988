#pragma once

#include <algorithm>

#include "tariff/mesh/silence.h"

namespace tariff {

// A region is sluggish while most of its cells lag, as when its machines run short of processor time. Work
// that is moved then waits as long again, and takes still more of that time. So it is left where it is.

// Whether a cell lags whichever of its matchers feeds it.
class CellLag {
 public:
  bool Follow(Time now, bool owner_lags, bool standby_lags) {
    // A standby looks prompt again as soon as it is left idle.
    if (owner_lags && (standby_lags || now < until_)) until_ = now + kMemory;
    return now < until_;
  }

 private:
  static constexpr Duration kMemory = std::chrono::seconds(2);

  Time until_ = kLongAgo;
};

// A region's only cell may lag for reasons of its own, unless one elsewhere does too.
constexpr bool IsSluggish(int lagging, int cells, int lagging_anywhere) {
  return 2 * lagging > cells && lagging_anywhere > 1;
}

// Two and a half patiences for a matcher of a sluggish region, as far as two are left for another way.
constexpr Rhythm ForSluggish(Rhythm rhythm, Duration deadline, Duration round_trip) {
  rhythm.patience =
      std::clamp(deadline - round_trip - 2 * rhythm.patience, rhythm.patience, rhythm.patience * 5 / 2);
  return rhythm;
}

}  // namespace tariff
