// The class that holds a divided budget turns slow for a spell.
#include "absl/strings/str_format.h"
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

// The baselines take 0.7 of the budget on the fast class, and twice that on the other.
TEST(SlowClass, GetsTheBudgetBackWithinSecondsOfASpellOfAnyLength) {
  struct Spell {
    Duration length;
    double factor;
    std::string_view victims;
  };
  constexpr std::string_view kFastOnly = R"(, class = "fast")";
  for (const Spell& spell :
       {Spell{300ms, 0.1, ""}, Spell{700ms, 0.1, ""}, Spell{150ms, 0.03, ""}, Spell{2s, 0.25, kFastOnly},
        Spell{12s, 0.1, kFastOnly}, Spell{12s, 0.01, kFastOnly}}) {
    const Duration end = 5s + spell.length;
    Reshaping trial(Script(end + 10s, R"(
        classes.slow = { speed = { light = 0.5, medium = 0.5, large = 0.5, rerank = 0.5 } }
        classes.fast = { lanes = 2, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
        regions.east = { hosts = { slow = 4, fast = 2 }, budget = 0.45, rate = 840 })",
                           absl::StrFormat(R"({ at_s = 5, for_s = %f, do = "slow", factor = %f%s })",
                                           Seconds(spell.length), spell.factor, std::string(spell.victims))));
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(end + 5s), 0) << Seconds(spell.length) << " s at " << spell.factor;
  }
}

// By the first of eight seeds.
class StillSlowClass : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, StillSlowClass, testing::Range<uint64_t>(1, 41, 8));

TEST_P(StillSlowClass, IsProbedWithoutRefusalsAtAShortDeadline) {
  for (uint64_t seed = GetParam(); seed < GetParam() + 8; ++seed) {
    Scenario scenario = ASlowSpell(50s, "deadline_ms = 80");
    scenario.seed = seed;
    Reshaping trial(scenario);
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(12s), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tariff::lab
