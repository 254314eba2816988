#include "tariff/host/pace.h"

#include <gtest/gtest.h>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

class PaceTest : public testing::Test {
 protected:
  PaceTest() { pace_.Reset(std::array{1.F, 2.F}, 0); }

  void Observe(int batches, int scorer, double ratio) {
    for (int batch = 0; batch < batches; ++batch) {
      now_ += FromMillis(20);
      pace_.Observe(now_, scorer, {static_cast<float>(3 / (ratio * (0.8 + 0.4 * random_.Uniform())))},
                    FromMillis(3));
    }
  }

  Pace pace_;
  Random random_{5};
  Time now_;
};

TEST_F(PaceTest, AHostThatTurnsSlowIsSlowForEveryScorerWithinAFewBaselines) {
  Observe(500, 0, 1);
  Observe(8, 0, 2.5);
  EXPECT_NEAR(pace_.Of(0), 2.5, 0.3);
  EXPECT_NEAR(pace_.Of(1), 5, 0.6);
}

TEST_F(PaceTest, OneScorersWrongCostLeavesTheOthersAlone) {
  Observe(500, 0, 1);
  Observe(50, 1, 6);
  EXPECT_NEAR(pace_.Of(0), 1, 0.05);
  EXPECT_NEAR(pace_.Of(1), 6, 0.3);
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
    pace.Observe(now, call % 2, {static_cast<float>(work)},
                 FromMillis(fixed_ms + factor * work * (0.8 + 0.4 * random.Uniform())));
  }
}

TEST(CostlyCalls, TheFixedPartIsToldFromTheItemsWhateverThePolicySays) {
  for (uint64_t seed = 0; seed < 48; ++seed) {
    const double factor = std::array{0.3, 1.0, 3.0}[seed % 3];
    const double fixed_ms = std::array{0.0, 0.1, 2.0, 10.0}[seed % 4];
    SCOPED_TRACE(testing::Message() << seed << " " << factor << " " << fixed_ms);
    Random random(seed);
    Time now;
    Pace pace(true);
    pace.Reset(std::array{1.F, 1.F}, 0);
    // Then the whole host turns three times slower.
    for (const double slow : {1, 3}) {
      Train(pace, random, now, 600, slow * factor, slow * fixed_ms);
      for (const int scorer : {0, 1}) {
        for (const double work : {0.3, 5.0}) {
          const double truth = slow * (fixed_ms + factor * work);
          EXPECT_NEAR(pace.Fixed(scorer).amount + pace.Of(scorer) * work, truth, 0.12 * truth);
        }
      }
    }
  }
}

TEST(CostlyCalls, ARequestPaysItsShareOfASharedCall) {
  Pace pace(true);
  pace.Reset(std::array{1.F}, 0);
  for (int call = 0; call < 100; ++call) {
    const auto work = static_cast<float>(1 + call % 5);
    pace.Observe(Time(FromMillis(call)), 0, {work}, FromMillis(2 + work), 10);
  }
  EXPECT_NEAR(pace.ShareOfFixed(0).amount, 0.2, 0.02);
}

}  // namespace
}  // namespace tariff
