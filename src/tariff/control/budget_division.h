#pragma once

#include <limits>
#include <span>
#include <vector>

#include "tariff/control/supply_and_demand.h"
#include "tariff/policy/overload.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// The allowances that make the budgets worth the most at given prices, less a charge for moving them: lane
// time that is taken from one lot is idle while it moves.
struct Division {
  static constexpr double kSlack = -std::numeric_limits<double>::infinity();

  std::vector<double> allowances;  // by lot
  // What the last weighted lane-millisecond buys in each region and in the fleet, or kSlack if no budget
  // binds.
  std::vector<double> region_prices;
  double fleet_price = kSlack;
  // The lots' lanes at their prices, less the charge.
  double value = 0;
};

// Sets the regions' reserves, and the loads. Where the baselines do not fit, lane time that is kept on slow
// hardware means refusals now, so the reserves and the lots' least allowances shrink. Such a division
// favours the present one, unless it is made `afresh`.
void SetMinimums(const Snapshot& snapshot, std::span<const Bid> bids, Supply& supply, bool afresh = false);

// By entry region: the time that nearly all of its requests have left, or 0 if it has none.
std::vector<Duration> TimesLeft(std::span<const Bid> bids, int regions);

// By seller. `bids` is not empty.
std::vector<BaselineSource> BaselineSources(const Snapshot& snapshot, const Supply& supply,
                                            std::span<const Bid> bids);

// `prices` is by seller, and `usual_price` sets the size of the charge.
Division Divide(const Supply& supply, std::span<const double> prices, double usual_price);

// Binds each closable lot to nothing or to its least, by what `division` gave it. A host with less than that
// would finish little.
void CloseOrOpen(const Division& division, Supply& supply);

// How each seller's lanes respond to each price. That matrix is `own` on the diagonal, less the outer square
// of each of `shared`.
struct Response {
  std::vector<double> own;
  // By binding budget, and then by seller.
  std::vector<std::vector<double>> shared;
};
Response ResponseOf(const Supply& supply, const Division& division, double usual_price);

}  // namespace tariff
