#include "tariff/cost/pace.h"

#include <gtest/gtest.h>

#include <array>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

// A pace whose scorers have the keys 0 and 1, of which the first is the baseline's.
Catalog MakeCatalog(const char* baseline = "first") {
  wire::Policy policy;
  for (const char* name : {"first", "second"}) {
    policy.add_scorers()->set_name(name);
    policy.mutable_scorers()->rbegin()->set_item_cost_us(10);
  }
  policy.add_depths()->add_stages()->set_scorer(baseline);
  return Catalog(policy);
}

Pace MakePace(bool calls_cost, float second_speed = 1) {
  Pace pace(calls_cost);
  pace.Adopt({}, MakeCatalog(), std::array{1.F, second_speed});
  return pace;
}

void Measure(Pace& pace, Time now, int scorer, double work, double took_ms, int requests = 1) {
  const Compute cost{static_cast<float>(work)};
  pace.Observe(now, scorer, {cost, cost, FromMillis(took_ms), requests});
}

class PaceTest : public testing::Test {
 protected:
  void Observe(int batches, int scorer, double ratio) {
    for (int batch = 0; batch < batches; ++batch) {
      now_ += FromMillis(20);
      Measure(pace_, now_, scorer, 3 / (ratio * (0.8 + 0.4 * random_.Uniform())), 3);
    }
  }

  Pace pace_ = MakePace(false, 0.5F);
  Random random_{5};
  Time now_;
};

TEST_F(PaceTest, AHostThatTurnsSlowIsSlowForEveryScorerWithinAFewBaselines) {
  Observe(500, 0, 1);
  Observe(8, 0, 2.5);
  EXPECT_NEAR(pace_.Of(0), 2.5, 0.3);
  EXPECT_NEAR(pace_.Of(1), 5, 0.6);
}

// Calls of a small model take some tens of microseconds, whatever they hold.
TEST(Pace, NoiseInCallsOfOneCheapItemIsNotTakenForListsThatTurnFull) {
  Pace pace = MakePace(true);
  Time now;
  const auto call = [&](float items, double took_ms) {
    const Compute work{items * 1e-5F};
    pace.Observe(now += FromMillis(1), 0, {work, work, FromMillis(took_ms), 1, /*suspect=*/true});
  };
  for (int calls = 0; calls < 200; ++calls) call(calls % 2 == 0 ? 1 : 4000, 0.01);
  for (int calls = 0; calls < 8; ++calls) {
    call(1, 0.15);
    EXPECT_LT(pace.Of(0), 5);
  }
}

TEST_F(PaceTest, ABaselineThatStallsAndNeverRunsAgainHasNoLastingEffect) {
  Observe(100, 0, 1);
  Observe(100, 1, 2);
  Observe(15, 0, 5);
  Observe(50, 1, 2);
  for (int call = 0; call < 500; ++call) {
    Observe(1, 1, 2);
    pace_.Age(now_, kWindow);
    EXPECT_NEAR(pace_.PlannedOf(1), 2, 0.2);
  }
}

TEST(Pace, AScorerThatRunsWithoutABaselineIsPlannedByWhatItsCallsTake) {
  Pace pace = MakePace(true);
  Time now;
  for (int call = 0; call < 500; ++call) {
    Measure(pace, now += FromMillis(30), 1, 0.2, 25);
    pace.Age(now, kWindow);
    EXPECT_NEAR(pace.PlannedCallOf(1, 20).amount, 25, 1);
  }
}

TEST_F(PaceTest, OneScorersWrongCostLeavesTheOthersAlone) {
  Observe(500, 0, 1);
  Observe(50, 1, 6);
  EXPECT_NEAR(pace_.Of(0), 1, 0.05);
  EXPECT_NEAR(pace_.Of(1), 6, 0.3);
}

TEST_F(PaceTest, EveryScorerKeepsItsFigureWhenAnotherBecomesTheBaselines) {
  for (const double first : {0.05, 20.0}) {
    pace_ = MakePace(false);
    Observe(100, 0, first);
    Observe(100, 1, 1);
    pace_.Adopt(now_, MakeCatalog("second"), std::array{1.F, 1.F});
    for (int call = 0; call < 50; ++call) {
      EXPECT_NEAR(pace_.Of(0) / first, 1, 0.2);
      EXPECT_NEAR(pace_.Of(1), 1, 0.2);
      Observe(1, 1, 1);
    }
    Observe(8, 1, 2.5);
    EXPECT_NEAR(pace_.Of(0) / first, 2.5, 0.5) << "the new one now stands for the host";
  }
}

TEST_F(PaceTest, AnOverstatedBaselineDoesNotSizeAnotherScorersFirstCall) {
  Observe(100, 0, 0.05);
  EXPECT_NEAR(pace_.Of(1), 2, 0.1);
  EXPECT_LT(pace_.PlannedOf(1), 0.2);
}

TEST_F(PaceTest, OneWildBatchMovesLittle) {
  Observe(500, 0, 1);
  Observe(1, 0, 1000);
  EXPECT_NEAR(pace_.Of(0), 1, 0.05);
}

// Calls of 0.3 to 5 ms of items, each with 20% of jitter, and mostly of the smallest size, as baselines are.
void Train(Pace& pace, Random& random, Time& now, int calls, double factor, double fixed_ms) {
  for (int call = 0; call < calls; ++call) {
    now += FromMillis(10);
    const double work = random.Uniform() < 0.6 ? 0.3 : 0.3 + 4.7 * random.Uniform();
    Measure(pace, now, call % 2, work, fixed_ms + factor * work * (0.8 + 0.4 * random.Uniform()));
  }
}

TEST(CostlyCalls, TheFixedPartIsToldFromTheItemsWhateverThePolicySays) {
  for (uint64_t seed = 0; seed < 48; ++seed) {
    const double factor = std::array{0.3, 1.0, 3.0}[seed % 3];
    const double fixed_ms = std::array{0.0, 0.1, 2.0, 10.0}[seed % 4];
    SCOPED_TRACE(testing::Message() << seed << " " << factor << " " << fixed_ms);
    Random random(seed);
    Time now;
    Pace pace = MakePace(true);
    // Then the whole host turns three times slower.
    for (const double slow : {1, 3}) {
      Train(pace, random, now, 600, slow * factor, slow * fixed_ms);
      for (const ScorerKey scorer : {0, 1}) {
        for (const double work : {0.3, 5.0}) {
          const double truth = slow * (fixed_ms + factor * work);
          EXPECT_NEAR(pace.Fixed(scorer).amount + pace.Of(scorer) * work, truth, 0.12 * truth);
        }
      }
    }
  }
}

TEST(CostlyCalls, ARequestPaysItsShareOfASharedCall) {
  Pace pace = MakePace(true);
  for (int call = 0; call < 100; ++call) {
    const auto work = static_cast<float>(1 + call % 5);
    Measure(pace, Time(FromMillis(call)), 0, work, 2 + work, 10);
  }
  EXPECT_NEAR(pace.PlannedShareOfFixed(0).amount, 0.2, 0.02);
}

}  // namespace
}  // namespace tariff
