// Cuts and restores that a cell, or a part of one, cannot confirm.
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
  EXPECT_EQ(WithheldByHosts(state), 1);
  state.mutable_plan()->clear_holds();
  EXPECT_EQ(WithheldByHosts(state), 0);
}

TEST(KnownBug, ADeadCellsHostsCountTwiceIfTheyMoveAsTheHostBudgetChanges) {
  wire::Policy policy = TwoCells().policy();
  policy.mutable_cells()->RemoveLast();
  FirstPool(policy, 0).set_count(8);
  policy.set_host_budget(0.85);
  const double counted = Ceilings(policy, WithPolicy(TwoCells(), policy).plan()).fleet;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(counted, 8 * 0.9), "counted");
}

}  // namespace
}  // namespace tariff::lab
