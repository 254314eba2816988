// Open bugs: hosts have room, and nothing reaches them.
#include <gtest/gtest-spi.h>

#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

// No router has a version then, and they cannot read the store themselves.
TEST(KnownBug, AllRoutersThatRestartWhileNoCoordinatorRunsServeNothingThoughTheStoreIsUp) {
  Trial trial(Script(9s, kOneRegion, R"({ at_s = 2, for_s = 4, do = "kill", role = "control" },
                                        { at_s = 3, for_s = 0.2, do = "kill", role = "router" })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(0s, 2700ms) + trial.Unanswered(8s), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Unanswered(5s, 6s), 0), "Unanswered");
}

// Only matchers give hosts work.
TEST(KnownBug, ACellWithBothMatchersDownServesNothing) {
  Trial trial(Script(4s, kOneRegion));
  trial.run().RunUntil(2s);
  for (const int seat : {0, 1}) trial.engine().Kill(trial.Find(Kind::kMatcher, seat));
  trial.run().Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Unanswered(3s), 0), "Unanswered");
}

// The dead cell may only be cut off, and spending. Baselines need two thirds of the budget.
TEST(KnownBug, ASilentCellKeepsMostOfADividedBudgetWhileTheOthersRefuse) {
  Reshaping trial(Script(10s, R"(
      cell_hosts = 3
      regions.east = { hosts = { gen2 = 12 }, budget = 0.3, rate = 800 })"));
  trial.Until(3s);
  for (const int cell : {0, 1, 2}) trial.KillCell(cell);
  trial.run().Finish();
  EXPECT_LT(trial.Lanes(8s, 10s), 1.05 * 0.3 * 12);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Unanswered(8s), 0), "Unanswered");
}

}  // namespace
}  // namespace tariff::lab
