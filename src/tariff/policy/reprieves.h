#pragma once

#include <cstdint>
#include <map>

#include "tariff/economy/units.h"
#include "tariff/wire/state.pb.h"

namespace tariff {

// A cut is due two seconds after its acknowledgement. Optional work gives way at once, and baselines within
// this time. No batch is given time past it, and the rest is for clocks' drift and an item's overrun.
inline constexpr Duration kReprieve = FromMillis(1992);

// Times each cut's reprieve from the latest moment at which the cut is known to have been unacknowledged. So
// a reprieve never outlasts the cut's two seconds, and a cut of unknown age has none.
class Reprieves {
 public:
  // Version `cut` was not acknowledged before `at`. Returns whether that lengthens its reprieve.
  bool Note(Time now, uint64_t cut, Time at);
  // The version of the plan's last cut whose time has run out, or 0.
  uint64_t LastDue(Time now, const wire::Plan& plan) const;
  // When the next cut's time runs out, or kNever.
  Time NextDue(Time now) const;
  // The best that is known, by the cut's version. Some may have run out.
  const std::map<uint64_t, Time>& known() const { return not_before_; }

 private:
  std::map<uint64_t, Time> not_before_;
};

}  // namespace tariff
