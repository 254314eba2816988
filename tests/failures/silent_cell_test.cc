// Cuts and restores that a cell, or a part of one, cannot confirm.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "failures/reshaping.h"
#include "tariff/policy/succession.h"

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

TEST(SilentCell, ThatCouldSpendTheWholeBudgetLeavesTheOthersTheirBaselinesThroughARestore) {
  Reshaping trial(Script(16s, kTwoCells),
                  WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(3.6); }));
  trial.Until(4s);
  trial.KillCell(1);
  Restore(trial, wire::State(trial.newest()), Version{1000}, 6s);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(12s), 0);
  EXPECT_LE(trial.MostLanes(2s, 16s), 1.05 * 3.6);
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

}  // namespace
}  // namespace tariff::lab
