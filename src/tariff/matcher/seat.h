#pragma once

#include <memory>

#include "tariff/matcher/hosts_budget.h"
#include "tariff/matcher/orders.h"

namespace tariff {

// For one of the two matchers of a cell that the policy lists. The references outlive it.
std::unique_ptr<HostsBudget> MakeSeat(Time now, MatcherRole& matcher, const MatcherConfig& config,
                                      Roster& roster, Orders& orders);

}  // namespace tariff
