#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "tariff/wire/policy.pb.h"

namespace tariff {

// Lanes kept busy. Budgets and caps are in weighted lanes (lane_weights.h).
struct LaneTotals {
  std::vector<double> regions;
  double fleet = 0;
};

// How many hosts of a class the policy expects in a region.
uint32_t ExpectedHosts(const wire::Policy& policy, int region, int hardware);
// The lanes of all those hosts, plain and weighted.
LaneTotals AllLanes(const wire::Policy& policy);
LaneTotals AllWeightedLanes(const wire::Policy& policy);
// What a budget or a power cap states as an amount, in lanes or in kilowatts. The last scope is the fleet.
std::optional<double> StatedLanes(const wire::Policy& policy, int scope);
std::optional<double> StatedLanes(const wire::Policy& policy, const wire::Policy::PowerCap& cap);
// The tighter of each budget's share and its lanes, and of its power caps: in lanes for these hosts or the
// expected ones, and as a share.
LaneTotals BudgetsFor(const wire::Policy& policy, LaneTotals lanes);
LaneTotals Budgets(const wire::Policy& policy);
LaneTotals BudgetShares(const wire::Policy& policy);
// Whether the region's budget or the fleet's is less than its hosts could spend.
inline bool IsDivided(const wire::Policy& policy, const LaneTotals& shares, int region) {
  return std::min(shares.regions[region], shares.fleet) < policy.host_budget();
}

// By region, and last for the fleet: the lanes of each budget that is a cap. One is if it states an amount,
// is a share below the host budget, or is a power cap's share below 1. Hosts keep any other by themselves,
// however many start.
std::vector<std::optional<double>> CapLanes(const wire::Policy& policy);

}  // namespace tariff
