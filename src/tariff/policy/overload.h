#pragma once

#include <span>
#include <vector>

#include "tariff/economy/units.h"
#include "tariff/policy/budgets.h"

// Where the baselines do not fit a budget, lane time is worth the answers that it gives.
namespace tariff {

// Baselines that take less of a cut budget than this fit it.
inline constexpr double kFittingLoad = 0.9;
// Where baselines take this share of a budget, there is little to spare for moving it or for reserves.
inline constexpr double kBusyLoad = 0.7;

// Lanes of one class in one region.
struct BaselineSource {
  int region = 0;
  // The most that it may be granted.
  double lanes = 0;
  // Baselines a second for each lane granted.
  double yield = 0;
  // What each lane counts for in a budget.
  double weight = 1;

  BaselineSource Weighted() const { return {region, lanes * weight, yield / weight}; }
};

// By region: a division of the fleet's budget that is as even as it can be while it answers nearly the most
// requests. A silent region takes its part with it, so none gets more than is worth that risk. `demand` is
// requests a second, by the region where they enter. Regions keep what they are `granted` unless moving it
// clearly pays. `times_left` is by region too; where it is 0, requests have the whole deadline.
std::vector<double> DivideForBaselines(const wire::Policy& policy, std::span<const BaselineSource> sources,
                                       std::vector<double> demand, const LaneTotals& budgets,
                                       std::span<const double> granted = {},
                                       std::span<const Duration> times_left = {});

}  // namespace tariff
