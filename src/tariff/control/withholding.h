#pragma once

#include "tariff/control/census.h"

namespace tariff {

// Where cells that are out of reach may take the fleet or a region past its budget, has the others leave as
// much of their allowances unspent by optional work. They keep the allowances, so baselines lose nothing,
// even if they take over those cells' users when no planner is left.
class Withholding {
 public:
  // `state` is yet to be stored. Returns whether that is worth a version.
  bool Update(Time now, const Census& census, wire::State& state);

 private:
  struct Region {
    // The further share that reported spend has shown to be needed, and the share that was last set.
    double correction = 0;
    double share = 0;
  };
  std::vector<Region> regions_;
  Time changed_at_ = kLongAgo;
};

}  // namespace tariff
