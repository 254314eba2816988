#include "tariff/mesh/value_ranks.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

TEST(ValueRanks, AreEvenWhateverTheValuesAndKeepTheirOrder) {
  for (const int kinds : {1, 3, 1000}) {
    Random random(1);
    ValueRanks ranks(1);
    int shed = 0;
    float most_shed = 0;
    for (int request = 0; request < 10'000; ++request) {
      const auto value = static_cast<float>(random.Next() % kinds);
      ranks.Add(value);
      if (request < 200 || ranks.Of(value) >= 0.25F) continue;
      ++shed;
      most_shed = std::max(most_shed, value);
    }
    EXPECT_NEAR(shed, 2450, 150) << kinds;
    EXPECT_LT(most_shed, 0.45 * kinds) << kinds;
  }
}

}  // namespace
}  // namespace tariff
