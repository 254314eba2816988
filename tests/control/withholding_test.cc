#include "tariff/control/withholding.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

using std::chrono_literals::operator""s;

// Two pools of two lanes must save one, and baselines fill most of the first.
TEST(Withholding, FollowsWhatIsSpent) {
  wire::State state;
  state.mutable_policy()->add_regions();
  const wire::Plan::Region& region = *state.mutable_plan()->add_regions();
  Census census{.excess = {.regions = {0}, .fleet = 1}, .in_reach = {4}, .spend_in_reach = {4}};
  Withholding withholding;
  Time now{};
  for (const double baselines : {1.9, 0.0}) {
    for (int second = 0; second < 15; ++second) {
      withholding.Update(now += 1s, census, state);
      const double paced = 2 * (1 - region.withheld());
      census.spend_in_reach[0] = std::max(baselines, paced) + paced;
    }
    EXPECT_LE(census.spend_in_reach[0], 1.021 * 3);
    EXPECT_GE(census.spend_in_reach[0], 0.93 * 3);
  }
  census.excess.fleet = 0;
  EXPECT_TRUE(withholding.Update(now, census, state));
  EXPECT_EQ(region.withheld(), 0);
}

TEST(Withholding, ANewPlannerKeepsTheCorrection) {
  wire::State state;
  state.mutable_policy()->add_regions();
  const wire::Plan::Region& region = *state.mutable_plan()->add_regions();
  Census census{.excess = {.regions = {0}, .fleet = 1}, .in_reach = {4}, .spend_in_reach = {4}};
  Withholding withholding;
  for (int second = 0; second < 30; ++second) {
    if (second == 15) withholding = {};
    withholding.Update(Time{} + second * 1s, census, state);
    census.spend_in_reach[0] = 1.9 + 2 * (1 - region.withheld());
    if (second >= 14) {
      EXPECT_LE(census.spend_in_reach[0], 1.021 * 3) << second;
    }
  }
}

}  // namespace
}  // namespace tariff
