#pragma once

#include "tariff/policy/allowances.h"

// The budgets that holds were granted under.
namespace tariff {

// Gives `after` the records of `before` that still have holds, and one of its own if it needs that.
void NoteFormerBudgets(const wire::State& before, wire::State& after);

// The budgets from before a removal follow later changes of their shares.
void RescaleLeaversBudgets(const wire::Policy& before, wire::State& after);
// The highest that the hold's cell may still have, or the policy's, which are `budgets`.
LaneTotals LoosestFor(const wire::Plan::Hold& hold, const wire::Policy& policy, const wire::Plan& plan,
                      const LaneTotals& budgets);

double HostBudgetOf(const wire::Plan::Hold& hold, const wire::Policy& policy, const wire::Plan& plan);

// Marks the cuts that any of `stuck` dates from, so that the other cells' allowances can move within the new
// budget. Returns whether there was one.
bool MarkMissedCuts(const wire::Plan& stuck, wire::Plan& plan);
// The version of the last such cut while a hold up to it remains, or 0.
uint64_t LastMissedCut(const wire::Plan& plan);
// The higher of the former budgets and the policy's, which are `budgets`.
LaneTotals Looser(const wire::Policy& policy, const wire::Plan::FormerBudgets& former, LaneTotals budgets);
// The highest budgets since a restore that is still open.
LaneTotals LoosestSinceTheRestore(const wire::Policy& policy, const wire::Plan& plan);

}  // namespace tariff
