// The linear program behind the optimum: each buyer takes a mix of its offers that sums to one, and the
// offers taken must fit every limit. It is solved through its dual, which has one price a limit.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace tariff::lab::check {

struct Market {
  struct Offer {
    float worth = 0;
    float cost = 0;
    uint16_t pool = 0;
    uint16_t depth = 0;
    // After a handoff, `pool` runs the last stages, and another the first.
    float first_cost = 0;
    uint16_t first_pool = 0;

    double Surplus(const auto& pool_prices) const {
      return worth - pool_prices[pool] * cost - pool_prices[first_pool] * first_cost;
    }
  };
  struct Buyer {
    double weight = 1;  // how many requests it stands for
    // Its offers are [begin, end).
    uint32_t begin = 0;
    uint32_t end = 0;
  };
  struct Limit {
    double capacity = 0;  // above 0
    std::vector<int> pools;
    // By pool of the market: what a unit of its cost counts for. Empty for 1.
    std::vector<double> weights{};
  };

  std::span<const Offer> OffersOf(const Buyer& buyer) const {
    return std::span(offers).subspan(buyer.begin, buyer.end - buyer.begin);
  }

  // A pool that is in no limit is free. Every buyer needs an offer in such a pool, or room for one.
  int pools = 0;
  std::vector<Limit> limits;
  std::vector<Buyer> buyers;
  std::vector<Offer> offers;
};

struct Optimum {
  // No allocation is worth more, however well the search converged.
  double bound = 0;
  std::vector<double> limit_prices;
  std::vector<double> pool_prices;  // the weighted sum over each pool's limits
  // By offer, how many requests take it. This allocation fits the limits and nearly reaches the bound.
  std::vector<float> taken;
};

// For offers that are too many to list: appends some of a buyer's whose surplus at these prices is above
// `bar`, and among them the best.
using MoreOffers = std::function<void(int buyer, std::span<const double> pool_prices, double bar,
                                      std::vector<Market::Offer>& offers)>;

// `worth_scale` is a typical request's worth, above 0. The bound exceeds the true optimum by about
// `precision` times that for each request, or less.
Optimum Solve(const Market& market, double worth_scale, double precision);
// The same over the offers of `more` too. Those that matter are added to `market` (column generation).
Optimum Solve(Market& market, const MoreOffers& more, double worth_scale, double precision);

}  // namespace tariff::lab::check
