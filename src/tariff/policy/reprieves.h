#pragma once

#include <cstdint>
#include <map>

#include "tariff/economy/units.h"
#include "tariff/wire/state.pb.h"

namespace tariff {

// A cut is due within two seconds. Optional work gives way at once, and baselines within this time.
inline constexpr Duration kReprieve = FromMillis(1700);

// Times each cut's reprieve by one node's clock, so that a later change neither ends nor extends it.
class Reprieves {
 public:
  // The plan's cuts that are new to it count as made at `made_at`.
  void Note(const wire::Plan& plan, Time made_at);
  // The version of the last cut whose time has run out, or 0.
  uint64_t LastDue(Time now) const;
  // When the next one's does, or kNever.
  Time NextDue(Time now) const;

 private:
  // By the cut's version.
  std::map<uint64_t, Time> due_at_;
};

}  // namespace tariff
