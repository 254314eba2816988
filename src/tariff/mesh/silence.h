#pragma once

#include <algorithm>

#include "tariff/economy/units.h"
#include "tariff/policy/reach.h"

namespace tariff {

// One rule at every hop notices a failure well inside a deadline: a node that owes a first answer speaks
// at least once a pulse, and a node that is owed one times out after hearing nothing for its patience.
struct Rhythm {
  Duration pulse;
  Duration patience;
  // See Role::BatchPeriod.
  Duration batch;

  static constexpr Rhythm For(Duration deadline) {
    const Duration patience = PatienceFor(deadline);
    return {patience / 3, patience, std::min<Duration>(deadline / 45, FromMillis(4))};
  }
};

// How often idle links between routers, and from clients, carry a beat, unless their ends agree on fewer.
inline constexpr Duration kBeatPeriod = FromMillis(250);
// A link that has been silent this long is closed.
inline constexpr Duration kDeadAfter = FromMillis(1200);
constexpr Duration DeadAfter(Duration beat_period) { return kDeadAfter + beat_period - kBeatPeriod; }

// The owing end of one link.
class Pulser {
 public:
  // `arrived` is when the request reached this machine, since its sender has been waiting from then.
  void Owe(Time arrived) {
    if (owed_++ == 0) quiet_since_ = arrived;
  }
  void Paid() { --owed_; }
  void Spoke(Time now) { quiet_since_ = now; }
  bool owes() const { return owed_ > 0; }
  Time PulseAt(const Rhythm& rhythm) const { return owed_ > 0 ? quiet_since_ + rhythm.pulse : kNever; }

 private:
  int owed_ = 0;
  Time quiet_since_;
};

}  // namespace tariff
