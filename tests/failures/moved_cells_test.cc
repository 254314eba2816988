// Hosts and cells are listed, moved and removed while some of the fleet cannot hear of it.
#include "failures/cells.h"
#include "failures/known.h"

namespace tariff::lab {
namespace {

void CapAt3Lanes(wire::Policy& policy) { policy.set_fleet_budget_lanes(3); }

void MoveThreeHosts(wire::Policy& policy) {
  FirstPool(policy, 0).set_count(7);
  FirstPool(policy, 1).set_first(7);
  FirstPool(policy, 1).set_count(1);
}

TEST(Reshaping, HostsThatLeaveACellThatIsCutOffAreNotPaidForTwice) {
  Cells trial(Script(22s, kTwoCells), CapAt3Lanes);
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
    Cells trial(Script(5s, kTwoCells));
    trial.Kill(trial.cell(1).matchers);
    if (!at_once) trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
    trial.Edit([&](wire::Policy& policy) {
      if (at_once) policy.mutable_cells()->RemoveLast();
      FirstPool(policy, 0).set_count(8);
    });
    trial.run().Finish();
    EXPECT_NEAR(trial.Allowances(), 8 * 0.9, 1e-6);
    EXPECT_EQ(trial.Metric(Kind::kMatcher, "tariff_matcher_attached_hosts"), 8);
  }
}

TEST(Reshaping, RemovingAHostWhileTheStandbyIsDownTakesNothingFromTheRest) {
  for (const uint32_t staying : {5, 3}) {
    Cells trial(Script(12s, kOneRegion));
    trial.Until(2s);
    trial.engine().Kill(trial.cell(0).matchers[1]);
    trial.Until(4s);
    trial.Edit([&](wire::Policy& policy) { FirstPool(policy, 0).set_count(staying); });
    trial.StopUnlisted();
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(5s), 0);
    EXPECT_GT(trial.Lanes(9s, 12s), 0.9 * 0.9 * staying);
  }
}

TEST(KnownBugOfReshaping, RemovingADeadCellTakesNothingFromTheOther) {
  for (const double budget : {1.0, 0.5}) {
    Cells trial(Script(12s, kTwoCells), [&](wire::Policy& policy) { policy.set_fleet_budget(budget); });
    trial.Until(2s);
    trial.KillCell(1);
    trial.Until(4s);
    trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
    trial.run().Finish();
    KNOWN_TO_FAIL_IF(budget < 1, EXPECT_EQ(trial.Unanswered(4s), 0));
    KNOWN_TO_FAIL_IF(budget < 1, EXPECT_GT(trial.Lanes(9s, 12s), 0.9 * 4 * std::min(budget, 0.9)));
  }
}

TEST(Reshaping, RemovingDeadCellsOneByOneTakesNothingFromTheRest) {
  for (const double budget : {1.0, 0.6}) {
    Cells trial(Script(18s, "cell_hosts = 2\nregions.east = { hosts = { gen2 = 12 }, rate = 300 }"),
                [&](wire::Policy& policy) { policy.set_fleet_budget(budget); });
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

TEST(KnownBugOfReshaping, ARaiseThatIsTakenBackBesideARemovedDeadCellTakesNothingFromTheRest) {
  Cells trial(Script(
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
  KNOWN_TO_FAIL(EXPECT_GT(trial.Lanes(17s, 20s), 0.9 * trial.Lanes(8s, 10s)));
}

constexpr std::string_view kThreeCellsUnderACut = R"(
  cell_hosts = 4
  fleet_budget = 0.6
  regions.east = { hosts = { gen2 = 12 }, rate = 400 }
)";

// The planner cannot tell this from a dead one, and it goes on spending.
void RemoveTheWorkingCellOnceItIsCutOff(Cells& trial) {
  trial.Until(2s);
  const int cell = trial.WorkingCell();
  trial.CutOffCell(cell);
  trial.Until(5s);
  trial.Edit([&](wire::Policy& policy) { policy.mutable_cells()->DeleteSubrange(cell, 1); });
  trial.Until(10s);
}

void RemoveTheLastCellOnceItIsDead(Cells& trial) {
  trial.Until(2s);
  trial.KillCell(2);
  trial.Until(5s);
  trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
  trial.Until(10s);
}

// As `apply` does, if `lanes` is the present budget.
void AddHostsUnderALimit(Cells& trial, double lanes) {
  trial.Edit([&](wire::Policy& policy) {
    policy.set_fleet_budget_lanes(lanes);
    *policy.add_cells() = policy.cells(1);
    policy.mutable_cells(2)->set_name("new");
    policy.mutable_cells(2)->set_matchers(0, "new:1");
    policy.mutable_cells(2)->set_matchers(1, "new:2");
    FirstPool(policy, 2).set_first(20);
  });
}

TEST(Reshaping, ALimitInLanesBesideARemovedDeadCellTakesNoDepthIfItOnlyKeepsTheBudget) {
  Cells trial(Script(18s, kThreeCellsUnderACut));
  RemoveTheLastCellOnceItIsDead(trial);
  AddHostsUnderALimit(trial, 4.8);
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(15s, 18s), 0.9 * trial.Lanes(8s, 10s));
  EXPECT_LE(trial.MostLanes(11s, 18s), 1.05 * 4.8);
}

TEST(Reshaping, ALimitInLanesBesideARemovedSilentCellCountsItIfItIsACut) {
  Cells trial(Script(18s, kThreeCellsUnderACut));
  RemoveTheWorkingCellOnceItIsCutOff(trial);
  AddHostsUnderALimit(trial, 4.5);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(15s, 18s), 1.05 * 4.5);
}

TEST(Reshaping, ALimitInLanesBesideARemovedSilentCellCountsItOnceTheOperatorStatesIt) {
  Cells trial(Script(20s, kThreeCellsUnderACut));
  RemoveTheWorkingCellOnceItIsCutOff(trial);
  AddHostsUnderALimit(trial, 4.8);
  // As `tariff budget --lanes` does.
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(1); });
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(17s, 20s), 1.05 * 4.8);
}

TEST(Reshaping, ARestoreBesideARemovedDeadCellTakesNothingFromTheRest) {
  for (const auto remove : {RemoveTheLastCellOnceItIsDead, RemoveTheWorkingCellOnceItIsCutOff}) {
    Cells trial(Script(28s, kThreeCellsUnderACut));
    remove(trial);
    trial.Restore(wire::State(trial.newest()), Version{1000});
    trial.Until(20s);
    trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(0.8); });
    trial.run().Finish();
    EXPECT_GT(trial.Lanes(17s, 20s), 0.9 * trial.Lanes(8s, 10s));
    EXPECT_LE(trial.MostLanes(21s, 28s), 1.05 * 12 * 0.6);
  }
}

TEST(Reshaping, RetiringOneOfTwoRemovedCellsAfterARestoreTakesNothingFromTheRest) {
  Cells trial(Script(
      28s, "cell_hosts = 3\nfleet_budget = 0.6\nregions.east = { hosts = { gen2 = 12 }, rate = 300 }"));
  trial.Until(2s);
  for (const int cell : {2, 3}) trial.KillCell(cell);
  trial.Until(5s);
  trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->DeleteSubrange(2, 2); });
  trial.Until(10s);
  trial.Restore(wire::State(trial.newest()), Version{1000});
  trial.Until(20s);
  for (const NodeId matcher : trial.cell(3).matchers)
    trial.Retire(trial.run().fleet().layout().nodes[matcher].OwnName());
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(17s, 20s), 0.9 * trial.Lanes(8s, 10s));
  EXPECT_EQ(trial.Unanswered(20s), 0);
  EXPECT_GT(trial.Lanes(25s, 28s), 0.9 * trial.Lanes(8s, 10s));
}

TEST(Reshaping, ARemovedCellConfirmsThatThoughItsMatchersRestartAfterwards) {
  Cells trial(Script(24s, kTwoCells), CapAt3Lanes);
  trial.Until(3s);
  trial.Kill(trial.cell(1).matchers);
  trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
  trial.Until(5s);
  trial.Edit([](wire::Policy& policy) { policy.set_sample_share(0); });
  trial.Until(7s);
  trial.Start(trial.cell(1).matchers);
  trial.Until(23s);
  EXPECT_TRUE(trial.Status().in_force());
  trial.run().Finish();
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
  Cells trial(Script(14s, "regions.east = { hosts = { gen2 = 6 }, rate = 700 }"), CapAt3Lanes);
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
  Cells trial(Script(16s, "regions.east = { hosts = { gen2 = 6 }, rate = 400 }"), CapAt3Lanes);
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
  Cells trial(Script(16s, "regions.east = { hosts = { gen2 = 6 }, rate = 400 }"));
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

class AddedHosts : public testing::TestWithParam<Cells::Claims> {};
INSTANTIATE_TEST_SUITE_P(, AddedHosts, testing::Values(Cells::Claims::kShared, Cells::Claims::kOwn));

TEST_P(AddedHosts, ACutIsMadeUpForThoughOtherHostsHaveReplacedTheCellThatMissedIt) {
  const Scenario scenario =
      Script(20s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 12 }, rate = 300 }");
  Cells trial(
      scenario,
      [](wire::Policy& policy) {
        policy.set_fleet_budget(0.8);
        for (const int cell : {0, 1}) FirstPool(policy, cell).set_count(2);
      },
      GetParam());
  trial.Until(4s);
  trial.CutOffCell(2);
  trial.Until(6s);
  trial.Edit([](wire::Policy& policy) {
    policy.mutable_cells()->RemoveLast();
    for (const int cell : {0, 1}) FirstPool(policy, cell).set_count(4);
  });
  trial.StartListed();
  trial.Until(9s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(0.6); });
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(14s, 20s), 1.05 * 0.6 * 8);
}

TEST_P(AddedHosts, ACellThatGrewAfterTheBackupAndIsCutOffLeavesTheOthersWhatTheyHad) {
  Cells trial(
      Script(20s, kTwoCells),
      [](wire::Policy& policy) {
        CapAt3Lanes(policy);
        FirstPool(policy, 1).set_count(1);
      },
      GetParam());
  const wire::State backup = trial.newest();
  trial.Edit([](wire::Policy& policy) { FirstPool(policy, 1).set_count(4); });
  trial.StartListed();
  trial.Until(8s);
  trial.CutOffCell(1);
  trial.Until(10s);
  trial.Restore(backup, Version{1000});
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(2s, 20s), 1.05 * 3);
  EXPECT_GT(trial.Lanes(16s, 20s), 0.85 * 3);
}

TEST(Reshaping, MatchersThatAreListedInEitherOrderLend) {
  Cells trial(Script(12s, kOneRegion, R"({ at_s = 7, fraction = 0.3, do = "kill" })"), CapAt3Lanes);
  trial.Until(3s);
  trial.Edit([](wire::Policy& policy) { policy.mutable_cells(0)->mutable_matchers()->SwapElements(0, 1); });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_LE(trial.MostLanes(2s, 12s), 1.05 * 3);
  EXPECT_GT(trial.Lanes(9s, 12s), 0.9 * 3);
}

}  // namespace
}  // namespace tariff::lab
