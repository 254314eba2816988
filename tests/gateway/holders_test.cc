#include <gmock/gmock.h>

#include "wide_fleet.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr int kMatchers = WideFleet::kRegions * WideFleet::kInRegion;
constexpr const char* kCommon = "p100";
constexpr const char* kScarce = "p101";

// Every matcher has a hundred hosts with the common product.
std::unique_ptr<WideFleet> Fleet(int region = 0, uint32_t gateway = 0) {
  static const SnapshotPtr kSnapshot = Snapshot::Make(WideFleet::StateWith(2)).value();
  auto fleet = std::make_unique<WideFleet>(kSnapshot, region, gateway);
  for (int matcher = 0; matcher < kMatchers; ++matcher) fleet->AddPool(matcher, "cpu", "p100/*", 100);
  return fleet;
}

void Ask(WideFleet& fleet, const std::string& product, int requests) {
  for (int request = 0; request < requests; ++request) {
    fleet.Ask(product);
    fleet.Turn();
  }
}

int MatchersUsed(const WideFleet& fleet) {
  int used = 0;
  for (int matcher = 0; matcher < kMatchers; ++matcher) used += fleet.matcher(matcher).received > 0 ? 1 : 0;
  return used;
}

TEST(Holders, EveryGatewayFindsTwoHostsOfThirtyThousandAtTheFirstTryAlsoAfterTheirMatcherDies) {
  for (int gateway = 0; gateway < kMatchers; ++gateway) {
    SCOPED_TRACE(gateway);
    const auto fleet = Fleet(gateway / WideFleet::kInRegion, gateway % WideFleet::kInRegion);
    fleet->AddPool(137, "gpu", "p101/*", 2);
    fleet->Wait(300ms);
    Ask(*fleet, kScarce, 3);
    ASSERT_EQ(fleet->matcher(137).received, 3);
    fleet->Kill(137);
    fleet->AddPool(129, "gpu", "p101/*", 2);
    fleet->Turn();
    Ask(*fleet, kScarce, 3);
    ASSERT_EQ(fleet->matcher(129).received, 3);
    ASSERT_EQ(fleet->attempts(), 6);
    ASSERT_EQ(fleet->answers(), 6);
  }
}

TEST(Holders, AProductsRequestsGoToItsGroupWhileThatHasRoom) {
  constexpr uint32_t kGroup = 7;
  wire::State state = WideFleet::StateWith(2);
  wire::PlannedGroup& group = *state.mutable_plan()->mutable_regions(0)->add_pools()->mutable_group();
  group.set_id(kGroup);
  group.set_hosts(30);
  group.set_shards(2);
  wire::ProductRoutes& routes = *state.mutable_plan()->add_products();
  routes.set_product(static_cast<uint64_t>(IdOfProduct(kCommon)));
  routes.add_group_pools(1);
  WideFleet fleet(Snapshot::Make(state).value(), 0, 0);
  for (int matcher = 0; matcher < WideFleet::kInRegion; ++matcher) {
    wire::Seat& seat = *fleet.AddPool(matcher, "cpu", "p100/*", 100).add_seats();
    seat.set_shard(uint64_t{1} * matcher << 32 | (matcher == 3 || matcher == 20 ? kGroup : kGroup + 1));
    seat.set_weight(matcher == 3 ? 10 : 20);
  }
  fleet.Wait(2s);
  Ask(fleet, kCommon, 90);
  EXPECT_NEAR(fleet.matcher(3).received, 30, 2);
  EXPECT_EQ(fleet.matcher(3).received + fleet.matcher(20).received, 90);
  for (const int matcher : {3, 20}) fleet.Edit(matcher).mutable_cell()->mutable_pools(0)->set_crowded(true);
  fleet.Turn();
  Ask(fleet, kCommon, 90);
  EXPECT_EQ(fleet.matcher(3).received + fleet.matcher(20).received, 90);
  EXPECT_EQ(fleet.attempts(), 180);
}

TEST(Holders, AGatewayLinksToFewMatchersOfAFarRegionUntilThePlanUsesIt) {
  const auto fleet = Fleet();
  const auto links_after = [&](uint64_t version, RegionSet far) {
    wire::State state = WideFleet::StateWith(2);
    state.set_version(version);
    state.mutable_plan()->mutable_regions(0)->mutable_routes()->set_far_regions(far);
    fleet->Offer(Snapshot::Make(state).value());
    fleet->Wait(3s);
    int links = 0;
    for (int matcher = 0; matcher < WideFleet::kInRegion; ++matcher)
      links += fleet->matcher(6 * WideFleet::kInRegion + matcher).beat_at != kNever ? 1 : 0;
    return links;
  };
  EXPECT_EQ(links_after(2, 0), WideFleet::kInRegion);
  EXPECT_THAT(links_after(3, 1 << 6), testing::AllOf(testing::Ge(2), testing::Le(6)));
  EXPECT_EQ(links_after(4, 0), WideFleet::kInRegion);
}

TEST(Holders, ARequestWaitsForHostsThatAreChangingMatcher) {
  for (const auto fail : {&WideFleet::Kill, &WideFleet::Pause}) {
    const auto fleet = Fleet();
    fleet->AddPool(37, "gpu", "p101/*", 2);
    fleet->Wait(3s);
    (*fleet.*fail)(37);
    fleet->Ask(kScarce);
    fleet->Wait(70ms);
    fleet->AddPool(29, "gpu", "p101/*", 2);
    fleet->Wait(40ms);
    EXPECT_EQ(fleet->answers(), 1);
  }
}

TEST(Holders, AProductWhoseBaselineNobodyHoldsIsRefusedAtOnce) {
  const auto fleet = Fleet();
  fleet->AddPool(3, "gpu", "p101/large", 2);
  fleet->Wait(3s);
  fleet->Ask(kScarce);
  EXPECT_THAT(fleet->refusals(), ElementsAre(v1::Refusal::NO_HOST));
  EXPECT_EQ(fleet->attempts(), 0);
}

TEST(Holders, ACommonProductKeepsToEachApertureAndLoadsTheMatchersAlike) {
  std::vector<uint64_t> received(WideFleet::kInRegion);
  for (int gateway = 0; gateway < WideFleet::kInRegion; ++gateway) {
    const auto fleet = Fleet(0, gateway);
    // Hosts that cannot serve it must draw none of it.
    fleet->AddPool(3, "gpu", "p101/*", 1000);
    fleet->Wait(2s);
    Ask(*fleet, kCommon, 200);
    EXPECT_LE(MatchersUsed(*fleet), 8);
    int brisk = 0;
    for (int matcher = 0; matcher < kMatchers; ++matcher)
      brisk += fleet->matcher(matcher).period < 1s ? 1 : 0;
    EXPECT_LT(brisk, 50) << "the other links beat once a second";
    for (int matcher = 0; matcher < WideFleet::kInRegion; ++matcher)
      received[matcher] += fleet->matcher(matcher).received;
  }
  for (const uint64_t count : received) EXPECT_NEAR(count, 200, 20);
}

TEST(Holders, PoolsGetThePlansSharesOrElseTheirCapacitys) {
  const auto fleet = Fleet();
  const uint64_t large = fleet->AddPool(3, "cpu", "p101/*", 30).pool();
  const uint64_t small = fleet->AddPool(17, "gpu", "p101/*", 10).pool();
  fleet->Wait(1s);
  Ask(*fleet, kScarce, 400);
  EXPECT_NEAR(fleet->matcher(17).received, 100, 5);

  wire::State state = WideFleet::StateWith(2);
  state.set_version(state.version() + 1);
  wire::ProductRoutes& routes = *state.mutable_plan()->add_products();
  routes.set_product(static_cast<uint64_t>(IdOfProduct(kScarce)));
  for (const auto& [pool, share] : {std::pair(large, 100), {small, 900}}) {
    routes.add_pools(state.plan().regions(0).pools_size());
    routes.add_pool_shares(share);
    state.mutable_plan()->mutable_regions(0)->add_pools()->set_pool(pool);
  }
  fleet->Offer(Snapshot::Make(state).value());
  Ask(*fleet, kScarce, 400);
  EXPECT_NEAR(fleet->matcher(17).received, 100 + 360, 10);
}

TEST(Holders, ACrowdedPoolIsPassedOverThoughItsMatcherHasRoomForOthers) {
  const auto fleet = Fleet();
  fleet->AddPool(3, "gpu", "p101/*", 2).set_crowded(true);
  fleet->AddPool(60, "gpu", "p101/*", 2);
  fleet->Wait(1s);
  Ask(*fleet, kScarce, 20);
  EXPECT_EQ(fleet->matcher(60).received, 20);
}

TEST(Holders, AMatcherThatHasYetToListItsPoolsStillGetsWork) {
  const auto fleet = Fleet();
  for (int matcher = 0; matcher < kMatchers; ++matcher) fleet->Edit(matcher).mutable_cell()->clear_pools();
  fleet->Wait(1s);
  Ask(*fleet, kCommon, 20);
  EXPECT_EQ(fleet->answers(), 20);
}

}  // namespace
}  // namespace tariff
