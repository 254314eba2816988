#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <numeric>
#include <vector>

#include "tariff/economy/demand.h"
#include "tariff/economy/inventory.h"
#include "tariff/economy/pipelines.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/crew_size.h"

// The fleet as the solver sees it. Compute is in lanes kept busy, and prices in worth per lane-millisecond.
namespace tariff {

// A segment's mean request, and how many of them arrive each second.
struct Bid {
  DemandKey key;
  double rate = 0;
  double time_left_ms = 0;
  std::array<float, kMaxScorers> item_cost_us{};
  std::array<float, kMaxDepths> worth{};
  // Its place among the snapshot's pipelines.
  int product = 0;
  bool coarse = false;
};

// What a seller has of one product.
struct Wares {
  int product = 0;
  // Those that any of its live hosts has the scorers for. The baseline is one.
  DepthSet depths = 0;
  // By scorer: lane time for each unit of estimated cost.
  std::array<float, kMaxScorers> pace{};
  // By scorer: what a request pays for a call, beyond its items.
  std::array<Compute, kMaxScorers> call{};
  // Those that the figures are a mean over.
  double lanes = 0;
  // Its scorers, if it can take part in a handoff; otherwise none.
  ScorerSet resumable = 0;
};

// A pool in one region, or several small ones of one class. Each has a price.
struct Seller {
  struct Pool {
    PoolKey key{};
    double hosts = 0;
    // Those whose baseline it has, and those of which it has only later stages.
    std::bitset<kMaxProducts> products{};
    std::bitset<kMaxProducts> finishes{};
    bool resumes = false;
  };

  int region = 0;
  int hardware = 0;
  double live_lanes = 0;
  double floor = 0;
  // In order of product.
  std::vector<Wares> wares{};
  std::vector<Pool> pools{};
  // The products of which it has only later stages, in order. These wares have no depths.
  std::vector<Wares> tails{};
  // What each lane counts for in a budget.
  double weight = 1;

  // Null if it does not hold the product.
  const Wares* Find(int product) const {
    const auto found = std::ranges::lower_bound(wares, product, {}, &Wares::product);
    return found != wares.end() && found->product == product ? &*found : nullptr;
  }
};

// Hosts of one seller that get the same allowance, on average over those that work and those that rest.
struct Lot {
  int seller = 0;
  // The lanes that can work, of which there are some.
  double live_lanes = 0;
  double allowance = 0;
  // The lanes that its hosts were last reported to have.
  double shared_lanes = 0;
  double least = 0;
  double most = 0;
  // The allowance with which a lane wastes little on whole baselines.
  double for_baselines = 0;
  // Whether it may get nothing instead of `least`, since its region has another pool for each product.
  bool closable = false;
  // How many matchers feed its hosts.
  int feeders = 0;
};

// By region: its budget, less an equal share of what the fleet's lacks of their sum.
inline std::vector<double> EvenParts(const LaneTotals& budgets) {
  std::vector<double> parts = budgets.regions;
  const double all = std::accumulate(parts.begin(), parts.end(), 0.0);
  for (double& part : parts) part *= all > budgets.fleet ? budgets.fleet / all : 1;
  return parts;
}

struct Supply {
  std::vector<Seller> sellers;
  std::vector<Lot> lots;
  // What the lots may share. This and the reserves are in weighted lanes.
  LaneTotals budgets;
  // By region: the lanes that it keeps however little they are worth.
  std::vector<double> reserves;
  // By region: the share of its part of the budgets that baselines take.
  std::vector<double> loads;
  // Demand has been counted for long enough to plan by.
  bool loads_settled = false;

  double WeightOf(const Lot& lot) const { return sellers[lot.seller].weight; }
  double WeightedLanes(const Lot& lot) const { return lot.live_lanes * WeightOf(lot); }
};

}  // namespace tariff
