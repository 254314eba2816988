#pragma once

#include "tariff/economy/units.h"
#include "tariff/wire/state.pb.h"

// How one version follows from another.
namespace tariff {

// Version 1, in which requests are served at home.
wire::State FirstState(const wire::Policy& policy);

// The version after `before`, with another valid policy. A budget that stays divided keeps its floors. One
// that it divides anew has none yet.
wire::State WithPolicy(const wire::State& before, const wire::Policy& policy);

// A backup as `version`, which is above any that was lost. It names no planner.
wire::State RestoredState(const wire::State& backup, Version version);

// Whether it is such a version. Its floors are the backup's, which say nothing of what matchers hold now. So
// no node takes it, until a coordinator has made it an ordinary change by the call below.
bool IsBareRestore(const wire::State& state);
// The id under which that enters the lineage.
uint64_t IdOfRestore(const wire::State& bare);

// The version after that: the fleet's `present` one, changed to the restored policy.
wire::State TakeUpRestore(const wire::State& restored, wire::State present);

// Gives `after` a cap for each budget that its policy divides: that of `before`, or else a new one.
void CarryCaps(const wire::State& before, wire::State& after);

}  // namespace tariff
