#pragma once

#include <span>
#include <vector>

#include "tariff/control/solver.h"

namespace tariff {

// A step from the plan's routes towards an equilibrium's.
struct RouteStep {
  std::vector<wire::Routes> routes;  // by entry region
  std::vector<wire::ProductRoutes> products{};
  // The plan's routes are wrong by more than noise could explain.
  bool needed = false;
};

// The step never passes the equilibrium, so each region's inflow stays between its present level and its
// settled one, and a region that returns is ramped up. `capacities` are lanes by region.
// A region that is not `heard` keeps its requests: its gateways know better whether it serves.
// `bids` are in order of product and key. `reluctance` multiplies what a step must be worth to be needed.
RouteStep StepRoutes(const Snapshot& snapshot, const Supply& supply, std::span<const Bid> bids,
                     const Equilibrium& equilibrium, std::span<const double> capacities,
                     const std::vector<bool>& heard, double reluctance = 1);

// For a fleet with no known demand: home where it has capacity, and otherwise spread over the others.
std::vector<wire::Routes> PlainRoutes(const Snapshot& snapshot, std::span<const double> capacities,
                                      const std::vector<bool>& heard);

}  // namespace tariff
