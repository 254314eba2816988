// Cuts that a cell, or a part of one, cannot hear of.
#include <utility>

#include "failures/cells.h"

namespace tariff::lab {
namespace {

TEST(SilentCell, ACutWithholdsOnlyForTheHostsThatMissedIt) {
  Cells trial(Script(14s, kTwoCells));
  trial.Until(2s);
  trial.engine().Kill(trial.cell(1).matchers[1]);
  trial.engine().Kill(trial.cell(1).hosts[3]);
  trial.Until(6s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(0.4); });
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(10s, 14s), 0.85 * (3.2 - 0.9));
  EXPECT_LE(trial.MostLanes(10s, 14s), 1.05 * 3.2 - 0.9);
}

TEST(SilentCell, AllowanceStillMovesAmongTheOthersAfterACutThatItMissed) {
  Cells trial(Script(22s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 12 }, rate = 480 }"));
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
  Cells trial(Script(24s, R"(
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

// The third cell is dead or cut off. After these fleet budgets, the last of which is the first, a live one is
// drained.
void ChangeBudgetsAndDrain(const std::vector<double>& budgets, bool restore) {
  for (const bool dead : {true, false}) {
    SCOPED_TRACE(dead);
    Cells trial(Script(34s, R"(
    cell_hosts = 2
    fleet_budget = 0.4
    regions.east = { hosts = { gen2 = 6 }, rate = 400 })"));
    trial.Until(3s);
    const int silent = dead ? 2 : trial.WorkingCell();
    dead ? trial.KillCell(silent) : trial.CutOffCell(silent);
    trial.Until(5s);
    if (restore) trial.Restore(wire::State(trial.newest()), Version{1000});
    for (Duration at = 10s; const double budget : budgets) {
      trial.Until(std::exchange(at, at + 4s));
      trial.Edit([&](wire::Policy& policy) { policy.set_fleet_budget(budget); });
    }
    trial.Until(24s);
    trial.Edit([&](wire::Policy& policy) { policy.add_drained(silent == 0 ? "east-1" : "east-0"); });
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(28s), 0);
    EXPECT_LE(trial.MostLanes(22s, 34s), 1.05 * 2.4);
    EXPECT_LE(trial.run().fleet().leased_lanes(), 2.41);
  }
}

TEST(SilentCell, AllowanceStillMovesAfterACutARaiseAndACut) {
  ChangeBudgetsAndDrain({0.3, 0.7, 0.4}, /*restore=*/false);
  ChangeBudgetsAndDrain({0.04, 1, 0.4}, /*restore=*/false);
}

TEST(SilentCell, ARaiseAndACutAfterARestoreLeaveWhatWasReturned) {
  ChangeBudgetsAndDrain({0.7, 0.4}, /*restore=*/true);
  ChangeBudgetsAndDrain({1, 0.4}, /*restore=*/true);
}

TEST(ManyCuts, BesideADeadCellStillLetAllowanceMoveAmongTheOthers) {
  Cells trial(Script(26s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 12 }, rate = 480 }"));
  trial.Until(3s);
  trial.KillCell(2);
  for (const double budget : {0.85, 0.8, 0.75, 0.7, 0.6, 0.5, 0.4, 0.35}) {
    trial.Until(trial.run().now() + 1500ms);
    trial.Edit([&](wire::Policy& policy) { policy.set_fleet_budget(budget); });
  }
  trial.Until(17s);
  trial.Edit([](wire::Policy& policy) { policy.add_drained("east-0"); });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(22s), 0);
  EXPECT_LT(trial.Lanes(22s, 26s), 1.7) << "depth is withheld";
}

}  // namespace
}  // namespace tariff::lab
