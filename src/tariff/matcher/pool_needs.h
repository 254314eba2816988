#pragma once

#include <array>
#include <map>
#include <span>
#include <vector>

#include "tariff/economy/last_found.h"
#include "tariff/matcher/busy_lanes.h"
#include "tariff/matcher/crews.h"
#include "tariff/matcher/market.h"

namespace tariff {

// What each product's baselines would take. It counts requests as they come, served or not, since a pool
// whose need went by what it was sent would stay starved.
class PoolNeeds {
 public:
  // `work` follows the product's layout.
  void OnRequest(Time now, const Pipeline& product, const frame::Work& work);
  // No budget would have let this `part` of a request run, which came `then`.
  void TakeBack(Time then, ProductId product, const frame::Work& work, float part);
  // Call it a few times a second.
  void Survey(Time now, std::span<const ProductView> products);
  // Of the products that have hosts. `weights` is by pool, or empty for plain lanes.
  std::vector<CrewNeed> Of(std::span<const ProductView> products, std::span<const double> weights = {}) const;

 private:
  struct Demand {
    // Fading sums for each millisecond: of requests by value, and of their items' estimated costs by scorer.
    std::array<BusyLanes, CrewNeed::kBands> requests;
    std::array<BusyLanes, kMaxScorers> item_costs;
    // As of the last survey: requests a millisecond at their peak and on average, their shares, and the mean
    // of those costs.
    double rate = 0;
    double mean_rate = 0;
    std::array<double, CrewNeed::kBands> by_value{1};
    std::array<float, kMaxScorers> item_cost_us{};
  };

  static Demand Idle(const Catalog& catalog);

  std::map<ProductId, Demand> demands_;
  LastFound<ProductId, Demand> last_demand_;
  Time surveyed_at_ = kLongAgo;
};

}  // namespace tariff
