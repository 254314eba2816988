#pragma once

#include <map>
#include <string>

#include "tariff/policy/budgets.h"
#include "tariff/wire/link.pb.h"

// When power caps begin and end.
namespace tariff {

// A cap begins a few seconds early, so that it binds at its start.
bool Begins(const wire::FleetTime& time, const wire::Policy::PowerCap& cap);
bool Ends(const wire::FleetTime& time, const wire::Policy::PowerCap& cap);
bool HasWaitingCap(const wire::Policy& policy);
// Begins those whose start has come and removes those whose end has, so that an old copy of a policy neither
// lifts a cap for a moment nor brings one back.
void AdvancePowerCaps(const wire::FleetTime& time, wire::Policy& policy);

// The weighted lanes of the hosts that the census counts. A region that was never heard has those that it
// expects.
LaneTotals CountedLanes(const wire::State& state);

// A cap begins with a new version, which needs a planner, a store that takes writes, and a way to each
// region. If `policy` still has one waiting just before its start, beats hold the fleet to it instead: every
// host that it covers may spend the same share of its `lanes`. Returns that share for each region that needs
// one. The hosts that are heard give up depth, but no baselines, for what `absence` says that others may
// take.
std::map<std::string, float> CeilingsForOverdueCaps(const wire::FleetTime& time, const wire::Policy& policy,
                                                    const LaneTotals& lanes, const wire::Absence& absence);

}  // namespace tariff
