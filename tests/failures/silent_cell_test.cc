// Cuts and restores that a cell, or a part of one, cannot confirm.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "failures/reshaping.h"
#include "tariff/policy/allowances.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kTwoCells = R"(
  cell_hosts = 4
  regions.east = { hosts = { gen2 = 8 }, rate = 300 }
)";

// Takes a second.
void Restore(Reshaping& trial, const wire::State& backup, Version version, Duration at) {
  trial.Until(at);
  const std::vector<NodeId> members = trial.run().fleet().layout().Find(Kind::kStore);
  for (const NodeId member : members) trial.engine().Kill(member);
  trial.run().fleet().store().Restore(Snapshot::Make(RestoredState(backup, version)).value());
  trial.Until(at + 1s);
  for (const NodeId member : members) trial.engine().Start(member);
}

sim::Options WithASmallSecondCell(double budget) {
  return WithFirstPolicy([budget](wire::Policy& policy) {
    policy.set_fleet_budget_lanes(budget);
    FirstPool(policy, 1).set_count(1);
  });
}

// Returns the state from before.
wire::State GrowAndCutOffTheSecondCell(Reshaping& trial) {
  wire::State backup = trial.newest();
  trial.Edit([](wire::Policy& policy) { FirstPool(policy, 1).set_count(4); });
  trial.Until(8s);
  trial.CutOffCell(1);
  return backup;
}

TEST(SilentCell, ACutWithholdsOnlyForTheHostsThatMissedIt) {
  Reshaping trial(Script(14s, kTwoCells));
  trial.Until(2s);
  trial.engine().Kill(trial.cell(1).matchers[1]);
  trial.engine().Kill(trial.cell(1).hosts[3]);
  trial.Until(6s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(0.4); });
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(10s, 14s), 0.85 * (3.2 - 0.9));
  EXPECT_LE(trial.MostLanes(10s, 14s), 1.05 * 3.2 - 0.9);
}

TEST(SilentCell, ThatCouldSpendTheWholeBudgetLeavesTheOthersTheirBaselinesAfterARestore) {
  Reshaping trial(Script(16s, kTwoCells),
                  WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(3.6); }));
  trial.Until(4s);
  trial.KillCell(1);
  Restore(trial, wire::State(trial.newest()), Version{1000}, 6s);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(12s), 0);
  EXPECT_LE(trial.MostLanes(2s, 16s), 1.05 * 3.6);
}

TEST(SilentCell, ALoneMatcherWithMostHostsAbsentServesBaselinesAfterARestore) {
  Reshaping trial(Script(18s, "regions.east = { hosts = { gen2 = 4 }, rate = 300 }"),
                  WithFirstPolicy([](wire::Policy& policy) {
                    policy.set_fleet_budget_lanes(2);
                    FirstPool(policy, 0).set_count(24);
                  }));
  trial.Until(8s);
  trial.engine().Kill(trial.cell(0).matchers[1]);
  Restore(trial, wire::State(trial.newest()), Version{1000}, 9s);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(15s), 0);
  EXPECT_LE(trial.MostLanes(2s, 18s), 1.05 * 2);
}

TEST(SilentCell, ThatGrewAfterABackupWithNoBudgetDividedIsMadeUpFor) {
  Reshaping trial(Script(20s, kTwoCells), WithASmallSecondCell(4.5));
  Restore(trial, GrowAndCutOffTheSecondCell(trial), Version{1000}, 10s);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(16s, 20s), 1.05 * 4.5);
  EXPECT_GT(trial.Lanes(16s, 20s), 0.8 * 4.5);
}

TEST(SilentCell, IsStillMadeUpForAfterASecondRestore) {
  Reshaping trial(Script(26s, kTwoCells), WithASmallSecondCell(3));
  const wire::State backup = GrowAndCutOffTheSecondCell(trial);
  Restore(trial, backup, Version{1000}, 10s);
  Restore(trial, backup, Version{2000}, 17s);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(2s, 26s), 1.05 * 3);
  EXPECT_GT(trial.Lanes(23s, 26s), 0.85 * 3);
}

// On either side of a cut, baselines need more than the allowance.
constexpr std::string_view kTwoBusyCells = R"(
  cell_hosts = 4
  regions.east = { hosts = { gen2 = 8 }, rate = 1600 }
)";

TEST(SilentCell, NotEvenBaselinesPassTheBudgetAfterARestore) {
  for (const double budget : {3.0, 4.5}) {
    Reshaping trial(Script(16s, kTwoBusyCells), WithASmallSecondCell(budget));
    Restore(trial, GrowAndCutOffTheSecondCell(trial), Version{1000}, 10s);
    trial.run().Finish();
    EXPECT_LE(trial.MostLanes(2s, 16s), 1.05 * budget);
    EXPECT_GT(trial.Lanes(13s, 16s), 0.95 * trial.Lanes(9s, 10s));
  }
}

TEST(SilentCell, ACutAfterARestoreIsMadeUpFor) {
  Reshaping trial(Script(20s, kTwoCells), WithASmallSecondCell(4.2));
  Restore(trial, GrowAndCutOffTheSecondCell(trial), Version{1000}, 10s);
  trial.Until(14s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(3.2); });
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(16s, 20s), 1.05 * 3.2);
  EXPECT_EQ(trial.Unanswered(13s), 0);
}

// Returns the most lanes spent under a budget of 5, of which the second cell alone has 3.6.
double CutAfterRestoringAnUndividedBackup(const PolicyEdit& backed_up, bool coordinators_restart) {
  Reshaping trial(Script(24s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 8 }, rate = 500 }"));
  const wire::Policy full = trial.newest().policy();
  trial.Edit(backed_up);
  trial.Until(3s);
  const wire::State backup = trial.newest();
  trial.Edit([&](wire::Policy& policy) { policy = full; });
  trial.Until(8s);
  trial.CutOffCell(1);
  std::vector<NodeId> restarted;
  if (coordinators_restart) restarted = trial.run().fleet().layout().Find(Kind::kCoordinator);
  for (const NodeId node : restarted) trial.engine().Kill(node);
  Restore(trial, backup, Version{1000}, 10s);
  for (const NodeId node : restarted) trial.engine().Start(node);
  trial.Until(14s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(5); });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(13s), 0);
  return trial.MostLanes(19s, 24s);
}

void ShrinkTheSecondCell(wire::Policy& policy) { FirstPool(policy, 1).set_count(1); }

TEST(SilentCell, ACutAfterARestoreOfAnUndividedBackupIsMadeUpFor) {
  EXPECT_LE(CutAfterRestoringAnUndividedBackup(ShrinkTheSecondCell, false), 1.05 * 5);
  const auto lower_hosts = [](wire::Policy& policy) { policy.set_host_budget(0.6); };
  EXPECT_LE(CutAfterRestoringAnUndividedBackup(lower_hosts, false), 1.05 * 5);
}

TEST(SilentCell, ACutAfterARestoreOfAnUndividedBackupHoldsThoughTheCoordinatorsHaveRestarted) {
  EXPECT_LE(CutAfterRestoringAnUndividedBackup(ShrinkTheSecondCell, true), 1.05 * 5);
}

TEST(SilentCell, ACutAfterARestoreHoldsThoughTheOnlyCoordinatorThatOutlivedItHadMissedTheCellsGrowth) {
  Reshaping trial(Script(30s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 8 }, rate = 500 }"));
  const wire::Policy full = trial.newest().policy();
  trial.Edit(ShrinkTheSecondCell);
  trial.Until(3s);
  const wire::State backup = trial.newest();
  const NodeId stale = trial.Find(Kind::kCoordinator, 1);
  const NodeId other = trial.Find(Kind::kCoordinator, 0);
  trial.Partition({stale});
  trial.Edit([&](wire::Policy& policy) { policy = full; });
  trial.Until(9s);
  trial.engine().Kill(other);
  trial.CutOffCell(1);
  Restore(trial, backup, Version{1000}, 9s);
  trial.engine().Start(other);
  trial.Until(14s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(5); });
  trial.Until(24s);
  EXPECT_GT(trial.newest().plan().restore().recalled_version(), backup.version() - 1);
  trial.Partition({});
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(19s, 30s), 1.05 * 5);
  EXPECT_EQ(trial.newest().plan().regions(0).withheld(), 0) << "depth returns with the cell";
}

void ListACellThatNeverStarts(wire::Policy& policy) {
  wire::Policy::Cell& unborn = *policy.add_cells() = policy.cells(1);
  unborn.set_name("unborn");
  unborn.set_matchers(0, "nowhere:1");
  unborn.set_matchers(1, "nowhere:2");
  FirstPool(policy, 2).set_first(8);
}

double StrandedAfterACut(Reshaping& trial) {
  trial.Until(9s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(4); });
  trial.Until(17s);
  return trial.Status().regions(0).stranded();
}

TEST(SilentCell, ThatNeverStartedGetsNothingFromARestore) {
  Reshaping trial(Script(18s, kTwoCells));
  trial.Edit(ListACellThatNeverStarts);
  trial.Until(4s);
  Restore(trial, wire::State(trial.newest()), Version{1000}, 4s);
  EXPECT_EQ(StrandedAfterACut(trial), 0);
  EXPECT_GT(trial.Lanes(14s, 17s), 0.9 * 4);
}

// Cells serve on the first version without a planner, so nobody can tell it from one that is cut off.
TEST(KnownBug, TheFirstPolicyFundsACellThatNeverStarts) {
  Reshaping trial(Script(18s, kTwoCells), WithFirstPolicy(ListACellThatNeverStarts));
  const double stranded = StrandedAfterACut(trial);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stranded, 0), "stranded");
}

TEST(SilentCell, ThatStartedAfterTheBackupIsMadeUpFor) {
  for (const bool forget : {false, true}) {
    Reshaping trial(Script(24s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 8 }, rate = 500 }"));
    wire::State backup = trial.newest();
    backup.mutable_plan()->mutable_cells(1)->mutable_pools(0)->Clear();
    trial.Until(8s);
    trial.CutOffCell(1);
    std::vector<NodeId> restarted;
    if (forget) restarted = trial.run().fleet().layout().Find(Kind::kCoordinator);
    for (const NodeId node : restarted) trial.engine().Kill(node);
    Restore(trial, backup, Version{1000}, 10s);
    for (const NodeId node : restarted) trial.engine().Start(node);
    trial.Until(14s);
    trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(5); });
    trial.run().Finish();
    EXPECT_LE(trial.MostLanes(19s, 24s), 1.05 * 5) << forget;
  }
}

// Only the west's budget is divided.
TEST(SilentCell, ARegionThatIsRemovedAfterARestoreIsStillMadeUpFor) {
  Reshaping trial(Script(24s, R"(
    regions.east = { hosts = { gen2 = 6 }, rate = 300, rtt_ms = { west = 40 } }
    regions.west = { hosts = { gen2 = 4 }, rate = 200, budget = 0.5 })"));
  trial.Until(4s);
  trial.CutOffCell(1);
  Restore(trial, wire::State(trial.newest()), Version{1000}, 6s);
  trial.Until(11s);
  trial.Edit([](wire::Policy& policy) {
    policy.mutable_cells()->RemoveLast();
    policy.mutable_regions()->RemoveLast();
    policy.mutable_regions(0)->clear_rtt_ms();
  });
  trial.Until(14s);
  EXPECT_NEAR(Granted(trial.newest().policy(), trial.newest().plan()).fleet, 5.4, 0.01);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(4.5); });
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(19s, 24s), 1.05 * 4.5);
  EXPECT_GT(trial.Lanes(19s, 24s), 0.85 * 4.5);
}

TEST(SilentCell, ThatHoldsARegionsBudgetAfterARestoreLeavesTheOthersTheirBaselinesAtADeepCut) {
  Reshaping trial(Script(20s, R"(
    regions.east = { hosts = { gen2 = 6 }, rate = 200, rtt_ms = { west = 40 } }
    regions.west = { hosts = { gen2 = 6 }, rate = 0, budget = 0.5 })"));
  trial.Until(4s);
  trial.KillCell(1);
  Restore(trial, wire::State(trial.newest()), Version{1000}, 6s);
  trial.Until(11s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(3); });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(13s), 0);
}

TEST(SilentCell, ThatWasRemovedLeavesTheOthersWhatTheyHadAfterARestore) {
  for (const bool twice : {false, true}) {
    Reshaping trial(Script(24s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 12 }, rate = 250 }"),
                    WithFirstPolicy([&](wire::Policy& policy) { policy.set_fleet_budget(twice ? 0.3 : 1); }));
    trial.Until(3s);
    trial.KillCell(2);
    if (twice) Restore(trial, wire::State(trial.newest()), Version{500}, 5s);
    trial.Until(10s);
    trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
    if (!twice) trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(0.3); });
    trial.Until(15s);
    const wire::State backup = trial.newest();
    Restore(trial, backup, Version{1000}, 15s);
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(20s), 0) << twice;
    EXPECT_NEAR(Granted(trial.newest().policy(), trial.newest().plan()).fleet,
                Granted(backup.policy(), backup.plan()).fleet, 0.01)
        << twice;
  }
}

TEST(SilentCell, ARestoreThatUndoesARaiseIsMadeUpFor) {
  Reshaping trial(Script(18s, kTwoCells),
                  WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(3.2); }));
  const wire::State backup = trial.newest();
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(4.2); });
  trial.Until(8s);
  trial.CutOffCell(1);
  Restore(trial, backup, Version{1000}, 10s);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(14s, 18s), 1.05 * 3.2);
  EXPECT_EQ(trial.Unanswered(13s), 0);
}

TEST(SilentCell, LeavesTheOthersTheirDepthAndAnyRaiseAfterARestoreThoughTheyRestart) {
  Reshaping trial(Script(22s, kTwoCells),
                  WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(3.6); }));
  trial.Until(4s);
  trial.KillCell(1);
  Restore(trial, wire::State(trial.newest()), Version{1000}, 6s);
  trial.Until(10s);
  for (const NodeId matcher : trial.cell(0).matchers) trial.engine().Kill(matcher);
  for (const NodeId matcher : trial.cell(0).matchers) trial.engine().Start(matcher);
  trial.Until(17s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(4.6); });
  trial.run().Finish();
  EXPECT_NEAR(trial.Lanes(14s, 17s), 1.8, 0.1);
  EXPECT_NEAR(trial.Lanes(19s, 22s), 2.8, 0.15);
}

// The second cell is dead or cut off, and the first forgets what it had.
void RestoreAndForget(Reshaping& trial, const wire::State& backup) {
  Restore(trial, backup, Version{1000}, 10s);
  for (const NodeId matcher : trial.cell(0).matchers) trial.engine().Kill(matcher);
  trial.Until(13s);
  for (const NodeId matcher : trial.cell(0).matchers) trial.engine().Start(matcher);
}

// So do the coordinators.
void RestoreAndForgetAll(Reshaping& trial, const wire::State& backup) {
  const std::vector<NodeId> coordinators = trial.run().fleet().layout().Find(Kind::kCoordinator);
  for (const NodeId node : coordinators) trial.engine().Kill(node);
  RestoreAndForget(trial, backup);
  for (const NodeId node : coordinators) trial.engine().Start(node);
}

TEST(SilentCell, LeavesBaselinesToCellsThatHaveForgottenWhatTheyHad) {
  Reshaping trial(Script(20s, kTwoCells), WithASmallSecondCell(3));
  const wire::State backup = GrowAndCutOffTheSecondCell(trial);
  trial.KillCell(1);
  trial.Partition({});
  RestoreAndForget(trial, backup);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(17s), 0);
  EXPECT_LT(trial.Lanes(17s, 20s), 1.2);
}

TEST(SilentCell, NotEvenBaselinesPassTheBudgetAfterARestoreThoughTheOthersHaveForgottenWhatTheyHad) {
  for (const bool twice : {false, true}) {
    Reshaping trial(Script(20s, kTwoBusyCells), WithASmallSecondCell(3));
    const wire::State backup = GrowAndCutOffTheSecondCell(trial);
    if (twice) {
      for (const NodeId matcher : trial.cell(0).matchers) trial.engine().Kill(matcher);
      Restore(trial, backup, Version{500}, 8s);
    }
    RestoreAndForget(trial, backup);
    trial.run().Finish();
    EXPECT_LE(trial.MostLanes(2s, 20s), 1.05 * 3);
    EXPECT_GT(trial.Lanes(17s, 20s), 0.9 * 3);
  }
}

// No process that the planner hears has run before, so it sees the same whether the second cell is dead or
// not.
TEST(SilentCell, NotEvenBaselinesPassTheBudgetAfterARestoreThatNobodyRecalls) {
  Reshaping trial(Script(20s, kTwoBusyCells), WithASmallSecondCell(3));
  const wire::State backup = GrowAndCutOffTheSecondCell(trial);
  RestoreAndForgetAll(trial, backup);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(2s, 20s), 1.05 * 3);
}

// No host can have changed region, so only the budget makes the east wait.
constexpr std::string_view kTwoBusyRegions = R"(
  regions.east = { hosts = { gen2 = 4 }, rate = 800, rtt_ms = { west = 40 } }
  regions.west = { hosts = { gen2 = 4 }, rate = 1200 }
)";

void MoveTheBudgetWest(wire::Policy& policy) {
  FirstPool(policy, 1).set_count(4);
  policy.mutable_regions(0)->set_budget_lanes(1);
}

TEST(SilentCell, NorDoTheyIfItIsInAnotherRegion) {
  Reshaping trial(Script(20s, kTwoBusyRegions), WithASmallSecondCell(3));
  const wire::State backup = trial.newest();
  trial.Edit(MoveTheBudgetWest);
  trial.Until(8s);
  trial.CutOffCell(1);
  RestoreAndForgetAll(trial, backup);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(2s, 20s), 1.05 * 3);
}

TEST(SilentCell, NorDoTheyIfTheOnlyCoordinatorThatOutlivedTheRestoreHadMissedTheCellsGrowth) {
  Reshaping trial(Script(22s, kTwoBusyRegions), WithASmallSecondCell(3));
  trial.Until(3s);
  const wire::State backup = trial.newest();
  std::vector<NodeId> restarted = trial.run().fleet().layout().Find(Kind::kCoordinator);
  trial.Partition({restarted.back()});
  restarted.pop_back();
  trial.Edit(MoveTheBudgetWest);
  trial.Until(10s);
  for (const NodeId node : restarted) trial.engine().Kill(node);
  trial.CutOffCell(1);
  RestoreAndForget(trial, backup);
  for (const NodeId node : restarted) trial.engine().Start(node);
  trial.run().Finish();
  EXPECT_GT(trial.newest().plan().restore().recalled_version(), backup.version() - 1);
  EXPECT_LE(trial.MostLanes(2s, 22s), 1.05 * 3);
}

void RetireTheWest(wire::Policy& policy) {
  policy.add_retired(policy.cells(1).name());
  policy.mutable_cells()->RemoveLast();
  policy.mutable_regions()->RemoveLast();
  policy.mutable_regions(0)->clear_rtt_ms();
}

TEST(SilentCell, IsNamedAfterARestoreThatNobodyRecallsAndFreesTheBudgetOnceItIsRetired) {
  Reshaping trial(Script(26s, R"(
    regions.east = { hosts = { gen2 = 4 }, rate = 200, rtt_ms = { west = 40 } }
    regions.west = { hosts = { gen2 = 4 }, rate = 0 })"),
                  WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(3); }));
  trial.Until(8s);
  trial.KillCell(1);
  RestoreAndForgetAll(trial, wire::State(trial.newest()));
  trial.Until(19s);
  EXPECT_EQ(trial.Lanes(16s, 19s), 0);
  EXPECT_THAT(trial.Status().restore_awaits(), testing::ElementsAre("west-0"));
  trial.Edit(RetireTheWest);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(21s), 0);
}

TEST(SilentCell, AllThatARestoreHoldsBackForItIsCalledStranded) {
  Reshaping trial(Script(18s, kTwoCells),
                  WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(4); }));
  const wire::State backup = trial.newest();
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(2); });
  trial.Until(6s);
  trial.KillCell(1);
  Restore(trial, backup, Version{1000}, 8s);
  trial.Until(17s);
  const double granted = Granted(trial.newest().policy(), trial.newest().plan()).fleet;
  EXPECT_NEAR(trial.Status().regions(0).stranded(), 4 - granted, 0.01);
}

constexpr std::string_view kFiveCells = R"(
  cell_hosts = 2
  fleet_budget = 0.25
  regions.east = { hosts = { gen2 = 10 }, rate = 450 }
)";

TEST(SilentCell, LeavesEachCellThatStartsAfterARestoreAPartOfItsOwn) {
  Reshaping trial(Script(26s, kFiveCells));
  trial.Until(4s);
  for (int cell = 0; cell < 5; ++cell) trial.KillCell(cell);
  Restore(trial, wire::State(trial.newest()), Version{1000}, 5s);
  for (int cell = 0; cell < 4; ++cell) {
    trial.Until(9s + cell * 3s);
    for (const NodeId node : trial.cell(cell).matchers) trial.engine().Start(node);
    for (const NodeId node : trial.cell(cell).hosts) trial.engine().Start(node);
  }
  trial.run().Finish();
  EXPECT_NEAR(Granted(trial.newest().policy(), trial.newest().plan()).fleet, 2, 0.01);
  EXPECT_EQ(trial.Unanswered(23s), 0);
}

TEST(SilentCell, ThatReturnsAddsItsPartToThatOfCellsWhichHaveSinceForgotten) {
  Reshaping trial(Script(24s, kFiveCells));
  trial.Until(4s);
  trial.KillCell(4);
  std::set<sim::MachineId> away(trial.cell(3).hosts.begin(), trial.cell(3).hosts.end());
  away.insert(trial.cell(3).matchers.begin(), trial.cell(3).matchers.end());
  trial.Partition(away);
  const wire::State backup = trial.newest();
  Restore(trial, backup, Version{1000}, 5s);
  trial.Until(11s);
  for (const NodeId matcher : trial.cell(0).matchers) trial.engine().Kill(matcher);
  for (const NodeId matcher : trial.cell(0).matchers) trial.engine().Start(matcher);
  trial.Until(15s);
  trial.Partition({});
  trial.run().Finish();
  EXPECT_NEAR(Granted(trial.newest().policy(), trial.newest().plan()).fleet, 2, 0.01);
  EXPECT_GT(trial.Lanes(21s, 24s), 0.9 * 2);
}

// The third cell is dead. After these fleet budgets, the last of which is the first, a live one is drained.
void ChangeBudgetsAndDrain(const std::vector<double>& budgets, bool restore) {
  Reshaping trial(Script(34s, R"(
    cell_hosts = 2
    fleet_budget = 0.4
    regions.east = { hosts = { gen2 = 6 }, rate = 400 })"));
  trial.Until(3s);
  trial.KillCell(2);
  if (restore) Restore(trial, wire::State(trial.newest()), Version{1000}, 5s);
  for (Duration at = 10s; const double budget : budgets) {
    trial.Until(std::exchange(at, at + 4s));
    trial.Edit([&](wire::Policy& policy) { policy.set_fleet_budget(budget); });
  }
  trial.Until(24s);
  trial.Edit([](wire::Policy& policy) { policy.add_drained("east-0"); });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(28s), 0);
  EXPECT_LE(trial.MostLanes(22s, 34s), 1.05 * 1.6);
  const double granted = Granted(trial.newest().policy(), trial.newest().plan()).fleet;
  EXPECT_LE(granted, restore ? 1.61 : 2.41);
}

TEST(SilentCell, AllowanceStillMovesAfterACutARaiseAndACut) {
  ChangeBudgetsAndDrain({0.3, 0.7, 0.4}, /*restore=*/false);
  ChangeBudgetsAndDrain({0.04, 1, 0.4}, /*restore=*/false);
}

TEST(SilentCell, ARaiseAndACutAfterARestoreLeaveWhatWasReturned) {
  ChangeBudgetsAndDrain({0.7, 0.4}, /*restore=*/true);
  ChangeBudgetsAndDrain({1, 0.4}, /*restore=*/true);
}

TEST(SilentCell, ItsStandbyMayBeFeedingHostsThatTheBackupLacks) {
  for (const bool forget : {false, true}) {
    Reshaping trial(Script(20s, "regions.east = { hosts = { gen2 = 8 }, rate = 200 }"),
                    WithFirstPolicy([](wire::Policy& policy) {
                      policy.set_fleet_budget_lanes(3);
                      FirstPool(policy, 0).set_count(4);
                    }));
    const wire::State backup = trial.newest();
    trial.Edit([](wire::Policy& policy) { FirstPool(policy, 0).set_count(8); });
    trial.Until(8s);
    std::set<sim::MachineId> away(trial.cell(0).hosts.begin() + 4, trial.cell(0).hosts.end());
    away.insert({trial.cell(0).matchers[1], trial.Find(Kind::kGateway)});
    trial.Partition(away);
    Restore(trial, backup, Version{1000}, 10s);
    if (forget) trial.engine().Kill(trial.cell(0).matchers[0]);
    trial.Until(13s);
    if (forget) trial.engine().Start(trial.cell(0).matchers[0]);
    trial.run().Finish();
    EXPECT_LE(trial.MostLanes(2s, 20s), 1.05 * 3) << forget;
    EXPECT_EQ(trial.Unanswered(17s), 0) << forget;
  }
}

TEST(SilentCell, ADeadHostAndARegionsCoordinatorsDoNotStopTheRestAfterARestore) {
  for (const bool forget : {false, true}) {
    Reshaping trial(Script(22s, R"(
      fleet_budget = 0.4
      regions.east = { hosts = { gen2 = 4 }, rate = 100, rtt_ms = { west = 30 } }
      regions.west = { hosts = { gen2 = 4 }, rate = 0 })",
                           R"({ at_s = 4, do = "kill", role = "all", region = "west" },
                              { at_s = 8, for_s = 4, do = "kill", role = "control", region = "east" })"));
    trial.Until(6s);
    trial.engine().Kill(trial.cell(0).hosts[0]);
    const wire::State backup = trial.newest();
    forget ? RestoreAndForget(trial, backup) : Restore(trial, backup, Version{1000}, 10s);
    trial.Until(16s);
    // Nobody can say that the east still had what its backup shows.
    if (forget) trial.Edit(RetireTheWest);
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(19s), 0) << forget;
  }
}

TEST(SilentCell, ThatStartsAfterARestoreGetsAllowanceThoughAnotherIsDead) {
  Reshaping trial(Script(28s, R"(
      fleet_budget = 0.3
      regions.east = { hosts = { gen2 = 4 }, rate = 150, rtt_ms = { west = 200, north = 200 } }
      regions.west = { hosts = { gen2 = 4 }, rate = 15, rtt_ms = { north = 200 } }
      regions.north = { hosts = { gen2 = 4 }, rate = 0 })"));
  const wire::State backup = trial.newest();
  trial.Until(12s);
  for (const int cell : {1, 2}) trial.KillCell(cell);
  Restore(trial, backup, Version{1000}, 14s);
  trial.Until(21s);
  for (const NodeId node : trial.cell(1).matchers) trial.engine().Start(node);
  for (const NodeId node : trial.cell(1).hosts) trial.engine().Start(node);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(25s), 0);
  EXPECT_LE(trial.MostLanes(2s, 28s), 1.05 * 3.6);
}

TEST(SilentCell, AllowanceStillMovesAmongTheOthersAfterACutThatItMissed) {
  Reshaping trial(Script(22s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 12 }, rate = 480 }"));
  trial.Until(3s);
  trial.KillCell(2);
  for (const double budget : {0.5, 0.35}) {
    trial.Until(trial.run().now() + 3s);
    trial.Edit([&](wire::Policy& policy) { policy.set_fleet_budget(budget); });
  }
  trial.Until(12s);
  trial.Edit([](wire::Policy& policy) { policy.add_drained("east-0"); });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(17s), 0);
  EXPECT_LT(trial.Lanes(17s, 22s), 1.7) << "depth is withheld";
}

TEST(SilentCell, ACutIsMadeUpForThoughBaselinesGatherOnOneClass) {
  Reshaping trial(Script(24s, R"(
      classes.cpu = { speed = { light = 1, medium = 0.3, large = 0.3, rerank = 0.3 } }
      classes.gpu = { speed = { light = 0.5, medium = 3, large = 3, rerank = 3 } }
      cell_hosts = 4
      regions.east = { hosts = { cpu = 6, gpu = 6 }, rate = 400 })"));
  trial.Until(3s);
  trial.KillCell(2);
  trial.Until(6s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(0.51); });
  trial.run().Finish();
  EXPECT_LE(trial.Lanes(15s, 24s) + 4 * 0.9, 1.02 * 0.51 * 12);
  EXPECT_GE(trial.Lanes(15s, 24s) + 4 * 0.9, 0.93 * 0.51 * 12);
  EXPECT_EQ(trial.Unanswered(8s), 0);
}

wire::State TwoCells() {
  const Scenario scenario = Script(3s, kTwoCells);
  return FirstState(FirstPolicy(scenario, Layout(scenario)));
}

double WithheldByHosts(const wire::State& state) {
  return Snapshot::Make(state).value()->SliceFor(0)->plan().regions(0).withheld();
}

TEST(SilentCell, HostsWithholdNothingOnceNoHoldIsLeft) {
  wire::Policy policy = TwoCells().policy();
  policy.set_fleet_budget(0.4);
  wire::State state = WithPolicy(TwoCells(), policy);
  state.mutable_plan()->mutable_regions(0)->set_withheld(1);
  state.mutable_plan()->set_withheld_version(state.version());
  EXPECT_EQ(WithheldByHosts(state), 1);
  state.mutable_plan()->clear_holds();
  EXPECT_EQ(WithheldByHosts(state), 0);
  // A planner that does not know of the share has passed it on.
  policy.set_fleet_budget(0.3);
  EXPECT_EQ(WithheldByHosts(WithPolicy(state, policy)), 0);
}

TEST(SilentCell, ItsHostsCountOnceIfTheyMoveAsTheHostBudgetChanges) {
  for (const double host_budget : {0.85, 0.95}) {
    wire::Policy policy = TwoCells().policy();
    policy.mutable_cells()->RemoveLast();
    FirstPool(policy, 0).set_count(8);
    policy.set_host_budget(host_budget);
    const wire::State moved = WithPolicy(TwoCells(), policy);
    EXPECT_NEAR(Ceilings(policy, moved.plan()).fleet, 8 * 0.9, 1e-6);
    policy.set_deadline_ms(200);
    EXPECT_NEAR(Ceilings(policy, WithPolicy(moved, policy).plan()).fleet, 8 * 0.9, 1e-6);
  }
}

TEST(SilentCell, ThatLendsKeepsItsPartIfTheHostBudgetFallsToItsAllowance) {
  wire::Policy policy = TwoCells().policy();
  policy.set_fleet_budget(0.5);
  const wire::State lending = FirstState(policy);
  policy.mutable_cells()->RemoveLast();
  FirstPool(policy, 0).set_count(8);
  policy.set_host_budget(0.5);
  wire::State moved = WithPolicy(lending, policy);
  moved.mutable_plan()->mutable_cells(0)->mutable_pools(0)->clear_excluded();
  EXPECT_NEAR(Ceilings(policy, moved.plan()).fleet, 12 * 0.5, 1e-6);
}

}  // namespace
}  // namespace tariff::lab
