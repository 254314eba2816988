// A budget that is lowered step by step while a cell cannot confirm any of it.
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

// The record of changes has a limit of its own.
size_t Size(const wire::State& state) { return state.ByteSizeLong() - state.change().ByteSizeLong(); }

TEST(ManyCuts, AndRaisesBesideADeadCellDoNotGrowTheVersionsWithoutEnd) {
  Reshaping trial(Script(40s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 12 }, rate = 480 }"));
  trial.Until(3s);
  trial.KillCell(2);
  size_t halfway = 0;
  for (int step = 0; step < 100; ++step) {
    if (step == 50) halfway = Size(trial.newest());
    trial.Until(trial.run().now() + 250ms);
    trial.Edit([&](wire::Policy& policy) { policy.set_fleet_budget(step % 2 == 0 ? 0.7 : 0.35); });
  }
  trial.Until(31s);
  trial.Edit([](wire::Policy& policy) { policy.add_drained("east-0"); });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(36s), 0);
  EXPECT_LE(Size(trial.newest()), halfway + halfway / 10);
}

}  // namespace
}  // namespace tariff::lab
