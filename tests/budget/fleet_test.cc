#include "budget/fleet.h"

#include <gtest/gtest.h>

#include <vector>

#include "budget/faults.h"

namespace tariff::budget {
namespace {

using namespace std::chrono_literals;
using enum Fleet::Kind;

// Each test begins on a fleet that has settled, and none may pass a budget.
class Leases : public testing::Test {
 protected:
  Fleet& Settled(const Fleet::Options& options, Duration after = 12s) {
    fleet_.emplace(options).Run(after);
    return *fleet_;
  }
  void TearDown() override {
    EXPECT_LE(fleet_->peak_leased(), 1 + 1e-6);
    EXPECT_LE(fleet_->peak_spend(), 1.05);
  }

 private:
  std::optional<Fleet> fleet_;
};

TEST_F(Leases, ACalmFleetSpendsItsWholeCapAndWritesNothing) {
  Fleet& fleet = Settled({.regions = 3, .region_cap = 12, .fleet_cap = 30});
  const int writes = fleet.writes();
  const int64_t messages = fleet.lease_messages();
  EXPECT_GT(fleet.Run(20s).leased, 0.999);
  EXPECT_GT(fleet.peak_spend(), 1.04);
  EXPECT_EQ(fleet.writes(), writes);
  // A holding and a grant, twice a second, for each of nine matchers and two caps.
  EXPECT_LE(fleet.lease_messages() - messages, 2 * 41 * 9 * 2);
}

TEST_F(Leases, NoneIsNeededWhereNoBudgetIsDivided) {
  Fleet& fleet = Settled({.regions = 2});
  EXPECT_GT(fleet.Run(5s).leased, 0.999);
  EXPECT_EQ(fleet.lease_messages(), 0);
  EXPECT_EQ(fleet.writes(), 1);
}

TEST_F(Leases, ANewFleetHasItsCapWithinASecondAndAHalf) {
  Fleet& fleet = Settled({.region_cap = 12}, 1500ms);
  EXPECT_GT(fleet.Run(5s).leased, 0.99);
}

TEST_F(Leases, HalfOfTheHostsFailEveryTwoSecondsUnderACapThatBaselinesOverfill) {
  Fleet& fleet = Settled({.matchers = 2, .hosts = 16, .region_cap = 3.2, .need = 3.5});
  EXPECT_GT(Churn(fleet).spent, 0.97);
}

TEST_F(Leases, HostsTakeTheBudgetOfTheirDeadMatchersAlong) {
  Fleet& fleet = Settled({.matchers = 6, .hosts = 48, .region_cap = 28});
  fleet.Kill(fleet.Pick(fleet.All(kMatcher), 0.66));
  fleet.Run(500ms);
  EXPECT_GT(fleet.Run(10s).leased, 0.999);
}

TEST_F(Leases, APlannerIsReplacedWithoutALapse) {
  Fleet& fleet = Settled({.regions = 3, .fleet_cap = 36});
  fleet.Kill({fleet.planner()});
  EXPECT_GT(fleet.Run(15s).leased, 0.999);
}

TEST_F(Leases, HostsTakeTheBudgetOfMatchersThatDieWithThePlannerAlong) {
  Fleet& fleet = Settled({.region_cap = 12, .need = 10});
  fleet.Kill({fleet.planner()});
  fleet.Kill(fleet.Pick(fleet.All(kMatcher), 0.6));
  fleet.Run(4500ms);
  EXPECT_GT(fleet.Run(10s).leased, 0.995);
}

TEST_F(Leases, AMatcherThatIsCutOffWithSomeOfItsHostsKeepsOnlyTheirPart) {
  Fleet& fleet = Settled({.matchers = 1, .region_cap = 6, .need = 5});
  Fleet::Nodes island = fleet.Pick(fleet.All(kHost), 1. / 3);
  island.push_back(fleet.All(kMatcher)[0]);
  fleet.Add(kMatcher, 0);
  fleet.Isolate(island);
  fleet.Run(8s);
  fleet.Kill(island);
  fleet.Run(500ms);
  EXPECT_GT(fleet.Leased(0), 3.75);
}

TEST_F(Leases, HostsAreAdmittedSoonAfterThePlannersRegionIsLost) {
  Fleet& fleet = Settled({.regions = 3, .fleet_cap = 36});
  fleet.Isolate(fleet.Region(0));
  fleet.Kill(fleet.All(kHost, 1));
  fleet.Start(fleet.All(kHost, 1));
  fleet.Run(4500ms);
  EXPECT_GT(fleet.Leased(1), 11);
}

TEST_F(Leases, ASilentRegionKeepsOnlyItsFloorAfterTenSecondsAndACommandFreesThat) {
  Fleet& fleet = Settled({.regions = 3, .fleet_cap = 36});
  const Fleet::Nodes lost = fleet.Region(0);
  ASSERT_EQ(std::ranges::count(lost, fleet.planner()), 1);
  fleet.Isolate(lost);
  fleet.Run(10s);
  // The planner's last grants may no longer make room for the users of regions that it has ceased to hear.
  EXPECT_GT(fleet.Leased(0), 7.4);
  EXPECT_LT(fleet.Leased(0), 7.81);
  EXPECT_GT(fleet.Leased(1) + fleet.Leased(2), 26.5);
  fleet.Kill(lost);
  fleet.FreeFloors(0);
  fleet.Run(1s);
  EXPECT_NEAR(fleet.Leased(1) + fleet.Leased(2), 36, 0.01);
}

TEST_F(Leases, AFloorHasRoomForItsBaselinesAndHalfOfAnotherRegions) {
  Fleet& fleet = Settled({.regions = 3, .fleet_cap = 36});
  fleet.Isolate(fleet.Region(1));
  fleet.Run(10s);
  EXPECT_NEAR(fleet.Leased(1), 7.8, 0.01);
  EXPECT_GT(fleet.Leased(0) + fleet.Leased(2), 27.9);
}

TEST_F(Leases, TheFloorOfASilentRegionIsFreeOnceItHasExpiredThere) {
  Fleet& fleet = Settled({.regions = 2, .matchers = 1, .hosts = 4, .fleet_cap = 3, .need = 0.5});
  fleet.Isolate(fleet.Region(1));
  fleet.Run(kFloorTerm - 10s);
  EXPECT_NEAR(fleet.Leased(1), 1.3, 0.01);
  fleet.Run(20s);
  EXPECT_EQ(fleet.Leased(1), 0);
  EXPECT_NEAR(fleet.Leased(0), 3, 0.01);
}

TEST_F(Leases, BaselinesOutlastTenMinutesWithoutCoordinatorsWhileMatchersRestartAndHostsDie) {
  Fleet& fleet = Settled({.hosts = 18, .region_cap = 12, .need = 3});
  EXPECT_GT(Darkness(fleet).baselines, 0.9995);
  EXPECT_EQ(fleet.Run(5s).baselines, 1);
  fleet.SetStoreUp(true);
  fleet.Start(fleet.Everyone());
  fleet.Run(5s);
  EXPECT_GT(fleet.Run(5s).leased, 0.99);
}

TEST_F(Leases, TheyGoOnWithoutTheStoreWhileEveryHostAndMatcherRestarts) {
  Fleet& fleet = Settled({.region_cap = 12});
  fleet.SetStoreUp(false);
  for (const Fleet::Kind kind : {kMatcher, kHost}) fleet.Kill(fleet.All(kind));
  fleet.Run(200ms);
  fleet.Start(fleet.Everyone());
  fleet.Run(1s);
  EXPECT_GT(fleet.Run(10s).leased, 0.99);
}

TEST_F(Leases, AFleetThatHasForgottenEverythingStrandsNothing) {
  Fleet& fleet = Settled({.regions = 2, .fleet_cap = 24});
  fleet.Kill(fleet.Everyone());
  fleet.Start(fleet.Everyone());
  fleet.Run(4s);
  EXPECT_GT(fleet.Run(10s).leased, 0.99);
}

TEST_F(Leases, MoreHostsAndMatchersBringNoBudgetAndGetTheirPart) {
  Fleet& fleet = Settled({.region_cap = 12});
  const Fleet::Nodes first = fleet.All(kHost);
  for (int i = 0; i < 48; ++i) fleet.Add(i < 3 ? kMatcher : kHost, 0);
  fleet.Run(8s);
  fleet.Kill(first);
  fleet.Run(500ms);
  EXPECT_GT(fleet.Run(5s).leased, 0.99);
}

TEST_F(Leases, ACutAndARaiseNeedNoPlanner) {
  Fleet& fleet = Settled({.regions = 2});
  // The first divides the budget.
  for (const double lanes : {20., 5., 30.}) {
    fleet.Start(fleet.Everyone());
    fleet.SetCap(-1, lanes);
    fleet.Kill({fleet.planner()});
    fleet.Run(400ms);
    fleet.Kill(fleet.All(kCoordinator));
    fleet.Run(500ms);
    EXPECT_NEAR(fleet.Leased(0) + fleet.Leased(1), lanes, 0.01 * lanes);
  }
}

TEST_F(Leases, OthersMakeUpForACutThatARegionHasMissed) {
  Fleet& fleet = Settled({.regions = 3, .fleet_cap = 48, .need = 3});
  fleet.Isolate(fleet.Region(2));
  fleet.SetCap(-1, 24);
  fleet.Run(kSilence + 500ms);
  EXPECT_NEAR(fleet.Leased(2), 16, 0.01);
  // The planner also counts grants that never arrived, but leaves the baselines alone.
  EXPECT_LE(fleet.Leased(0) + fleet.Leased(1), 8.01);
  EXPECT_GE(fleet.Leased(0) + fleet.Leased(1), 5.99);
}

class RandomLeaseFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomLeaseFaults, NoSecondPassesABudgetAndAllOfItIsLeasedAfterwards) {
  constexpr uint64_t kSeedsInATest = 10;
  for (uint64_t seed = GetParam() * kSeedsInATest; seed < (GetParam() + 1) * kSeedsInATest; ++seed) {
    Fleet fleet(RandomOptions(seed));
    RandomFaults(fleet, seed);
    fleet.Run(kElection + kLeaseTerm + 2 * kEscrowTerm);
    EXPECT_GT(fleet.Run(3s).leased, 0.98) << "seed " << seed;
    EXPECT_LE(fleet.peak_leased(), 1 + 1e-6) << "seed " << seed;
    EXPECT_LE(fleet.peak_spend(), 1.05) << "seed " << seed;
  }
}

Fleet::Options SplitOptions(uint64_t seed) {
  Fleet::Options options = RandomOptions(seed);
  options.regions = 1;
  options.bursty = false;
  options.one_shard = seed % 4 != 0;
  return options;
}

TEST(LentFloors, AreNotSpentTwiceOnceTheirFirstHoldersWillsAreRevoked) {
  constexpr uint64_t kSeed = 201873;
  Fleet fleet(SplitOptions(kSeed));
  RandomSplits(fleet, kSeed);
  fleet.Run(3s);
  EXPECT_LE(fleet.peak_spend(), 1.05);
  EXPECT_LE(fleet.peak_leased(), 1 + 1e-6);
}

TEST_P(RandomLeaseFaults, NoHeirLendsWhatAnotherDoes) {
  constexpr uint64_t kSeedsInATest = 15;
  // Each of these has shown an overspend.
  const std::vector<std::vector<uint64_t>> found = {{244, 101087}, {359, 101447}, {396},  {455},
                                                    {943},         {2116},        {2663}, {2892}};
  std::vector<uint64_t> seeds = found.at(GetParam());
  for (uint64_t i = 0; i < kSeedsInATest; ++i) seeds.push_back(GetParam() * kSeedsInATest + i);
  for (const uint64_t seed : seeds) {
    Fleet fleet(SplitOptions(seed));
    RandomSplits(fleet, seed);
    fleet.Run(kElection + kLeaseTerm + 2 * kEscrowTerm);
    EXPECT_GT(fleet.Run(3s).leased, 0.98) << "seed " << seed;
    EXPECT_LE(fleet.peak_leased(), 1 + 1e-6) << "seed " << seed;
    EXPECT_LE(fleet.peak_spend(), 1.05) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLeaseFaults, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace tariff::budget
