#pragma once

#include "tariff/policy/allowances.h"

// A removal cuts a budget that is a share, and hosts that have not confirmed it keep the part that was cut.
namespace tariff {

struct BudgetsBeforeRemoval {
  double fleet = 0;
  // Meaningless if the policy no longer has the hold's region.
  double region = 0;
};

// Of a hold whose hosts have left, as later changes have cut them. The policy's are `budgets`.
BudgetsBeforeRemoval BeforeTheRemovalOf(const wire::Plan::Hold& hold, const wire::Policy& policy,
                                        const wire::Plan& plan, const LaneTotals& budgets);

// A limit in lanes that comes with new hosts, and leaves a budget where it was, is no cut.
void NoteLimitsThatKeep(const wire::Policy& before, wire::State& after);

// Before a restore takes such a hold out of the reach of the plan's former budgets.
void KeepLoosest(const wire::Policy& policy, const wire::Plan& plan, const LaneTotals& budgets,
                 wire::Plan::Hold& hold);

}  // namespace tariff
