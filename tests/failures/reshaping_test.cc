// Hosts, cells and regions are added, moved and removed while some of the fleet cannot hear of it.
#include "failures/reshaping.h"

#include <gtest/gtest-spi.h>

#include "tariff/economy/random.h"
#include "tariff/policy/allowances.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kTwoCells = R"(
  cell_hosts = 4
  regions.east = { hosts = { gen2 = 8 }, rate = 300 }
)";

void CapAt3Lanes(wire::Policy& policy) { policy.set_fleet_budget_lanes(3); }

void MoveThreeHosts(wire::Policy& policy) {
  FirstPool(policy, 0).set_count(7);
  FirstPool(policy, 1).set_first(7);
  FirstPool(policy, 1).set_count(1);
}

TEST(Reshaping, HostsThatLeaveACellThatIsCutOffAreNotPaidForTwice) {
  Reshaping trial(Script(22s, kTwoCells), WithFirstPolicy(CapAt3Lanes));
  trial.Until(4s);
  trial.CutOffCell(1);
  trial.Until(6s);
  trial.Edit(MoveThreeHosts);
  trial.Until(14s);
  trial.Partition({});
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(9s, 14s), 0.8 * 3);
  EXPECT_LE(trial.MostLanes(2s, 22s), 1.05 * 3);
  EXPECT_GT(trial.Lanes(19s, 22s), 0.9 * 3);
}

TEST(Reshaping, WithNoBudgetDividedTheHostsOfADeadCellServeInAnother) {
  for (const bool at_once : {true, false}) {
    const Scenario scenario = Script(3s, kTwoCells);
    wire::State state = FirstState(FirstPolicy(scenario, Layout(scenario)));
    wire::Policy policy = state.policy();
    policy.mutable_cells()->RemoveLast();
    if (!at_once) state = WithPolicy(state, policy);
    FirstPool(policy, 0).set_count(8);
    state = WithPolicy(state, policy);
    std::vector<wire::Plan::Cell> wanted(1);
    wanted[0].add_pools()->set_allowance(0.9);
    Grant(wanted, state);
    EXPECT_NEAR(Granted(policy, state.plan()).fleet, 8 * 0.9, 1e-6);
  }
}

TEST(Reshaping, RemovingAHostWhileTheStandbyIsDownTakesNothingFromTheRest) {
  for (const uint32_t staying : {5, 3}) {
    Reshaping trial(Script(12s, kOneRegion));
    trial.Until(2s);
    trial.engine().Kill(trial.cell(0).matchers[1]);
    trial.Until(4s);
    trial.Edit([&](wire::Policy& policy) { FirstPool(policy, 0).set_count(staying); });
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(5s), 0);
    EXPECT_GT(trial.Lanes(9s, 12s), 0.9 * 0.9 * staying);
  }
}

TEST(Reshaping, RemovingADeadCellTakesNothingFromTheOther) {
  for (const double budget : {1.0, 0.5}) {
    Reshaping trial(Script(12s, kTwoCells),
                    WithFirstPolicy([&](wire::Policy& policy) { policy.set_fleet_budget(budget); }));
    trial.Until(2s);
    trial.KillCell(1);
    trial.Until(4s);
    trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(4s), 0);
    EXPECT_GT(trial.Lanes(9s, 12s), 0.9 * 4 * std::min(budget, 0.9));
  }
}

TEST(Reshaping, RemovingDeadCellsOneByOneTakesNothingFromTheRest) {
  for (const double budget : {1.0, 0.6}) {
    Reshaping trial(Script(18s, "cell_hosts = 2\nregions.east = { hosts = { gen2 = 12 }, rate = 300 }"),
                    WithFirstPolicy([&](wire::Policy& policy) { policy.set_fleet_budget(budget); }));
    trial.Until(2s);
    for (const int cell : {3, 4, 5}) trial.KillCell(cell);
    for (const Duration at : {6s, 8s, 10s}) {
      trial.Until(at);
      trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
    }
    trial.run().Finish();
    EXPECT_GT(trial.Lanes(15s, 18s), 0.9 * 6 * std::min(budget, 0.9)) << budget;
  }
}

TEST(Reshaping, ARaiseThatIsTakenBackBesideARemovedDeadCellTakesNothingFromTheRest) {
  Reshaping trial(Script(
      20s, "cell_hosts = 4\nfleet_budget = 0.6\nregions.east = { hosts = { gen2 = 12 }, rate = 400 }"));
  trial.Until(2s);
  trial.KillCell(2);
  trial.Until(5s);
  trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
  for (const auto& [at, budget] : {std::pair(10s, 1.0), std::pair(13s, 0.6)}) {
    trial.Until(at);
    trial.Edit([share = budget](wire::Policy& policy) { policy.set_fleet_budget(share); });
  }
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(17s, 20s), 0.9 * trial.Lanes(8s, 10s));
}

constexpr std::string_view kThreeCellsUnderACut = R"(
  cell_hosts = 4
  fleet_budget = 0.6
  regions.east = { hosts = { gen2 = 12 }, rate = 400 }
)";
// It may only be cut off.
constexpr double kOfTheDeadCell = 4 * 0.6;

void RemoveTheLastCellOnceItIsDead(Reshaping& trial) {
  trial.Until(2s);
  trial.KillCell(2);
  trial.Until(5s);
  trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
  trial.Until(10s);
}

// As `apply` does, if `lanes` is the present budget.
void AddHostsUnderALimit(Reshaping& trial, double lanes) {
  trial.Edit([&](wire::Policy& policy) {
    policy.set_fleet_budget_lanes(lanes);
    *policy.add_cells() = policy.cells(1);
    policy.mutable_cells(2)->set_name("new");
    policy.mutable_cells(2)->set_matchers(0, "new:1");
    policy.mutable_cells(2)->set_matchers(1, "new:2");
    FirstPool(policy, 2).set_first(20);
  });
}

void RestoreTheNewest(Reshaping& trial) {
  const std::vector<NodeId> members = trial.run().fleet().layout().Find(Kind::kStore);
  for (const NodeId member : members) trial.engine().Kill(member);
  trial.run().fleet().store().Restore(Snapshot::Make(RestoredState(trial.newest(), Version{1000})).value());
  trial.Until(trial.run().now() + 1s);
  for (const NodeId member : members) trial.engine().Start(member);
}

TEST(Reshaping, ALimitInLanesBesideARemovedDeadCellTakesNoDepthIfItOnlyKeepsTheBudget) {
  Reshaping trial(Script(18s, kThreeCellsUnderACut));
  RemoveTheLastCellOnceItIsDead(trial);
  AddHostsUnderALimit(trial, 4.8);
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(15s, 18s), 0.9 * trial.Lanes(8s, 10s));
  EXPECT_LE(trial.MostLanes(11s, 18s), 1.05 * 4.8);
}

TEST(Reshaping, ALimitInLanesBesideARemovedDeadCellCountsItIfItIsACut) {
  Reshaping trial(Script(18s, kThreeCellsUnderACut));
  RemoveTheLastCellOnceItIsDead(trial);
  AddHostsUnderALimit(trial, 4.5);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(15s, 18s), 1.05 * 4.5 - kOfTheDeadCell);
}

TEST(Reshaping, ALimitInLanesBesideARemovedDeadCellCountsItOnceTheOperatorStatesIt) {
  Reshaping trial(Script(20s, kThreeCellsUnderACut));
  RemoveTheLastCellOnceItIsDead(trial);
  AddHostsUnderALimit(trial, 4.8);
  // As `tariff budget --lanes` does.
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(1); });
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(17s, 20s), 1.05 * 4.8 - kOfTheDeadCell);
}

TEST(Reshaping, ARestoreBesideARemovedDeadCellTakesNothingFromTheRest) {
  Reshaping trial(Script(28s, kThreeCellsUnderACut));
  RemoveTheLastCellOnceItIsDead(trial);
  RestoreTheNewest(trial);
  trial.Until(20s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(0.8); });
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(17s, 20s), 0.9 * trial.Lanes(8s, 10s));
  EXPECT_LE(trial.MostLanes(21s, 28s), 1.05 * 12 * 0.6 - kOfTheDeadCell);
}

// Lost versions may have given either of them all that both had.
TEST(KnownBug, RetiringOneOfTwoRemovedCellsAfterARestoreTakesDepthFromTheRest) {
  Reshaping trial(Script(
      28s, "cell_hosts = 3\nfleet_budget = 0.6\nregions.east = { hosts = { gen2 = 12 }, rate = 300 }"));
  trial.Until(2s);
  const std::string retired = trial.newest().policy().cells(3).name();
  for (const int cell : {2, 3}) trial.KillCell(cell);
  trial.Until(5s);
  trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->DeleteSubrange(2, 2); });
  trial.Until(10s);
  RestoreTheNewest(trial);
  trial.Until(20s);
  trial.Edit([&](wire::Policy& policy) { policy.add_retired(retired); });
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(17s, 20s), 0.9 * trial.Lanes(8s, 10s));
  EXPECT_EQ(trial.Unanswered(20s), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(trial.Lanes(25s, 28s), 0.9 * trial.Lanes(8s, 10s)), "Lanes");
}

TEST(Reshaping, ARemovedCellConfirmsThatThoughItsMatchersRestartAfterwards) {
  Reshaping trial(Script(24s, kTwoCells), WithFirstPolicy(CapAt3Lanes));
  trial.Until(3s);
  for (const NodeId matcher : trial.cell(1).matchers) trial.engine().Kill(matcher);
  trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
  trial.Until(5s);
  trial.Edit([](wire::Policy& policy) { policy.set_sample_share(0); });
  trial.Until(7s);
  for (const NodeId matcher : trial.cell(1).matchers) trial.engine().Start(matcher);
  trial.run().Finish();
  EXPECT_EQ(trial.newest().plan().handovers_size(), 0);
  // Restarted matchers first wait out the pledges that they may have given.
  EXPECT_GT(trial.Lanes(21s, 24s), 0.95 * 3);
}

void AddACellThatNeverStarts(wire::Policy& policy) {
  wire::Policy::Cell& added = *policy.add_cells() = policy.cells(0);
  added.set_name("east-1");
  added.set_matchers(0, "nowhere:1");
  added.set_matchers(1, "nowhere:2");
  FirstPool(policy, 1).set_first(6);
}

TEST(Reshaping, ACellThatIsListedAndNeverStartedTakesNothing) {
  Reshaping trial(Script(14s, "regions.east = { hosts = { gen2 = 6 }, rate = 700 }"),
                  WithFirstPolicy(CapAt3Lanes));
  trial.Until(3s);
  trial.Edit(AddACellThatNeverStarts);
  trial.Until(9s);
  trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(trial.Lanes(6s, 9s), 0.95 * 3);
  EXPECT_GT(trial.Lanes(11s, 14s), 0.95 * 3);
}

TEST(Reshaping, ACellThatNeverStartedTakesNothingWhenTheBudgetIsLiftedAndPutBack) {
  Reshaping trial(Script(16s, "regions.east = { hosts = { gen2 = 6 }, rate = 400 }"),
                  WithFirstPolicy(CapAt3Lanes));
  trial.Until(3s);
  trial.Edit(AddACellThatNeverStarts);
  trial.Until(6s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(100); });
  trial.Until(9s);
  trial.Edit(CapAt3Lanes);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(trial.Lanes(7s, 9s), 0.95 * 0.9 * 6);
  EXPECT_GT(trial.Lanes(13s, 16s), 0.95 * 3);
}

TEST(Reshaping, HostsThatWereGivenToACellThatNeverStartedStrandNothingOnceTheyAreBack) {
  Reshaping trial(Script(16s, "regions.east = { hosts = { gen2 = 6 }, rate = 400 }"));
  const wire::Policy first = trial.newest().policy();
  trial.Until(3s);
  trial.Edit([](wire::Policy& policy) {
    AddACellThatNeverStarts(policy);
    for (const int cell : {0, 1}) FirstPool(policy, cell).set_count(3);
    FirstPool(policy, 1).set_first(3);
  });
  trial.Until(6s);
  trial.Edit([&](wire::Policy& policy) { policy = first; });
  trial.Until(9s);
  trial.Edit(CapAt3Lanes);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(trial.Lanes(13s, 16s), 0.95 * 3);
}

TEST(Reshaping, ACutIsMadeUpForThoughOtherHostsHaveReplacedTheCellThatMissedIt) {
  const Scenario scenario =
      Script(20s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 12 }, rate = 300 }");
  Reshaping trial(scenario, WithFirstPolicy([](wire::Policy& policy) {
                    policy.set_fleet_budget(0.8);
                    for (const int cell : {0, 1}) FirstPool(policy, cell).set_count(2);
                  }));
  trial.Until(4s);
  trial.CutOffCell(2);
  trial.Until(6s);
  trial.Edit([](wire::Policy& policy) {
    policy.mutable_cells()->RemoveLast();
    for (const int cell : {0, 1}) FirstPool(policy, cell).set_count(4);
  });
  trial.Until(9s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(0.6); });
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(14s, 20s), 1.05 * 0.6 * 8);
}

TEST(Reshaping, ALostRegionTakesNoMoreWhenTheBudgetIsLiftedAndPutBack) {
  Reshaping trial(Script(20s, kThreeRegions, R"({ at_s = 3, do = "kill", role = "all", region = "north" })"),
                  WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget(0.5); }));
  for (const auto& [at, budget] : {std::pair(9s, 1.0), std::pair(12s, 0.5)}) {
    trial.Until(at);
    trial.Edit([share = budget](wire::Policy& policy) { policy.set_fleet_budget(share); });
  }
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(17s, 20s), 0.95 * trial.Lanes(7s, 9s));
}

TEST(Reshaping, ACellThatGrewAfterTheBackupAndIsCutOffLeavesTheOthersWhatTheyHad) {
  Reshaping trial(Script(20s, kTwoCells), WithFirstPolicy([](wire::Policy& policy) {
                    CapAt3Lanes(policy);
                    FirstPool(policy, 1).set_count(1);
                  }));
  const wire::State backup = trial.newest();
  trial.Edit([](wire::Policy& policy) { FirstPool(policy, 1).set_count(4); });
  trial.Until(8s);
  trial.CutOffCell(1);
  trial.Until(10s);
  const std::vector<NodeId> members = trial.run().fleet().layout().Find(Kind::kStore);
  for (const NodeId member : members) trial.engine().Kill(member);
  trial.run().fleet().store().Restore(Snapshot::Make(RestoredState(backup, Version{1000})).value());
  trial.Until(11s);
  for (const NodeId member : members) trial.engine().Start(member);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(2s, 20s), 1.05 * 3);
  EXPECT_GT(trial.Lanes(16s, 20s), 0.85 * 3);
}

TEST(Reshaping, MatchersThatAreListedInEitherOrderLend) {
  Reshaping trial(Script(12s, kOneRegion, R"({ at_s = 7, fraction = 0.3, do = "kill" })"),
                  WithFirstPolicy(CapAt3Lanes));
  trial.Until(3s);
  trial.Edit([](wire::Policy& policy) { policy.mutable_cells(0)->mutable_matchers()->SwapElements(0, 1); });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_LE(trial.MostLanes(2s, 12s), 1.05 * 3);
  EXPECT_GT(trial.Lanes(9s, 12s), 0.9 * 3);
}

constexpr int kNorth = 2;
constexpr std::string_view kLight = R"(
  regions.east = { hosts = { gen2 = 4 }, rate = 150, rtt_ms = { west = 40, north = 30 } }
  regions.west = { hosts = { gen2 = 4 }, rate = 150, rtt_ms = { north = 50 } }
  regions.north = { hosts = { gen2 = 4 }, rate = 150 }
)";
constexpr std::string_view kNorthCutOff =
    R"({ at_s = 3, for_s = 10, do = "isolate", role = "all", region = "north", from = "other_regions" },)";

TEST(MissedCut, IsMadeUpForFromDepthWhichReturnsAfterwards) {
  Reshaping trial(
      Script(19s, kLight, std::string(kNorthCutOff) + R"({ at_s = 5, do = "budget", value = 0.5 })"));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Lanes(8s, 13s, kNorth), 2.5) << "it has not heard of the cut";
  EXPECT_LE(trial.MostLanes(7s, 19s), 1.05 * 6);
  EXPECT_EQ(trial.Unanswered(4s), 0);
  EXPECT_GT(trial.Lanes(16s, 19s), 0.93 * 6);
}

TEST(MissedCut, LeavesTheOthersRoomForThatRegionsUsersWithoutAPlanner) {
  Reshaping trial(Script(16s, kLight, R"(
    { at_s = 3, for_s = 6, do = "isolate", role = "all", region = "north", from = "other_regions" },
    { at_s = 5, do = "budget", value = 0.3 },
    { at_s = 8, do = "kill", role = "control" },
    { at_s = 8.9, do = "kill", role = "all", region = "north" })"));
  trial.Finish();
  EXPECT_LT(trial.Lanes(7s, 8s, kEast), 0.7);
  EXPECT_EQ(trial.Unanswered(4s, 8s), 0);
  EXPECT_EQ(trial.Unanswered(11s), 0);
}

// Edits that keep every host in its cell, or list it in none.
void EditAtRandom(Random& random, const wire::Policy& first, wire::Policy& policy) {
  const auto below = [&](int count) { return static_cast<int>(random.Next() % count); };
  const int cell = below(policy.cells_size());
  const std::string region = policy.cells(cell).region();
  switch (below(6)) {
    case 0:
      return policy.mutable_regions()->SwapElements(0, below(policy.regions_size()));
    case 1:
      return FirstPool(policy, cell).set_count(1 + below(FirstPool(policy, cell).count()));
    case 2:
      if (policy.cells_size() > 2) policy.mutable_cells()->DeleteSubrange(cell, 1);
      return;
    case 3:
      // The first cell of a region takes numbers from the second.
      if (cell == 0 || policy.cells(cell - 1).region() != region || FirstPool(policy, cell).count() < 2)
        return;
      FirstPool(policy, cell).set_first(FirstPool(policy, cell).first() + 1);
      FirstPool(policy, cell).set_count(FirstPool(policy, cell).count() - 1);
      return FirstPool(policy, cell - 1)
          .set_count(FirstPool(policy, cell).first() - FirstPool(policy, cell - 1).first());
    case 4: {
      if (region != "north" || policy.cells(0).region() == region) return;
      auto& cells = *policy.mutable_cells();
      cells.erase(std::ranges::find(cells, region, &wire::Policy::Cell::region), cells.end());
      auto& regions = *policy.mutable_regions();
      regions.erase(std::ranges::find(regions, region, &wire::Policy::Region::name));
      for (wire::Policy::Region& other : regions) other.mutable_rtt_ms()->erase(region);
      return;
    }
    default:
      policy = first;
  }
}

class RandomReshaping : public ::testing::TestWithParam<int> {};

TEST_P(RandomReshaping, KeepsTheBudgetAndLeavesNothingBehind) {
  constexpr double kBudget = 7;
  Scenario scenario = Script(28s, "cell_hosts = 3\n" + std::string(R"(
    regions.east = { hosts = { gen2 = 6 }, rate = 200, rtt_ms = { west = 40, north = 30 } }
    regions.west = { hosts = { gen2 = 6 }, rate = 200, rtt_ms = { north = 50 } }
    regions.north = { hosts = { gen2 = 6 }, rate = 200 })"));
  scenario.seed = GetParam();
  Reshaping trial(scenario,
                  WithFirstPolicy([&](wire::Policy& policy) { policy.set_fleet_budget_lanes(kBudget); }));
  const wire::Policy first = trial.newest().policy();
  Random random(Random::Mix(scenario.seed));
  trial.Until(3s);
  const NodeId matcher = trial.cell(static_cast<int>(random.Next() % 6)).matchers[random.Next() % 2];
  trial.engine().Kill(matcher);
  if (scenario.seed % 2 == 0) {
    trial.CutOffCell(static_cast<int>(random.Next() % 6));
  } else {
    trial.CutOff(kNorth);
  }
  for (Duration at = 5s; at < 15s; at += 1500ms) {
    trial.Until(at);
    trial.Edit([&](wire::Policy& policy) { EditAtRandom(random, first, policy); });
  }
  trial.Until(16s);
  trial.Partition({});
  trial.engine().Start(matcher);
  trial.Edit([&](wire::Policy& policy) { policy = first; });
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(2s, 28s), 1.05 * kBudget);
  EXPECT_EQ(trial.Unanswered(24s), 0);
  EXPECT_GT(trial.Lanes(25s, 28s), 0.85 * kBudget);
}

INSTANTIATE_TEST_SUITE_P(, RandomReshaping, ::testing::Range(1, 13));

}  // namespace
}  // namespace tariff::lab
