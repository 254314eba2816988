#include "tariff/control/groups.h"

#include <gmock/gmock.h>

#include <map>
#include <vector>

#include "control/paper_platform.h"
#include "tariff/control/far_regions.h"
#include "tariff/control/grouper.h"
#include "tariff/control/thinning.h"
#include "tariff/membership/groups.h"
#include "tariff/policy/slice_tree.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

constexpr int kMatchers = 10;

// Each product has accelerators of its own. The last pool is processors that hold them all.
std::vector<PoolUse> Pools(const std::vector<double>& cards, const std::vector<double>& bought,
                           double processors) {
  std::vector<PoolUse> pools;
  PoolUse common{.key = PoolKey{1}, .hosts = processors, .bought = bought};
  for (size_t product = 0; product < cards.size(); ++product) {
    pools.push_back({.key = PoolKey{Random::Mix(product + 1)}, .hosts = cards[product], .bought = bought});
    pools.back().held.set(product);
    common.baselines = common.held.set(product);
  }
  pools.push_back(common);
  return pools;
}

wire::Plan::Region Grouped(const std::vector<PoolUse>& pools, const wire::Plan::Region& before = {}) {
  wire::Plan::Region plan;
  for (const wire::PlannedPool& pool : MakeGroups(pools, kMatchers, before)) *plan.add_pools() = pool;
  return plan;
}

// The hosts of the last pool that the group of `leader` gets.
double PartOf(const wire::Plan::Region& plan, int leader) {
  const wire::PlannedPool& common = *plan.pools().rbegin();
  const auto part =
      std::ranges::find(common.joins(), plan.pools(leader).group().id()) - common.joins().begin();
  return common.joining_hosts(static_cast<int>(part));
}

TEST(Groups, DivideACommonPoolByWhatTheirProductsBuy) {
  const wire::Plan::Region plan = Grouped(Pools({64, 16, 16}, {1, 2, 1}, 400));
  EXPECT_NEAR(PartOf(plan, 0), 100, 6);
  EXPECT_NEAR(PartOf(plan, 1), 200, 6);
  EXPECT_NEAR(PartOf(plan, 2), 100, 6);
  EXPECT_EQ(plan.pools(0).group().shards(), 8) << "one for every eight accelerators";
  EXPECT_EQ(plan.pools(1).group().shards(), 3) << "none larger than two matchers' hosts";
}

TEST(Groups, AreMergedUntilEachHasSeveralHostsOfACommonPool) {
  const wire::Plan::Region plan = Grouped(Pools(std::vector(100, 1.0), std::vector(100, 1.0), 200));
  int small = 0;
  for (const float hosts : plan.pools().rbegin()->joining_hosts()) small += hosts < 6 ? 1 : 0;
  EXPECT_LE(small, 1);
  for (int leader = 0; leader < 100; ++leader) {
    EXPECT_THAT(plan.pools(leader).joins(), testing::ElementsAre(plan.pools(leader).group().id()));
    EXPECT_LE(plan.pools(leader).group().hosts(), 45);
  }
}

TEST(Groups, StayThroughNoiseOrWithoutDemandAndFollowAShift) {
  const wire::Plan::Region plan = Grouped(Pools({32, 16, 16}, {1, 2, 1}, 200));
  EXPECT_EQ(Grouped(Pools({30, 17, 15}, {1.1, 1.9, 1}, 190), plan).DebugString(), plan.DebugString());
  EXPECT_EQ(Grouped(Pools({32, 16, 16}, {0, 0, 0}, 200), plan).DebugString(), plan.DebugString());
  EXPECT_NEAR(PartOf(Grouped(Pools({32, 16, 16}, {1, 2, 2}, 200), plan), 2), 80, 3);
}

TEST(Groups, AreNeededOnlyWherePoolsThatDifferShareAProduct) {
  std::vector<PoolUse> pools = Pools({8, 8}, {1, 1}, 100);
  EXPECT_TRUE(NeedGroups(pools));
  EXPECT_FALSE(NeedGroups(std::span(pools).first(2)));
  EXPECT_FALSE(NeedGroups(std::vector{pools.back(), pools.back()}));
}

constexpr PaperPlatform::Size kSmall{.products = 20, .regions = 2, .hosts = 300};

TEST(Groups, ReachHostsInASliceThatOlderNodesCanCheck) {
  PaperPlatform platform(kSmall);
  platform.Run(4);
  const Snapshot& whole = platform.snapshot();
  ASSERT_GT(membership::GroupsOf(whole, 1).size(), 3);
  EXPECT_EQ(membership::GroupsOf(*whole.SliceFor(1), 1), membership::GroupsOf(whole, 1));
  wire::State without = whole.state();
  for (wire::PlannedPool& pool : *without.mutable_plan()->mutable_regions(1)->mutable_pools()) {
    const PoolKey key{pool.pool()};
    EXPECT_EQ(membership::PoolOf(*whole.SliceFor(1), 1, key), membership::PoolOf(whole, 1, key));
    pool.clear_group();
    pool.clear_joins();
    pool.clear_joining_hosts();
  }
  EXPECT_EQ(SliceTree(*Snapshot::Make(without).value()).root(), SliceTree(whole).root());
}

TEST(Groups, OfASliceHaveABoundedNumberOfShardsInAll) {
  PaperPlatform platform(kSmall);
  platform.Run(4);
  wire::State slice = platform.snapshot().SliceFor(1)->state();
  const SnapshotPtr earlier = platform.snapshot().SliceFor(1);
  ASSERT_TRUE(Snapshot::Make(slice, earlier).ok());
  for (wire::PlannedPool& pool : *slice.mutable_plan()->mutable_regions(1)->mutable_pools()) {
    if (pool.has_group()) pool.mutable_group()->set_shards(kMaxCells);
  }
  EXPECT_FALSE(Snapshot::Make(slice, earlier).ok());
}

TEST(Groups, AreSoundWhateverNumberOfHostsIsReported) {
  PaperPlatform platform(kSmall);
  wire::State state = platform.snapshot().state();
  for (const double hosts : {1e-3, 1e6, 1e12}) {
    wire::Plan::Region& region = *state.mutable_plan()->mutable_regions(0);
    *region.mutable_pools() = Grouped(Pools({64, hosts, 16}, {1, 2, 1}, hosts), region).pools();
    EXPECT_TRUE(Snapshot::Make(state).ok()) << hosts;
  }
}

TEST(Grouper, KeepsAPoolThatIsMissedForLessThanAPeriod) {
  PaperPlatform platform(kSmall);
  platform.Run(4);
  const Snapshot& snapshot = platform.snapshot();
  const Headcount all = platform.Count();
  Headcount fewer = all;
  const auto own =
      std::ranges::find_if(fewer.supply.sellers, [](const Seller& s) { return s.wares.size() == 1; });
  const auto missed = static_cast<uint64_t>(own->pools.front().key);
  own->pools.clear();
  Grouper grouper;
  const auto has_group_at = [&](Duration time, const Headcount& count) {
    Draft draft = MakeDraft(snapshot, count, {}, 1, false);
    grouper.Amend(Time{time}, snapshot, count, draft);
    const auto& pools = draft.plan.regions(0).pools();
    const auto found = std::ranges::find(pools, missed, &wire::PlannedPool::pool);
    return found != pools.end() && found->has_group();
  };
  EXPECT_TRUE(has_group_at(0s, all));
  for (const Duration time : {1s, 9s, 10s, 19s}) EXPECT_TRUE(has_group_at(time, fewer)) << Seconds(time);
  EXPECT_FALSE(has_group_at(20s, fewer));
}

TEST(FarRegions, BeginWhereTheLinksRunOutUnlessAProductOrALossNeedsThem) {
  PaperPlatform platform({.products = 3, .regions = 12, .hosts = 30});
  platform.Run(1);
  Headcount count = platform.Count();
  const auto near = [&] { return 0xFFF & ~FarRegions(platform.snapshot(), count, 0); };
  EXPECT_EQ(near(), 0xFFF);
  // The regions lie on a ring.
  std::ranges::fill(count.matchers, 50);
  EXPECT_EQ(near(), 0b1100'0000'0111);
  std::ranges::fill(count.matchers, 300);
  EXPECT_EQ(near(), 0b1000'0000'0011);
  std::erase_if(count.supply.sellers, [](const Seller& seller) { return seller.region == 1; });
  EXPECT_EQ(near(), 0b1000'0000'0111);
  for (Seller& seller : count.supply.sellers) {
    if (seller.region < 4 || seller.region > 6)
      std::erase_if(seller.wares, [](const Wares& w) { return w.product == 2; });
  }
  EXPECT_EQ(near(), 0b1000'0011'0111);
}

TEST(ThinnedBids, KeepEachProductsRequestsAndAboutTheSamePrices) {
  PaperPlatform platform({.products = 40, .regions = 12, .hosts = 60});
  platform.Run(8);
  const std::vector<Bid> bids = platform.Bids();
  std::vector<Bid> thinned = bids;
  Thin(thinned, 0);
  EXPECT_LT(thinned.size(), 0.8 * static_cast<double>(bids.size()));
  EXPECT_TRUE(std::ranges::is_sorted(thinned, {},
                                     [](const Bid& bid) { return std::pair(bid.product, bid.key.bits); }));
  std::map<std::pair<int, uint32_t>, double> rates;
  for (const Bid& bid : bids) rates[{bid.product, bid.key.source()}] += bid.rate;
  for (const Bid& bid : thinned) rates[{bid.product, bid.key.source()}] -= bid.rate;
  for (const auto& [source, rate] : rates) EXPECT_NEAR(rate, 0, 1e-6);
  const Supply supply = platform.Count().supply;
  const std::vector<double> exact = Solve(platform.snapshot(), supply, bids).prices;
  const std::vector<double> rough = Solve(platform.snapshot(), supply, thinned).prices;
  double error = 0;
  double worth = 0;
  for (size_t seller = 0; seller < exact.size(); ++seller) {
    error += supply.sellers[seller].live_lanes * std::abs(rough[seller] - exact[seller]);
    worth += supply.sellers[seller].live_lanes * exact[seller];
  }
  EXPECT_LT(error / worth, 0.05);
}

}  // namespace
}  // namespace tariff
