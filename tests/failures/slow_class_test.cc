// The class that holds a divided budget turns slow for a long spell.
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

TEST(SlowClass, LosesADividedBudgetUntilItHasRecovered) {
  Reshaping trial(Script(90s, R"(
      classes.plain = { speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
      classes.better = { speed = { light = 1.5, medium = 1.5, large = 1.5, rerank = 1.5 } }
      regions.east = { hosts = { plain = 4, better = 4 }, budget = 0.25, rate = 350 })",
                         R"({ at_s = 5, for_s = 45, do = "slow", class = "better", factor = 0.1 })"));
  trial.run().Finish();
  EXPECT_LT(trial.Unanswered(12s, 50s), 0.0005 * 350 * 38) << "a trial may refuse a few";
  EXPECT_GT(trial.Lift(85s, 90s), 0.9 * trial.Lift(2s, 5s));
}

}  // namespace
}  // namespace tariff::lab
