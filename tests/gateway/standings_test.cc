#include "tariff/gateway/standings.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

TEST(Standings, ACallerThatFloodsAndOverstatesIsShedFirst) {
  wire::Policy policy;
  (*policy.mutable_shares())["caller/batch"] = 0.25;
  (*policy.mutable_shares())["surface/ads"] = 0.5;
  Standings standings(1);
  standings.Adopt(policy);
  EXPECT_EQ(standings.TenantOf("batch", "default", "ads"), "caller/batch");
  EXPECT_EQ(standings.TenantOf("web", "default", "ads"), "surface/ads");
  EXPECT_EQ(standings.TenantOf("web", "default", "feed"), "");

  Random random(1);
  // Half of all requests are beyond the share.
  std::array<int, 2> shed{};
  int shed_by_a_little = 0;
  for (int request = -4000; request < 4000; ++request) {
    const bool batch = request % 4 != 0;
    const auto value = static_cast<float>(random.Uniform() * (batch ? 1000 : 1));
    const float rank = standings.Add(batch ? "caller/batch" : "", value, true);
    shed.at(batch ? 1 : 0) += request >= 0 && rank < 0.45F ? 1 : 0;
    if (request < 0 || rank >= 0.05F) continue;
    ++shed_by_a_little;
    EXPECT_TRUE(batch && value < 300) << value;
  }
  EXPECT_EQ(shed[0], 0);
  EXPECT_NEAR(shed[1], 1800, 100);
  EXPECT_NEAR(shed_by_a_little, 200, 50);
}

}  // namespace
}  // namespace tariff
