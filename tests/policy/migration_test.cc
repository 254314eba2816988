#include "tariff/policy/migration.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "policy/sample_policy.h"
#include "tariff/policy/census_rows.h"

namespace tariff {
namespace {

TEST(Migration, ARegionIsTakenToHaveMissedTheCapUntilItIsHeard) {
  wire::Policy policy = SamplePolicy();
  policy.set_fleet_budget_lanes(8);
  wire::State old = FirstState(policy);
  old.set_format(1);
  old.clear_caps();
  old.clear_census();
  const wire::State state = Snapshot::Make(old).value()->state();
  EXPECT_TRUE(Snapshot::Make(state).value()->FleetCap().has_value());
  ASSERT_EQ(state.census_size(), policy.regions_size());
  for (const wire::Census& row : state.census()) {
    EXPECT_EQ(row.cut(), state.version());
    EXPECT_THAT(CountedNames(row), testing::ElementsAre(row.region() + "/unknown"));
  }
}

}  // namespace
}  // namespace tariff
