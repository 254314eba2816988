// A budget that is lowered step by step while a cell cannot confirm any of it.
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

TEST(ManyCuts, BesideADeadCellStillLetAllowanceMoveAmongTheOthers) {
  Reshaping trial(Script(26s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 12 }, rate = 480 }"));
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

TEST(ManyCuts, AndRaisesBesideADeadCellDoNotGrowTheVersionsWithoutEnd) {
  Reshaping trial(Script(40s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 12 }, rate = 480 }"));
  trial.Until(3s);
  trial.KillCell(2);
  int halfway = 0;
  for (int step = 0; step < 100; ++step) {
    if (step == 50) halfway = trial.newest().plan().holds_size();
    trial.Until(trial.run().now() + 250ms);
    trial.Edit([&](wire::Policy& policy) { policy.set_fleet_budget(step % 2 == 0 ? 0.7 : 0.35); });
  }
  trial.Until(31s);
  trial.Edit([](wire::Policy& policy) { policy.add_drained("east-0"); });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(36s), 0);
  EXPECT_LE(trial.newest().plan().holds_size(), halfway);
  EXPECT_LE(trial.newest().plan().former_budgets_size(), halfway);
}

}  // namespace
}  // namespace tariff::lab
