#include "tariff/matcher/price_loop.h"

#include <gtest/gtest.h>

#include <array>
#include <numeric>

namespace tariff {
namespace {

void AdoptAll(PriceLoop& loop, std::span<const PoolView> pools) {
  std::vector<int> members(pools.size());
  std::iota(members.begin(), members.end(), 0);
  loop.Adopt(pools, members, {}, false);
}

TEST(PriceLoop, ClassesStayInTheRatioOfTheirSpeedsWhileBaselinesSwampTheCell) {
  std::vector<PoolView> pools(2);
  pools[0] = {.hardware = "slow",
              .hosts = {{.rate = 1, .usable = true}},
              .deadline = FromMillis(180),
              .baseline_pace = 2,
              .published = {1},
              .floor = {}};
  pools[1] = {.hardware = "fast",
              .hosts = {{.rate = 1, .usable = true}},
              .deadline = FromMillis(180),
              .baseline_pace = 1,
              .published = {1},
              .floor = {}};
  PriceLoop loop;
  AdoptAll(loop, pools);
  loop.Seed(pools, {1});
  for (Time now{}; now < Time(FromSeconds(2)); now += FromMillis(10)) {
    pools[0].hosts[0].free_at = pools[0].hosts[0].baselines_done_at = now + FromMillis(160);
    pools[1].hosts[0].free_at = pools[1].hosts[0].baselines_done_at = now + FromMillis(100);
    loop.Advance(now, pools, FromMillis(180));
  }
  EXPECT_NEAR(loop.price(1) / loop.price(0), 2, 0.01);
}

TEST(PriceLoop, AFloodRaisesAnIdlePriceAtOnceButStrandedCopiesDoNot) {
  const auto price_after_ten_ms = [](bool copies) {
    const std::vector<PoolView> pools = {{.hardware = "any",
                                          .hosts = {{.rate = 10, .lanes = 10, .usable = true}},
                                          .deadline = FromMillis(50),
                                          .baseline_pace = 1,
                                          .published = {1},
                                          .floor = {}}};
    PriceLoop loop;
    AdoptAll(loop, pools);
    loop.Seed(pools, {1});
    const std::array costs{Compute{}, Compute{1}};
    const std::array worths{Worth{}, Worth{20}};
    const Time start{std::chrono::seconds(100)};
    for (Time now = start; now < start + FromMillis(10); now += Duration(20)) {
      loop.Advance(now, pools, FromMillis(50), copies);
      loop.OnSample(0, Compute{0.1F}, ConcaveHull(worths, costs, 0b11, Worth{}));
    }
    return loop.price(0).amount;
  };
  EXPECT_GT(price_after_ten_ms(false), 5);
  EXPECT_LE(price_after_ten_ms(true), 4);
}

TEST(PriceLoop, HalfAShortDeadlineOfBacklogRaisesThePrice) {
  std::vector<PoolView> pools = {{.hardware = "any",
                                  .hosts = {{.rate = 0.9F, .usable = true}},
                                  .deadline = FromMillis(20),
                                  .baseline_pace = 1,
                                  .published = {1},
                                  .floor = {}}};
  PriceLoop loop;
  AdoptAll(loop, pools);
  loop.Seed(pools, {1});
  for (Time now{}; now < Time(FromSeconds(1)); now += FromMillis(1)) {
    pools[0].hosts[0].free_at = now + FromMillis(10);
    loop.OnMatch(now, 0);
    loop.Advance(now, pools, FromMillis(20));
  }
  EXPECT_GT(loop.price(0).amount, 1);
}

TEST(PriceLoop, ABacklogThatNoWorkFeedsDoesNotWindItsClassUp) {
  std::vector<PoolView> pools(2);
  for (PoolView& pool : pools) {
    pool = {.hardware = "any",
            .hosts = {{.rate = 1, .usable = true}},
            .deadline = FromMillis(180),
            .baseline_pace = 1,
            .published = {1},
            .floor = {}};
  }
  pools[0].hardware = "stuck";
  PriceLoop loop;
  AdoptAll(loop, pools);
  loop.Seed(pools, {1});
  for (Time now{}; now < Time(FromSeconds(1)); now += FromMillis(10)) {
    for (PoolView& pool : pools) pool.hosts[0].free_at = now + FromMillis(180);
    loop.OnMatch(now, 1);
    loop.Advance(now, pools, FromMillis(180));
  }
  EXPECT_EQ(loop.price(0).amount, 1);
  EXPECT_GT(loop.price(1).amount, 2);
}

TEST(PriceLoop, AnOverloadInWhichNoDepthFitsDoesNotWindThePriceUp) {
  std::vector<PoolView> pools = {{.hardware = "any",
                                  .hosts = {{.rate = 0.1F, .usable = true}},
                                  .deadline = FromMillis(180),
                                  .baseline_pace = 1,
                                  .published = {1},
                                  .floor = {}}};
  PriceLoop loop;
  AdoptAll(loop, pools);
  loop.Seed(pools, {1});
  for (Time now{}; now < Time(FromSeconds(60)); now += FromMillis(10)) {
    pools[0].hosts[0].free_at = now + FromMillis(400);
    pools[0].hosts[0].baselines_done_at = now + FromMillis(150);
    loop.Advance(now, pools, FromMillis(180));
    loop.OnMatch(now, 0);
    loop.OnSample(0, {3}, {});
  }
  EXPECT_LT(loop.price(0).amount, 1000);
}

// One lane, and requests that would each buy 20 ms at any price under 10.
class OneLane : public ::testing::Test {
 protected:
  OneLane() {
    AdoptAll(loop_, pools_);
    loop_.Seed(pools_, {1});
  }
  void Requests(int count, Duration gap) {
    for (int request = 0; request < count; ++request, now_ += gap) {
      pools_[0].hosts[0].free_at = now_ + FromMillis(75);
      loop_.Advance(now_, pools_, FromMillis(180));
      loop_.OnMatch(now_, 0);
      loop_.OnSample(0, {0.1F}, {{1, Worth{200}, Compute{20}}});
    }
  }

  std::vector<PoolView> pools_{{.hardware = "open",
                                .hosts = {{.rate = 1, .usable = true}},
                                .deadline = FromMillis(180),
                                .baseline_pace = 1,
                                .published = {1},
                                .floor = {}},
                               {.hardware = "closed",
                                .hosts = {},
                                .deadline = FromMillis(180),
                                .baseline_pace = 1,
                                .published = {2},
                                .floor = {}}};
  PriceLoop loop_;
  Time now_{};
};

TEST_F(OneLane, TheBurstAtATakeOverDoesNotRaiseThePriceButLastingTrafficDoes) {
  Requests(100, FromMillis(1));
  EXPECT_NEAR(loop_.price(0).amount, 1, 0.1);
  Requests(200, FromMillis(1));
  EXPECT_GT(loop_.price(0).amount, 5);
}

TEST_F(OneLane, AClassWithoutHostsKeepsItsRatioToTheOthers) {
  Requests(5000, FromMillis(1));
  EXPECT_NEAR(loop_.price(1) / loop_.price(0), 2, 0.01);
}

}  // namespace
}  // namespace tariff
