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
