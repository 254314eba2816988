// The class that holds a divided budget turns slow for a long spell.
#include <gtest/gtest-spi.h>

#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

Scenario ASlowSpell(Duration duration, const std::string& settings = "") {
  return Script(duration, settings + R"(
      classes.plain = { speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
      classes.better = { speed = { light = 1.5, medium = 1.5, large = 1.5, rerank = 1.5 } }
      regions.east = { hosts = { plain = 4, better = 4 }, budget = 0.25, rate = 350 })",
                R"({ at_s = 5, for_s = 45, do = "slow", class = "better", factor = 0.1 })");
}

TEST(SlowClass, LosesADividedBudgetUntilItHasRecovered) {
  Reshaping trial(ASlowSpell(90s));
  trial.run().Finish();
  EXPECT_LT(trial.Unanswered(12s, 50s), 0.0005 * 350 * 38) << "a trial may refuse a few";
  EXPECT_GT(trial.Lift(85s, 90s), 0.9 * trial.Lift(2s, 5s));
}

// It shows on some seeds only, so this plays them until one does.
TEST(KnownBug, TryingAClassThatIsStillSlowRefusesAFewBaselinesAtAShortDeadline) {
  int64_t refused = 0;
  for (uint64_t seed = 1; seed <= 40 && refused == 0; ++seed) {
    Scenario scenario = ASlowSpell(50s, "deadline_ms = 80");
    scenario.seed = seed;
    Reshaping trial(scenario);
    trial.run().Finish();
    refused = trial.Unanswered(12s);
  }
  EXPECT_LT(refused, 0.01 * 350 * 38);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

}  // namespace
}  // namespace tariff::lab
