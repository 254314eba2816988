#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tariff/wire/admin.pb.h"

// What an operator has cut rises only when they ask for that.
namespace tariff {

// Replaces a budget, in both of its units. False if there is no such region.
bool SetBudget(const wire::ChangeRequest::Budget& budget, wire::Policy& policy);

// A share grows with the hosts that it is a share of, and is no cap once the host budget falls to it. So
// wherever `old` held hosts below the host budget, and `policy` states no raise, this holds `policy` to as
// many lanes. Returns a phrase for each budget in lanes that it adds. Both policies are valid.
std::vector<std::string> KeepCuts(const wire::Policy& old, wire::Policy& policy);

// A budget that `policy` states above that of `old`, as in "raise fleet_budget from 0.5 to 1".
std::optional<std::string> FindRaise(const wire::Policy& old, const wire::Policy& policy);

}  // namespace tariff
