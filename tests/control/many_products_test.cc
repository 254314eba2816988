#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "control/paper_platform.h"
#include "tariff/control/offers.h"
#include "tariff/control/sellers.h"
#include "tariff/control/thinning.h"

namespace tariff {
namespace {

constexpr PaperPlatform::Size kSmall{.products = 20, .regions = 4, .hosts = 90};
// It has more bids than the planner solves at once.
constexpr PaperPlatform::Size kWide{.products = 40, .regions = 12, .hosts = 60};

const wire::ProductRoutes& RoutesOf(const PaperPlatform& platform, int product) {
  return PlannedRoutes(platform.snapshot()).Of(IdOfProduct(PaperPlatform::Name(product)));
}

// The mean over the sellers that hold that product alone.
double PriceOf(const PaperPlatform& platform, int product) {
  double sum = 0;
  double sellers = 0;
  for (const Headcount count = platform.Count(); const Seller& seller : count.supply.sellers) {
    if (seller.wares.size() > 1 || seller.Find(product) == nullptr) continue;
    sum += PlannedPrice(platform.snapshot(), seller);
    ++sellers;
  }
  return sum / sellers;
}

TEST(ManyProducts, EveryPoolIsSoldOutOrFreeAndSellsOnlyWhatItHolds) {
  PaperPlatform platform(kSmall);
  platform.Run(8);
  const Supply supply = platform.Count().supply;
  const Equilibrium equilibrium = Solve(platform.snapshot(), supply, platform.Bids());
  ASSERT_GT(supply.sellers.size(), 30);
  for (size_t seller = 0; seller < supply.sellers.size(); ++seller) {
    const double sold = equilibrium.sold[seller] / (supply.lots[seller].live_lanes * 0.9);
    EXPECT_LT(sold, 1.04) << seller;
    EXPECT_TRUE(sold > 0.96 || equilibrium.prices[seller] < equilibrium.negligible_price) << seller;
    for (int product = 0; product < kSmall.products; ++product)
      EXPECT_TRUE(equilibrium.sales[product][seller] == 0 || supply.sellers[seller].Find(product) != nullptr);
  }
}

TEST(ManyProducts, AScarceModelTurnsDearAndIsWantedAndItsSurplusGoesToCommonHosts) {
  constexpr int kProduct = 2;
  PaperPlatform platform(kSmall);
  const auto on_accelerators = [&] {
    const wire::ProductRoutes& routes = RoutesOf(platform, kProduct);
    double share = 0;
    for (int index = 0; index < routes.pools_size(); ++index)
      share += (routes.pools(index) & 0xFFFF) >= 2 ? routes.pool_shares(index) : 0;
    return share;
  };
  platform.Run(8);
  const double ratio = PriceOf(platform, kProduct) / PriceOf(platform, 0);
  const double share = on_accelerators();
  platform.surges[kProduct] = 6;
  platform.Run(22);
  EXPECT_GT(PriceOf(platform, kProduct) / PriceOf(platform, 0), 1.3 * ratio);
  EXPECT_LT(on_accelerators(), share / 2);
  ASSERT_FALSE(platform.snapshot().plan().wanted_models().empty());
  const wire::WantedModel& wanted = platform.snapshot().plan().wanted_models(0);
  EXPECT_EQ(wanted.product(), PaperPlatform::Name(kProduct));
  EXPECT_EQ(wanted.hardware(), "accelerator");
  EXPECT_THAT(wanted.scorers(), testing::Contains("light"));
}

TEST(ManyProducts, OnlyTheLargestAreFineAndOneThatGrowsTakesAPlace) {
  PaperPlatform platform(kWide);
  const auto fine = [&] {
    std::set<int> products;
    for (int product = 0; product < kWide.products; ++product) {
      if (!RoutesOf(platform, product).coarse()) products.insert(product);
    }
    return products;
  };
  platform.Run(4);
  EXPECT_THAT(fine(), testing::ElementsAre(0, 1, 2, 3));
  EXPECT_LT(platform.Bids().size(), kWide.regions * (4 * 200 + kWide.products * 30));
  platform.surges[39] = 40;
  platform.Run(4);
  EXPECT_THAT(fine(), testing::AllOf(testing::Contains(39), testing::SizeIs(4)));
}

TEST(ManyProducts, ThoseThatWaitForATurnAreStillCountedAndPlanned) {
  PaperPlatform platform({.products = 150, .regions = 1, .hosts = 300});
  platform.Run(12);
  EXPECT_LT(platform.costs().largest_report, 65'000);
  std::vector<double> rates(150);
  for (const Bid& bid : platform.Bids()) rates[bid.product] += bid.rate;
  for (int product = 1; product < 150; ++product) {
    const double expected = rates[0] / (product + 1);
    EXPECT_NEAR(rates[product], expected, 3 * std::sqrt(expected)) << product;
  }
}

TEST(ManyProducts, PoolsThatShareASellerGetOnlyWhatEachHolds) {
  PaperPlatform platform({.products = 256, .regions = 1, .hosts = 15'000, .rate_of_host = 20});
  platform.Run(4);
  const Supply supply = platform.Count().supply;
  const auto& pools = platform.snapshot().plan().regions(0).pools();
  EXPECT_LE(supply.sellers.size(), 128);
  ASSERT_GT(pools.size(), 150);
  for (int product = 0; product < 256; ++product) {
    const std::string scorers = PaperPlatform::Name(product) + "/*";
    const PoolKey own = Inventory::Parse({&scorers, 1}).value().KeyOn("accelerator");
    EXPECT_FALSE(product < 10 && RoutesOf(platform, product).pools().empty());
    // The first two hold everything.
    for (const uint32_t place : RoutesOf(platform, product).pools())
      EXPECT_TRUE(place < 2 || PoolKey{pools[static_cast<int>(place)].pool()} == own) << product;
  }
}

TEST(ManyProducts, AmongManySellersThePlannerRestsAndStartsFromItsLastPrices) {
  PaperPlatform platform({.products = 400, .regions = 12, .hosts = 60, .rate_of_host = 400});
  platform.Run(7);
  const uint64_t before = platform.solves();
  for (int step = 0; step < 6; ++step) {
    platform.surges[0] = 1 + step % 2;
    platform.Run(1);
  }
  EXPECT_EQ(platform.solves() - before, 2) << "3 without a rest";
  const Supply supply = platform.Count().supply;
  ASSERT_TRUE(HasManySellers(supply));
  std::vector<Bid> bids = platform.Bids();
  Thin(bids);
  EXPECT_LE(Solve(platform.snapshot(), supply, bids).evaluations, 10) << "26 from a soft start";
}

PaperPlatform::Size WithHandoffs(PaperPlatform::Size size) {
  size.handoffs = true;
  return size;
}

TEST(ManyProducts, ALargeSolutionClearsEveryPoolAndIsTheSameOnThreads) {
  PaperPlatform platform(WithHandoffs(kWide));
  platform.Run(8);
  const Supply supply = platform.Count().supply;
  const std::vector<Bid> bids = platform.Bids();
  ASSERT_TRUE(IsLarge(bids));
  const Equilibrium alone = Solve(platform.snapshot(), supply, bids);
  EXPECT_EQ(Solve(platform.snapshot(), supply, bids, std::launch::async).prices, alone.prices);
  for (size_t seller = 0; seller < supply.sellers.size(); ++seller) {
    const double sold = alone.sold[seller] / (supply.lots[seller].live_lanes * 0.9);
    EXPECT_LT(sold, 1.04) << seller;
    EXPECT_TRUE(sold > 0.96 || alone.prices[seller] < alone.negligible_price) << seller;
  }
  for (size_t bid = 0; bid < bids.size(); ++bid)
    ASSERT_TRUE(alone.trades[bid][bids[bid].key.entry_region()].reachable) << bid;
}

TEST(ManyProducts, TheHandoffsThatALargeSolutionLeavesOutAreWorthNextToNothing) {
  PaperPlatform platform(WithHandoffs(kWide));
  platform.Run(8);
  const Supply supply = platform.Count().supply;
  const std::vector<Bid> bids = platform.Bids();
  std::vector<double> prices = Solve(platform.snapshot(), supply, bids).prices;
  // What handoffs add to the surplus of every bid's best offer, and how many offers there are.
  const auto gain_of = [&](Offers::Pairing pairing, std::span<const double> first_prices) {
    Offers offers(platform.snapshot(), supply.sellers, bids, pairing);
    offers.Rebuild(first_prices);
    offers.Rebuild(prices);
    double gain = 0;
    for (size_t bid = 0; bid < bids.size(); ++bid) {
      double best = -HUGE_VAL;
      double best_alone = -HUGE_VAL;
      for (const Offers::Offer& offer : offers.For(bid)) {
        const double surplus = offers.Buy(offer, prices).surplus;
        best = std::max(best, surplus);
        if (offer.second < 0) best_alone = std::max(best_alone, surplus);
      }
      gain += bids[bid].rate * (best - best_alone);
    }
    return std::pair(gain, static_cast<double>(offers.First(bids.size())));
  };
  Random random(1);
  for (int round = 0; round < 3; ++round) {
    const std::vector<double> before = prices;
    for (double& price : prices) price *= std::exp2(round * (random.Uniform() - 0.5));
    const auto [all_gain, all] = gain_of(Offers::Pairing::kThorough, before);
    const auto [kept_gain, kept] = gain_of(Offers::Pairing::kSparing, before);
    EXPECT_GT(kept_gain, 0.99 * all_gain) << round;
    EXPECT_LT(kept, 0.8 * all);
    RecordProperty(absl::StrCat("kept_", round), absl::StrCat(kept_gain / all_gain));
  }
}

TEST(ManyProducts, ALargeSolutionComesLaterAndOutlivesOnlyAProductsEdit) {
  for (const bool of_product : {true, false}) {
    PaperPlatform platform(kWide, std::launch::async);
    platform.Run(3);
    ASSERT_GT(platform.Bids().size(), 4096);
    // On a very busy machine the thread may have finished first.
    if (platform.solves() > 0) GTEST_SKIP();
    wire::Policy policy = platform.snapshot().policy();
    if (of_product) policy.mutable_products()->DeleteSubrange(0, 1);
    if (!of_product) policy.set_host_budget(0.5);
    platform.Change(policy);
    for (int waited_ms = 0; !platform.Replan(); ++waited_ms) {
      ASSERT_LT(waited_ms, 60'000);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    EXPECT_NEAR(platform.snapshot().plan().regions(0).wish(), (of_product ? 0.9 : 0.5) * 100, 0.01);
    EXPECT_NE(RoutesOf(platform, 0).layout(), 0);
  }
}

}  // namespace
}  // namespace tariff
