#pragma once

#include <future>
#include <span>
#include <vector>

#include "tariff/control/budget_division.h"
#include "tariff/control/supply_and_demand.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// The prices at which demand meets supply everywhere at once, and who buys what there.
struct Equilibrium {
  // What one bid's requests do in one region.
  struct Trade {
    bool reachable = false;
    double share = 0;
    // For each request that goes there. The surplus is net of the toll for going abroad.
    double cost_ms = 0;
    double surplus = 0;
  };

  std::vector<double> prices;  // by seller
  std::vector<double> sold;    // lanes, by seller
  // By product and seller: requests a second.
  std::vector<std::vector<double>> sales;
  Division division;
  std::vector<std::vector<Trade>> trades;  // by bid and region
  // Prices far below this one all buy about the same.
  double negligible_price = 0;
  // What all the lanes would sell for, in worth a millisecond.
  double turnover = 0;
  int evaluations = 0;
  // By region: the allowances of the live hosts, in lanes of speed 1.
  std::vector<double> capacities;
  // By product and seller: the lanes that it buys, for first stages and for later ones.
  std::vector<std::vector<double>> bought{};
};

// Such a solution takes over 50 ms, for which leases and operators should not wait. It also considers fewer
// handoffs.
inline bool IsLarge(std::span<const Bid> bids) { return bids.size() > 4096; }
// Such a solution stops sooner, and starts from the last plan's prices. See journal/planning-in-a-second.md.
inline bool HasManySellers(const Supply& supply) { return supply.sellers.size() > 128; }

// Minimises the dual of the fleet's linear programme by Newton's method. The dual is smoothed in a way that
// prefers home, and the routes and allowances of `snapshot`. If even the baselines do not fit, they overload
// the regions within their reach evenly. Deterministic, whether or not `launch` lets a large one use threads.
Equilibrium Solve(const Snapshot& snapshot, Supply supply, std::span<const Bid> bids,
                  std::launch launch = std::launch::deferred);

}  // namespace tariff
