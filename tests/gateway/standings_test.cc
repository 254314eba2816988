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
  EXPECT_EQ(standings.TenantOf("batch", "ads"), "caller/batch");
  EXPECT_EQ(standings.TenantOf("web", "ads"), "surface/ads");
  EXPECT_EQ(standings.TenantOf("web", "feed"), "");

  Random random(1);
  std::array<int, 2> shed{};
  for (int request = -4000; request < 4000; ++request) {
    const bool batch = request % 4 != 0;
    const auto value = static_cast<float>(random.Uniform() * (batch ? 1000 : 1));
    const float rank = standings.Add(batch ? "caller/batch" : "", value, true);
    shed.at(batch ? 1 : 0) += request >= 0 && rank < 0.02F ? 1 : 0;
  }
  EXPECT_LT(shed[0], 40);
  EXPECT_NEAR(shed[1], 2000, 100);
}

}  // namespace
}  // namespace tariff
