#include <gtest/gtest.h>

#include "policy/sample_policy.h"
#include "tariff/economy/estimate.h"
#include "tariff/matcher/market.h"

namespace tariff {
namespace {

ProductView OnOnePool(const Snapshot& snapshot) {
  const PipelinePtr& pipeline = snapshot.pipelines().all().front();
  return {pipeline, {{.depths = pipeline->catalog().enabled(), .pace = {1, 1, 1, 1}}}};
}

TEST(PricedMarket, KeepsWorkOffAHostWhileItsPlanIsTight) {
  const SnapshotPtr snapshot = SampleSnapshot();
  ProductView product = OnOnePool(*snapshot);
  const Time now{};
  const HostView host{.rate = 1, .usable = true};
  std::vector<PoolView> pools = {{.hardware = "any",
                                  .hosts = {host, host},
                                  .deadline = snapshot->deadline(),
                                  .published = {1},
                                  .floor = {}}};
  pools[0].hosts[0].free_at = pools[0].hosts[0].tight_until = now + FromMillis(5);
  pools[0].hosts[1].free_at = now + FromMillis(20);
  frame::Work work;
  MakeBlind(snapshot->pipelines().first().catalog(), work.bid);

  const std::unique_ptr<Market> market = MakePricedMarket();
  market->Adopt(now, snapshot, pools, {&product, 1});
  const auto host_at = [&](Time at) {
    return market->Choose(at, pools, product, work, FromMillis(55)).value_or(Match{.host = -1}).host;
  };
  EXPECT_EQ(host_at(now), 1);
  EXPECT_EQ(host_at(now + FromMillis(6)), 0);

  // A baseline holds up little of a host with many lanes.
  pools[0].hosts[0].tight_until = now + FromMillis(10);
  pools[0].hosts[0].lanes = 64;
  EXPECT_EQ(host_at(now + FromMillis(6)), 0);

  // It is still better than no host.
  pools[0].hosts[0].tight_until = now + FromMillis(30);
  pools[0].hosts[1].usable = false;
  EXPECT_EQ(host_at(now + FromMillis(7)), 0);
}

TEST(PricedMarket, TakesARequestThatHostsHandBackForNoMoreDemand) {
  const SnapshotPtr snapshot = SampleSnapshot();
  ProductView product = OnOnePool(*snapshot);
  const auto price_with = [&](int tries) {
    const HostView host{.rate = 0.3F, .usable = true};
    std::vector<PoolView> pools = {{.hardware = "any",
                                    .hosts = {host, host},
                                    .deadline = snapshot->deadline(),
                                    .published = {1},
                                    .floor = {}}};
    const std::unique_ptr<Market> market = MakePricedMarket();
    market->Adopt({}, snapshot, pools, {&product, 1});
    for (int request = 0; request < 1000; ++request) {
      frame::Work work;
      MakeBlind(snapshot->pipelines().first().catalog(), work.bid);
      work.bid.value = static_cast<float>(1 + request % 17);
      for (int tried = 0; tried < tries; ++tried) {
        market->Choose(Time() + FromMillis(20) * request, pools, product, work, FromMillis(170));
        work.terms.horizon = 1;
      }
    }
    return market->PriceOf(0).amount;
  };
  EXPECT_FLOAT_EQ(price_with(4), price_with(1));
}

TEST(PricedMarket, FindsTheHostThatHasADepthThoughEveryHostLacksSome) {
  const SnapshotPtr snapshot = SampleSnapshot();
  ProductView product = OnOnePool(*snapshot);
  const Time now{};
  std::vector<PoolView> pools = {
      {.hardware = "any", .deadline = snapshot->deadline(), .published = {1e-3F}, .floor = {}}};
  for (const DepthSet depths : {0b001, 0b101, 0b011}) {
    const Time free_at = now + FromMillis(static_cast<double>(pools[0].hosts.size()));
    pools[0].hosts.push_back({.free_at = free_at, .rate = 1, .usable = true});
    product.stocks[0].failing.push_back({static_cast<int>(pools[0].hosts.size()) - 1, ~depths, now});
  }
  const std::unique_ptr<Market> market = MakePricedMarket();
  market->Adopt(now, snapshot, pools, {&product, 1});
  for (const int wanted : {1, 2}) {
    frame::Work work;
    MakeBlind(snapshot->pipelines().first().catalog(), work.bid);
    work.bid.value = 1;
    work.bid.gain[wanted] = 10;
    EXPECT_EQ(market->Choose(now, pools, product, work, FromMillis(100)).value_or(Match{}).depth, wanted);
  }
}

TEST(PricedMarket, SaysWhenTheChosenHostLacksTheDepthThatIsWorthMost) {
  const SnapshotPtr snapshot = SampleSnapshot();
  ProductView product = OnOnePool(*snapshot);
  const std::vector<PoolView> pools = {{.hardware = "any",
                                        .hosts = {{.rate = 1, .usable = true}},
                                        .deadline = snapshot->deadline(),
                                        .published = {1},
                                        .floor = {}}};
  const std::unique_ptr<Market> market = MakePricedMarket();
  market->Adopt({}, snapshot, pools, {&product, 1});
  product.stocks[0].depths = 0b011;
  for (const int best : {1, 2}) {
    frame::Work work;
    MakeBlind(snapshot->pipelines().first().catalog(), work.bid);
    work.request.explain = true;
    work.bid.value = 1;
    work.bid.gain[best] = 10;
    EXPECT_EQ(market->Choose({}, pools, product, work, FromMillis(100)).value_or(Match{}).lacks_the_best,
              best == 2);
  }
}

}  // namespace
}  // namespace tariff
