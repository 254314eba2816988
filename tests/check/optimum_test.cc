#include "lab/check/optimum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "tariff/economy/random.h"

namespace tariff::lab::check {
namespace {

void AddBuyer(Market& market, double weight, const std::vector<Market::Offer>& offers) {
  const auto begin = static_cast<uint32_t>(market.offers.size());
  market.offers.insert(market.offers.end(), offers.begin(), offers.end());
  market.buyers.push_back({weight, begin, static_cast<uint32_t>(market.offers.size())});
}

TEST(Optimum, SolvesAFractionalKnapsack) {
  Market market{.pools = 1, .limits = {{15, {0}}}, .buyers = {}, .offers = {}};
  for (const float worth : {3.F, 2.F, 1.F}) AddBuyer(market, 1, {{0, 0}, {worth, 10}});
  const Optimum optimum = Solve(market, 1, 1e-6);
  EXPECT_NEAR(optimum.bound, 3 + 2 * 0.5, 1e-4);
  EXPECT_NEAR(optimum.pool_prices[0], 0.2, 1e-4);
  EXPECT_NEAR(optimum.taken[3], 0.5, 1e-2);
}

// Pools come in like pairs, under nested limits of which some are redundant, and worths are heavy-tailed.
Market RandomMarket(uint64_t seed) {
  Random random(seed);
  const int pairs = 1 + static_cast<int>(seed % 5);
  Market market;
  market.pools = 2 * pairs + 1;
  Market::Limit all;
  for (int pair = 0; pair < pairs; ++pair) {
    const double each = 50 + 3000 * random.Uniform();
    market.limits.push_back({each, {2 * pair}});
    market.limits.push_back({each, {2 * pair + 1}});
    market.limits.push_back({each * (pair % 2 == 0 ? 2 : 1.5), {2 * pair, 2 * pair + 1}});
    all.capacity += each * (1 + random.Uniform());
    all.pools.insert(all.pools.end(), {2 * pair, 2 * pair + 1});
  }
  market.limits.push_back(all);
  for (int buyer = 0; buyer < 300; ++buyer) {
    const double value = std::exp(6 * random.Uniform() - 4);
    std::vector<Market::Offer> offers = {{0, 0, static_cast<uint16_t>(2 * pairs)}};
    for (int pool = 0; pool < 2 * pairs; ++pool) {
      for (int depth = 1; depth <= 4; ++depth) {
        const int slowness = 2 + pool / 2;
        offers.push_back({static_cast<float>(value * std::sqrt(depth)), static_cast<float>(depth * slowness),
                          static_cast<uint16_t>(pool)});
      }
    }
    AddBuyer(market, buyer == 0 ? 60 : 1, offers);
  }
  return market;
}

// An allocation that fits and reaches an upper bound proves both to be optimal.
TEST(Optimum, ItsAllocationFitsAndReachesItsBound) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const Market market = RandomMarket(seed);
    const Optimum optimum = Solve(market, 1, 1e-4);
    double worth = 0;
    std::vector<double> spend(market.pools);
    for (size_t i = 0; i < market.offers.size(); ++i) {
      worth += optimum.taken[i] * market.offers[i].worth;
      spend[market.offers[i].pool] += optimum.taken[i] * market.offers[i].cost;
    }
    EXPECT_NEAR(worth / optimum.bound, 1, 1e-3) << seed;
    for (const Market::Limit& limit : market.limits) {
      double used = 0;
      for (const int pool : limit.pools) used += spend[pool];
      EXPECT_LT(used, 1.01 * limit.capacity) << seed;
    }
  }
}

TEST(Optimum, OffersThatAreAddedAsNeededGiveTheSameBoundAsAllAtOnce) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Market listed = RandomMarket(seed);
    for (Market::Limit& limit : listed.limits) limit.capacity /= 10;
    Market all{.pools = listed.pools, .limits = listed.limits, .buyers = {}, .offers = {}};
    // Any offer may move a part of its cost to the first pool, where that part is cheaper.
    for (const Market::Buyer& buyer : listed.buyers) {
      std::vector<Market::Offer> offers;
      for (const Market::Offer& offer : listed.OffersOf(buyer)) {
        offers.push_back(offer);
        offers.push_back({offer.worth, 0.6F * offer.cost, offer.pool, 0, 0.1F * offer.cost, 0});
      }
      AddBuyer(all, buyer.weight, offers);
    }
    const MoreOffers best = [&](int buyer, std::span<const double> prices, double bar,
                                std::vector<Market::Offer>& offers) {
      const auto surplus = [&](const Market::Offer& offer) { return offer.Surplus(prices); };
      const Market::Offer offer = std::ranges::max(all.OffersOf(all.buyers[buyer]), {}, surplus);
      if (surplus(offer) > bar) offers.push_back(offer);
    };
    const double bound = Solve(all, 1, 1e-4).bound;
    EXPECT_GT(bound, 1.001 * Solve(listed, 1, 1e-4).bound) << seed;
    EXPECT_NEAR(Solve(listed, best, 1, 1e-4).bound / bound, 1, 1e-4) << seed;
  }
}

}  // namespace
}  // namespace tariff::lab::check
