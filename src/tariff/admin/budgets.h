#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tariff/wire/admin.pb.h"

// What an operator has cut rises only when they ask for that.
namespace tariff {

// A policy's *unit* is the kilowatt if its classes state watts, and otherwise the lane.
double InUnit(const wire::Policy& policy, double weighted_lanes);
const char* UnitOf(const wire::Policy& policy);
// `old`, with the watts of `policy` if only one of the two states any, so that their shares compare.
wire::Policy InUnitOf(const wire::Policy& policy, wire::Policy old);

// Replaces a budget, in all of its units. False if there is no such region.
bool SetBudget(const wire::ChangeRequest::Budget& budget, wire::Policy& policy);

// A share grows with the hosts that it is a share of, and is no cap once the host budget falls to it. So
// wherever `old` held hosts below the host budget, and `policy` states no raise, this holds `policy` to as
// many lanes or kilowatts. Returns a phrase for each such amount that it adds. Both policies are valid.
std::vector<std::string> KeepCuts(const wire::Policy& old, wire::Policy& policy);

// A budget that `policy` states above that of `old`, as in "raise fleet_budget from 0.5 to 1".
std::optional<std::string> FindRaise(const wire::Policy& old, const wire::Policy& policy);

// A cap holds in the watts or lanes that it was set in. This finds one that the watts of `policy`, or its
// lack of them, lift for some class, as in "let the class gpu run more lanes under the cap grid".
std::optional<std::string> FindLiftByWatts(const wire::Policy& old, const wire::Policy& policy);

}  // namespace tariff
