// Restores that a cell, or a part of one, cannot hear of.
#include "failures/cells.h"
#include "failures/folders.h"
#include "failures/known.h"
#include "tariff/budget/terms.h"

namespace tariff::lab {
namespace {

using ::testing::AllOf;
using ::testing::Gt;
using ::testing::Lt;

// Takes a second.
void Restore(Cells& trial, const wire::State& backup, Version version, Duration at) {
  trial.Until(at);
  trial.Restore(backup, version);
}

PolicyEdit WithASmallSecondCell(double budget) {
  return [budget](wire::Policy& policy) {
    policy.set_fleet_budget_lanes(budget);
    FirstPool(policy, 1).set_count(1);
  };
}

// Returns the state from before.
wire::State GrowAndCutOffTheSecondCell(Cells& trial) {
  wire::State backup = trial.newest();
  trial.Edit([](wire::Policy& policy) { FirstPool(policy, 1).set_count(4); });
  trial.StartListed();
  trial.Until(8s);
  trial.CutOffCell(1);
  return backup;
}

TEST(SilentCell, ALoneMatcherWithMostHostsAbsentServesBaselinesAfterARestore) {
  Cells trial(Script(18s, "regions.east = { hosts = { gen2 = 4 }, rate = 300 }"), [](wire::Policy& policy) {
    policy.set_fleet_budget_lanes(2);
    FirstPool(policy, 0).set_count(24);
  });
  trial.Until(8s);
  trial.engine().Kill(trial.cell(0).matchers[1]);
  Restore(trial, wire::State(trial.newest()), Version{1000}, 9s);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(15s), 0);
  EXPECT_LE(trial.MostLanes(2s, 18s), 1.05 * 2);
}

TEST(SilentCell, ThatGrewAfterABackupWithNoBudgetDividedIsMadeUpFor) {
  Cells trial(Script(20s, kTwoCells), WithASmallSecondCell(4.5));
  Restore(trial, GrowAndCutOffTheSecondCell(trial), Version{1000}, 10s);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(16s, 20s), 1.05 * 4.5);
  EXPECT_GT(trial.Lanes(16s, 20s), 0.8 * 4.5);
}

TEST(SilentCell, IsStillMadeUpForAfterASecondRestore) {
  Cells trial(Script(26s, kTwoCells), WithASmallSecondCell(3));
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
    Cells trial(Script(16s, kTwoBusyCells), WithASmallSecondCell(budget));
    Restore(trial, GrowAndCutOffTheSecondCell(trial), Version{1000}, 10s);
    trial.run().Finish();
    EXPECT_LE(trial.MostLanes(2s, 16s), 1.05 * budget);
    EXPECT_GT(trial.Lanes(13s, 16s), 0.95 * trial.Lanes(9s, 10s));
  }
}

TEST(SilentCell, ACutAfterARestoreIsMadeUpFor) {
  Cells trial(Script(20s, kTwoCells), WithASmallSecondCell(4.2));
  Restore(trial, GrowAndCutOffTheSecondCell(trial), Version{1000}, 10s);
  trial.Until(14s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(3.2); });
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(16s, 20s), 1.05 * 3.2);
  EXPECT_EQ(trial.Unanswered(13s), 0);
}

// Returns the most lanes spent under a budget of 5, of which the second cell alone has 3.6.
double CutAfterRestoringAnUndividedBackup(const PolicyEdit& backed_up, bool coordinators_restart,
                                          Cells::Claims claims = Cells::Claims::kShared) {
  Cells trial(Script(24s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 8 }, rate = 500 }"), nullptr,
              claims);
  const wire::Policy full = trial.newest().policy();
  trial.Edit(backed_up);
  trial.StopUnlisted();
  trial.Until(3s);
  const wire::State backup = trial.newest();
  trial.Edit([&](wire::Policy& policy) { policy = full; });
  trial.StartListed();
  trial.Until(8s);
  trial.CutOffCell(1);
  std::vector<NodeId> restarted;
  if (coordinators_restart) restarted = trial.All(Kind::kCoordinator);
  trial.Kill(restarted);
  Restore(trial, backup, Version{1000}, 10s);
  trial.Start(restarted);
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

TEST(SilentCell, SoItDoesIfTheCellIsCutOffAsItsNewHostsEndTheirWait) {
  for (const bool restart : {false, true})
    EXPECT_LE(CutAfterRestoringAnUndividedBackup(ShrinkTheSecondCell, restart, Cells::Claims::kOwn), 1.05 * 5)
        << restart;
}

TEST(SilentCell, ACutAfterARestoreHoldsThoughTheOnlyCoordinatorThatOutlivedItHadMissedTheCellsGrowth) {
  Cells trial(Script(30s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 8 }, rate = 500 }"));
  const wire::Policy full = trial.newest().policy();
  trial.Edit(ShrinkTheSecondCell);
  trial.StopUnlisted();
  trial.Until(3s);
  const wire::State backup = trial.newest();
  const NodeId stale = trial.Find(Kind::kCoordinator, 1);
  const NodeId other = trial.Find(Kind::kCoordinator, 0);
  trial.Partition({stale});
  trial.Edit([&](wire::Policy& policy) { policy = full; });
  trial.StartListed();
  trial.Until(9s);
  trial.engine().Kill(other);
  trial.CutOffCell(1);
  Restore(trial, backup, Version{1000}, 9s);
  trial.engine().Start(other);
  trial.Until(14s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(5); });
  trial.Until(24s);
  trial.Partition({});
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(19s, 30s), 1.05 * 5);
  EXPECT_EQ(trial.newest().plan().regions(0).stranded(), 0) << "depth returns with the cell";
}

void ListACellThatNeverStarts(wire::Policy& policy) {
  wire::Policy::Cell& unborn = *policy.add_cells() = policy.cells(1);
  unborn.set_name("unborn");
  unborn.set_matchers(0, "nowhere:1");
  unborn.set_matchers(1, "nowhere:2");
  FirstPool(policy, 2).set_first(8);
}

double StrandedAfterACut(Cells& trial) {
  trial.Until(9s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(4); });
  trial.Until(17s);
  return trial.Status().regions(0).stranded();
}

TEST(SilentCell, ThatNeverStartedGetsNothingFromARestore) {
  Cells trial(Script(18s, kTwoCells));
  trial.Edit(ListACellThatNeverStarts);
  trial.Until(4s);
  Restore(trial, wire::State(trial.newest()), Version{1000}, 4s);
  EXPECT_EQ(StrandedAfterACut(trial), 0);
  EXPECT_GT(trial.Lanes(14s, 17s), 0.9 * 4);
}

TEST(SilentCell, ThatTheFirstPolicyListsAndThatNeverStartsGetsNothing) {
  Cells trial(Script(18s, kTwoCells), ListACellThatNeverStarts);
  EXPECT_EQ(StrandedAfterACut(trial), 0);
}

TEST(SilentCell, ThatStartedAfterTheBackupIsMadeUpFor) {
  for (const bool forget : {false, true}) {
    Cells trial(Script(24s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 8 }, rate = 500 }"));
    wire::State backup = trial.newest();
    wire::Census& row = *backup.mutable_census(0);
    row.mutable_matchers()->DeleteSubrange(std::min(2, row.matchers_size()),
                                           std::max(0, row.matchers_size() - 2));
    row.set_most_matchers(2);
    row.set_lanes(4);
    row.set_most_lanes(4);
    trial.Until(8s);
    trial.CutOffCell(1);
    std::vector<NodeId> restarted;
    if (forget) restarted = trial.All(Kind::kCoordinator);
    trial.Kill(restarted);
    Restore(trial, backup, Version{1000}, 10s);
    trial.Start(restarted);
    trial.Until(14s);
    trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(5); });
    trial.run().Finish();
    EXPECT_LE(trial.MostLanes(19s, 24s), 1.05 * 5) << forget;
  }
}

// Only the west's budget is divided.
TEST(KnownBugOfSilentCells, ARegionThatIsRemovedAfterARestoreIsStillMadeUpFor) {
  Cells trial(Script(24s, R"(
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
  for (const NodeId host : trial.cell(0).hosts)
    EXPECT_NEAR(trial.Metric(host, "tariff_host_allowance"), 0.9, 0.001);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(4.5); });
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(19s, 24s), 1.05 * 4.5);
  KNOWN_TO_FAIL(EXPECT_GT(trial.Lanes(19s, 24s), 0.85 * 4.5));
}

TEST(KnownBugOfSilentCells, ThatWasRemovedLeavesTheOthersWhatTheyHadAfterARestore) {
  for (const bool twice : {false, true}) {
    Cells trial(Script(24s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 12 }, rate = 250 }"),
                [&](wire::Policy& policy) { policy.set_fleet_budget(twice ? 0.3 : 1); });
    trial.Until(3s);
    trial.KillCell(2);
    if (twice) Restore(trial, wire::State(trial.newest()), Version{500}, 5s);
    trial.Until(10s);
    trial.Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
    if (!twice) trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(0.3); });
    trial.Until(15s);
    const wire::State backup = trial.newest();
    const double before = trial.Allowances();
    Restore(trial, backup, Version{1000}, 15s);
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(20s), 0) << twice;
    EXPECT_LE(trial.Allowances(), 0.3 * 8 + 0.01) << twice;
    KNOWN_TO_FAIL_IF(!twice, EXPECT_GT(trial.Allowances(), before - 0.01) << twice);
  }
}

TEST(SilentCell, ARestoreThatUndoesARaiseIsMadeUpFor) {
  Cells trial(Script(18s, kTwoCells), [](wire::Policy& policy) { policy.set_fleet_budget_lanes(3.2); });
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
  Cells trial(Script(22s, kTwoCells), [](wire::Policy& policy) { policy.set_fleet_budget_lanes(3.6); });
  trial.Until(4s);
  trial.KillCell(1);
  Restore(trial, wire::State(trial.newest()), Version{1000}, 6s);
  trial.Until(10s);
  trial.Restart(trial.cell(0).matchers);
  trial.Until(17s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(4.6); });
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(14s, 17s), 1.8 - 0.1);
  EXPECT_GT(trial.Lanes(19s, 22s), 2.8 - 0.15);
  EXPECT_LE(trial.MostLanes(2s, 17s), 1.05 * 3.6);
  EXPECT_LE(trial.MostLanes(17s, 22s), 1.05 * 4.6);
}

// The second cell is dead or cut off, and the first forgets what it had.
void RestoreAndForget(Cells& trial, const wire::State& backup) {
  Restore(trial, backup, Version{1000}, 10s);
  trial.Kill(trial.cell(0).matchers);
  trial.Until(13s);
  trial.Start(trial.cell(0).matchers);
}

// So do the coordinators.
void RestoreAndForgetAll(Cells& trial, const wire::State& backup) {
  LoseFolders(trial);
  const std::vector<NodeId> coordinators = trial.All(Kind::kCoordinator);
  trial.Kill(coordinators);
  RestoreAndForget(trial, backup);
  trial.Start(coordinators);
}

TEST(KnownBugOfSilentCells, LeavesBaselinesToCellsThatHaveForgottenWhatTheyHad) {
  for (const auto restore : {RestoreAndForget, RestoreAndForgetAll}) {
    Cells trial(Script(20s, kTwoCells), WithASmallSecondCell(3));
    const wire::State backup = GrowAndCutOffTheSecondCell(trial);
    trial.KillCell(1);
    trial.Partition({});
    restore(trial, backup);
    trial.run().Finish();
    KNOWN_TO_FAIL(EXPECT_EQ(trial.Unanswered(17s), 0));
    EXPECT_LT(trial.Lanes(17s, 20s), 1.2);
  }
}

TEST(KnownBugOfSilentCells,
     NotEvenBaselinesPassTheBudgetAfterARestoreThoughTheOthersHaveForgottenWhatTheyHad) {
  for (const bool twice : {false, true}) {
    Cells trial(Script(20s, kTwoBusyCells), WithASmallSecondCell(3));
    const wire::State backup = GrowAndCutOffTheSecondCell(trial);
    if (twice) {
      trial.Kill(trial.cell(0).matchers);
      Restore(trial, backup, Version{500}, 8s);
    }
    RestoreAndForget(trial, backup);
    trial.run().Finish();
    EXPECT_LE(trial.MostLanes(2s, 20s), 1.05 * 3);
    KNOWN_TO_FAIL_IF(!twice, EXPECT_GT(trial.Lanes(17s, 20s), 0.9 * 3));
  }
}

// No matcher is heard when the planner claims its office, so nothing but the claim's release starts its wait.
TEST(SilentCell, TheOthersWaitNoLongerThanALeaseAndAHoldingPeriodAfterThePlannersClaim) {
  // For the claim to be saved and the grant to reach the hosts.
  constexpr Duration kDelivery = 200ms;
  int funded = 0;
  Scenario scenario = Script(20s, kTwoBusyCells);
  for (scenario.seed = 1; scenario.seed <= 32; ++scenario.seed) {
    Cells trial(scenario, WithASmallSecondCell(3));
    const wire::State backup = GrowAndCutOffTheSecondCell(trial);
    trial.Kill(trial.cell(0).matchers);
    Restore(trial, backup, Version{500}, 8s);
    Restore(trial, backup, Version{1000}, 10s);
    const auto when = [&](Duration limit, const auto& holds) {
      while (trial.run().now() < limit && !holds()) trial.Until(trial.run().now() + 10ms);
      return trial.run().now();
    };
    const Duration claimed = when(13s, [&] { return trial.newest().version() > 1000; });
    trial.Until(13s);
    trial.Start(trial.cell(0).matchers);
    trial.Until(15s);
    const Duration granted =
        when(20s, [&] { return trial.Metric(trial.cell(0).hosts[0], "tariff_host_allowance") > 0; });
    // The known bug above leaves them nothing on about one seed in twelve.
    if (granted == 20s) continue;
    ++funded;
    EXPECT_LE(granted - claimed, budget::NoShorter(budget::kLeaseTerm) + budget::kHoldingPeriod + kDelivery)
        << scenario.seed;
  }
  EXPECT_GE(funded, 24);
}

TEST(SilentCell, NorDoTheyIfNoMatcherOrCoordinatorRecallsWhatItHad) {
  Cells trial(Script(20s, kTwoBusyCells), WithASmallSecondCell(3));
  const wire::State backup = GrowAndCutOffTheSecondCell(trial);
  RestoreAndForgetAll(trial, backup);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(17s, 20s), 1.05 * 3);
}

TEST(SilentCell, AllThatARestoreHoldsBackForItIsCalledStranded) {
  Cells trial(Script(18s, kTwoCells), [](wire::Policy& policy) { policy.set_fleet_budget_lanes(4); });
  const wire::State backup = trial.newest();
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(2); });
  trial.Until(6s);
  trial.KillCell(1);
  Restore(trial, backup, Version{1000}, 8s);
  trial.Until(17s);
  const double granted = trial.Allowances();
  EXPECT_NEAR(trial.Status().regions(0).stranded(), 4 - granted, 0.01);
}

constexpr std::string_view kFiveCells = R"(
  cell_hosts = 2
  fleet_budget = 0.25
  regions.east = { hosts = { gen2 = 10 }, rate = 450 }
)";

TEST(KnownBugOfSilentCells, LeavesEachCellThatStartsAfterARestoreAPartOfItsOwn) {
  Cells trial(Script(26s, kFiveCells));
  trial.Until(4s);
  for (int cell = 0; cell < 5; ++cell) trial.KillCell(cell);
  Restore(trial, wire::State(trial.newest()), Version{1000}, 5s);
  for (int cell = 0; cell < 4; ++cell) {
    trial.Until(9s + cell * 3s);
    trial.Start(trial.cell(cell).matchers);
    trial.Start(trial.cell(cell).hosts);
  }
  trial.run().Finish();
  EXPECT_LT(trial.Allowances(), 2.5 + 0.01);
  EXPECT_GT(trial.Allowances(), 2.5 - 1.1 * 0.5 - 0.01) << "all but the dead hosts' spread";
  KNOWN_TO_FAIL(EXPECT_GT(trial.Allowances(), 2 - 0.01));
  EXPECT_EQ(trial.Unanswered(23s), 0);
}

TEST(SilentCell, ThatReturnsAddsItsPartToThatOfCellsWhichHaveSinceForgotten) {
  Cells trial(Script(24s, kFiveCells));
  trial.Until(4s);
  trial.KillCell(4);
  std::set<sim::MachineId> away(trial.cell(3).hosts.begin(), trial.cell(3).hosts.end());
  away.insert(trial.cell(3).matchers.begin(), trial.cell(3).matchers.end());
  trial.Partition(away);
  const wire::State backup = trial.newest();
  Restore(trial, backup, Version{1000}, 5s);
  trial.Until(11s);
  trial.Restart(trial.cell(0).matchers);
  trial.Until(15s);
  trial.Partition({});
  trial.run().Finish();
  EXPECT_THAT(trial.Allowances(), AllOf(Gt(2 - 0.01), Lt(2.5 + 0.01)));
  EXPECT_GT(trial.Lanes(21s, 24s), 0.9 * 2);
}

TEST(KnownBugOfSilentCells, ItsStandbyMayBeFeedingHostsThatTheBackupLacks) {
  for (const bool forget : {false, true}) {
    Cells trial(Script(20s, "regions.east = { hosts = { gen2 = 8 }, rate = 200 }"), [](wire::Policy& policy) {
      policy.set_fleet_budget_lanes(3);
      FirstPool(policy, 0).set_count(4);
    });
    const wire::State backup = trial.newest();
    trial.Edit([](wire::Policy& policy) { FirstPool(policy, 0).set_count(8); });
    trial.StartListed();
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
    KNOWN_TO_FAIL_IF(forget, EXPECT_EQ(trial.Unanswered(17s), 0) << forget);
  }
}

TEST(SilentCell, ADeadHostAndARegionsCoordinatorsDoNotStopTheRestAfterARestore) {
  for (const bool forget : {false, true}) {
    Cells trial(Script(22s, R"(
      fleet_budget = 0.4
      regions.east = { hosts = { gen2 = 4 }, rate = 100, rtt_ms = { west = 30 } }
      regions.west = { hosts = { gen2 = 4 }, rate = 0 })",
                       R"({ at_s = 4, do = "kill", role = "all", region = "west" },
                              { at_s = 8, for_s = 4, do = "kill", role = "control", region = "east" })"));
    trial.Until(6s);
    trial.engine().Kill(trial.cell(0).hosts[0]);
    const wire::State backup = trial.newest();
    forget ? RestoreAndForget(trial, backup) : Restore(trial, backup, Version{1000}, 10s);
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(19s), 0) << forget;
  }
}

}  // namespace
}  // namespace tariff::lab
