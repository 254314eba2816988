#pragma once

#include <set>
#include <string>

#include "tariff/policy/allowances.h"

// What cells may be spending under versions that the store has lost. model/restore.pml has the argument.
namespace tariff {

inline bool IsOfTheRestore(const wire::Plan::Hold& hold, const wire::Plan& plan) {
  return hold.until() == plan.restored_version();
}
// Whether some cell has yet to confirm the last restore.
bool IsRestoreOpen(const wire::Plan& plan);
// Those cells, and the ones that may still have hosts which it gave to others.
std::set<std::string> AwaitedByTheRestore(const wire::State& state);
// Whether the plan's allowances rest on a guess at what some cell had before it.
bool IsGuessed(const wire::Plan& plan);

// Whether a budget could be less than the hosts can spend, if there were more than the policy lists.
bool MayBindRegion(const wire::Policy& policy, const LaneTotals& shares, int region);
bool MayBindFleet(const wire::Policy& policy, const LaneTotals& shares);

// A cell that `known` shows to be behind a cut has what it had before the cut, which others may have been
// granted since. So its account in `state` takes back no more than `known` gives it. That limit is the
// account's `most`.
void LimitReturns(const wire::State& known, wire::State& state);
double MostReturned(const wire::Plan::Restore::Account& of_cell);

// The lanes of the cells that have not confirmed the restore.
struct Unreturned {
  // By the newest figures that any matcher had.
  LaneTotals spent;
  // Also by versions that no matcher has told of.
  LaneTotals possible;
  // What may not be granted. A version that only those cells had may have given them more, but the rest of
  // the budget stays usable even after a cut.
  LaneTotals reserved;
};
Unreturned UnreturnedLanes(const wire::Policy& policy, const wire::Plan& plan);
// With what is reserved of other `budgets` than the policy's.
Unreturned UnreturnedLanes(const wire::Policy& policy, const wire::Plan& plan, const LaneTotals& budgets);
// By region: how much more of a budget that binds is reserved than spent. Regions share the fleet's.
std::vector<double> ReservedBeyondSpent(const wire::Policy& policy, const wire::Plan& plan);

}  // namespace tariff
