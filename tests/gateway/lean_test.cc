#include "tariff/gateway/lean.h"

#include <gtest/gtest.h>

#include <limits>
#include <vector>

namespace tariff {
namespace {

constexpr int kStepsASecond = 10;

// Two cells, of which the first has 0.7 of the capacity that it states. Returns its load over the other's.
std::vector<double> Imbalances(int age_s, int seconds) {
  Lean first;
  Lean second;
  std::vector<double> imbalances;
  for (int step = 0; step < seconds * kStepsASecond; ++step) {
    const int seen = step - 1 - age_s * kStepsASecond;
    const auto dearer = static_cast<float>(seen < 0 ? 1 : std::pow(imbalances[seen], 2.5));
    const Time now = Time{} + step * FromMillis(1e3F / kStepsASecond);
    imbalances.push_back(first.Follow(now, 1 / std::sqrt(dearer)) / second.Follow(now, std::sqrt(dearer)) /
                         0.7);
  }
  return imbalances;
}

TEST(Lean, EvensOutTwoThirdsOfAnImbalanceOnPricesOfAnyAgeUpToFiveSeconds) {
  for (int age_s = 0; age_s <= 5; ++age_s) {
    const std::vector<double> imbalances = Imbalances(age_s, 50);
    for (size_t step = 40 * kStepsASecond; step < imbalances.size(); ++step)
      ASSERT_NEAR(imbalances[step], 1.126, 0.02) << age_s;
  }
}

TEST(Lean, IsBoundedAndForgetsNonsense) {
  Lean lean;
  Time now;
  for (const float odd :
       {0.F, -1.F, 1e-30F, std::numeric_limits<float>::infinity(), std::numeric_limits<float>::quiet_NaN()}) {
    EXPECT_NEAR(std::log(lean.Follow(now += FromMillis(1000), odd)), 0, std::log(1.501));
  }
  for (int second = 0; second < 40; ++second) lean.Follow(now += FromMillis(1000), 1);
  EXPECT_NEAR(lean.Follow(now, 1), 1, 0.01);
}

}  // namespace
}  // namespace tariff
