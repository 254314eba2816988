#pragma once

#include <memory>

#include "tariff/matcher/hosts_budget.h"
#include "tariff/matcher/pool_needs.h"
#include "tariff/matcher/roster.h"

namespace tariff {

// Holds a share of each cap from the planner, and subleases it to a crew of the matcher's hosts
// (budget/README.md). `started` is when the process did, and began its first read. `seed` differs between
// processes. The references outlive it.
std::unique_ptr<HostsBudget> MakeLeasedBudget(Time started, MatcherRole& matcher, Roster& roster,
                                              PoolNeeds& needs, uint64_t seed);

}  // namespace tariff
