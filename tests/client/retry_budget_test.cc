#include "tariff/client/retry_budget.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

constexpr Rhythm kRhythm = Rhythm::For(FromMillis(180));

Time At(double ms) { return Time{} + FromMillis(ms); }

void Silence(RetryBudget& budget, double at_ms, double for_ms) {
  budget.OnSilence(At(at_ms), kRhythm);
  budget.OnReturn(At(at_ms + for_ms));
}

TEST(RetryBudget, TwoNeedlessSilencesDoubleThePatienceForAWhile) {
  RetryBudget budget;
  Silence(budget, 0, 10);
  EXPECT_EQ(budget.Stretch(At(100), kRhythm).patience, kRhythm.patience);
  Silence(budget, 1000, 10);
  EXPECT_EQ(budget.Stretch(At(1100), kRhythm).patience, 2 * kRhythm.patience);
  EXPECT_EQ(budget.Stretch(At(4100), kRhythm).patience, kRhythm.patience);
}

TEST(RetryBudget, RealFailuresSpendNothing) {
  RetryBudget budget;
  for (int turn = 0; turn < 10; ++turn) Silence(budget, 300 * turn, 200);
  EXPECT_FALSE(budget.Spent(At(3000)));
}

}  // namespace
}  // namespace tariff
