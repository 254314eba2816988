#pragma once

#include <algorithm>
#include <vector>

#include "tariff/economy/units.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/succession.h"
#include "tariff/wire/state.pb.h"

// Every state is made by these functions, which keep one rule: an allowance rises only while the most that
// each cell may spend, under any version that may still be in force for it, sums to within its region's
// budget and the fleet's. Whatever lowers an allowance leaves a hold in the plan, and the hold counts until
// the planner sees it confirmed and removes it. Only an operator's cut can leave that sum above a budget, and
// then only until the cut is in force.
namespace tariff {

// Enough for a host to stay of use, and to be measured. Only a very small budget, or one too small for the
// baselines, gives less.
inline constexpr double kLeastAllowance = 0.1;

// Baselines are whole, so a lane needs room for this many a second to waste little of its allowance.
inline constexpr double kUsefulBaselines = 20;
// Baselines that take less of a cut budget than this fit it.
inline constexpr double kFittingLoad = 0.9;
// Where baselines take this share of a budget, there is little to spare for moving it or for reserves.
inline constexpr double kBusyLoad = 0.7;

// The budgets, if their shares also counted the hosts that have left the policy but still have holds.
LaneTotals BudgetsWithLeavers(const wire::Policy& policy, const wire::Plan& plan);
// The sum of the plan's allowances.
LaneTotals Granted(const wire::Policy& policy, const wire::Plan& plan);
// The same, with each host at the highest of its allowance and its holds. A cell lends the shares of absent
// hosts, so one that has changed cell under a divided budget counts in both.
LaneTotals Ceilings(const wire::Policy& policy, const wire::Plan& plan);
// What of the ceilings counts against the policy's budgets. To remove hosts cuts a budget that is a share,
// and until that arrives, the part that left with them covers their holds. So does the former budget
// for those of a cut that the planner has found to be missed.
LaneTotals Committed(const wire::Policy& policy, const wire::Plan& plan);

// Version 1: a region's hosts share its budget evenly, and requests are served at home.
wire::State FirstStateOfCells(const wire::Policy& policy);

// The version after `before`, with another valid policy. Allowances are cut to fit it, and none
// rises, so new hosts wait for the planner. Under a divided budget, so do those that change cell.
wire::State WithPolicyOfCells(const wire::State& before, const wire::Policy& policy);

// Passes on the budgets that `after` raises, in proportion to the allowances and as far as the rule lets it,
// so that an overload need not wait for the planner. `after` is WithPolicy(before), and yet to be stored.
void PassOnRaises(const wire::State& before, wire::State& after);

// Moves the allowances of `state`, which is yet to be stored, towards those of `wanted`: down at once, and
// up as far as the rule lets them. Returning hosts come before raises.
void Grant(const std::vector<wire::Plan::Cell>& wanted, wire::State& state);

// A backup as `version`, which is above any that was lost. Those may have divided the budgets in any way, so
// where a budget may bind, allowances start from 0 and rise as cells return what they had.
wire::State RestoredStateOfCells(const wire::State& backup, Version version);

}  // namespace tariff
