#include "tariff/matcher/price_loop.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

TEST(PriceLoop, ClassesStayInTheRatioOfTheirSpeedsWhileBaselinesSwampTheCell) {
  std::vector<PoolView> pools(2);
  pools[0] = {
      .hardware = "slow", .hosts = {{.rate = 1, .usable = true}}, .pace = {2}, .published = {1}, .floor = {}};
  pools[1] = {
      .hardware = "fast", .hosts = {{.rate = 1, .usable = true}}, .pace = {1}, .published = {1}, .floor = {}};
  PriceLoop loop;
  loop.Adopt(pools, 0, false);
  loop.Seed(pools, {1});
  for (Time now{}; now < Time(FromSeconds(2)); now += FromMillis(10)) {
    pools[0].hosts[0].free_at = pools[0].hosts[0].baselines_done_at = now + FromMillis(160);
    pools[1].hosts[0].free_at = pools[1].hosts[0].baselines_done_at = now + FromMillis(100);
    loop.Advance(now, pools, FromMillis(180));
  }
  EXPECT_NEAR(loop.price(1) / loop.price(0), 2, 0.01);
}

TEST(PriceLoop, ABacklogThatNoWorkFeedsDoesNotWindItsClassUp) {
  std::vector<PoolView> pools(2);
  for (PoolView& pool : pools) {
    pool = {.hardware = "any",
            .hosts = {{.rate = 1, .usable = true}},
            .pace = {1},
            .published = {1},
            .floor = {}};
  }
  pools[0].hardware = "stuck";
  PriceLoop loop;
  loop.Adopt(pools, 0, false);
  loop.Seed(pools, {1});
  for (Time now{}; now < Time(FromSeconds(1)); now += FromMillis(10)) {
    for (PoolView& pool : pools) pool.hosts[0].free_at = now + FromMillis(180);
    loop.OnMatch(now, 1);
    loop.Advance(now, pools, FromMillis(180));
  }
  EXPECT_EQ(loop.price(0).amount, 1);
  EXPECT_GT(loop.price(1).amount, 2);
}

}  // namespace
}  // namespace tariff
