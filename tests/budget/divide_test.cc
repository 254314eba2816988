#include "tariff/budget/divide.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "tariff/economy/random.h"

namespace tariff::budget {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

TEST(Divide, GoesByWeightBetweenTheBounds) {
  const std::vector<Claim> claims = {{1, 0, 1}, {1, 0, 9}, {2, 0, 9}, {1, 4, 9}, {0, 0, 9}};
  EXPECT_THAT(Divide(11, claims), Pointwise(DoubleNear(1e-12), {1, 2, 4, 4, 0}));
  EXPECT_THAT(Divide(99, claims), Pointwise(DoubleNear(1e-12), {1, 9, 9, 9, 0}));
}

TEST(Divide, APoolThatIsShortOfTheLeastGivesEachTheSameFraction) {
  const std::vector<Claim> claims = {{5, 1, 9}, {1, 3, 9}};
  EXPECT_THAT(Divide(2, claims), Pointwise(DoubleNear(1e-12), {0.5, 1.5}));
  EXPECT_THAT(Divide(-1, claims), Pointwise(DoubleNear(1e-12), {0, 0}));
}

TEST(Divide, GivesAllThatItCanAndNobodyCouldTakeFromOneThatHasMoreForItsWeight) {
  Random random(1);
  for (int round = 0; round < 500; ++round) {
    std::vector<Claim> claims(1 + random.Next() % 12);
    double least = 0;
    double most = 0;
    for (Claim& claim : claims) {
      claim = {0.01 + random.Uniform(), random.Uniform() / 2, 0.5 + random.Uniform()};
      least += claim.least;
      most += claim.most;
    }
    const double pool = least + 1.2 * (most - least) * random.Uniform();
    const std::vector<double> parts = Divide(pool, claims);
    ASSERT_NEAR(std::reduce(parts.begin(), parts.end()), std::min(pool, most), 1e-9);
    for (size_t a = 0; a < parts.size(); ++a) {
      for (size_t b = 0; b < parts.size(); ++b) {
        if (parts[a] > claims[a].most - 1e-9 || parts[b] < claims[b].least + 1e-9) continue;
        ASSERT_GE(parts[a] / claims[a].weight, parts[b] / claims[b].weight - 1e-6);
      }
    }
  }
}

}  // namespace
}  // namespace tariff::budget
