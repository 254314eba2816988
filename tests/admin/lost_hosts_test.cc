#include "tariff/admin/lost_hosts.h"

#include <gmock/gmock.h>

#include "tariff/policy/budgets.h"
#include "tariff/policy/file/policy_file.h"

namespace tariff {
namespace {

// The cap is 4 of 16 lanes.
class LostHosts : public testing::Test {
 protected:
  double Cap() {
    notes_ = KeepLostHostsLanes(old_, running_, policy_);
    return CapLanes(policy_).back().value_or(0);
  }

  wire::Policy old_ = *ParsePolicy(R"(
    format = 1
    fleet_budget = 0.25
    scorers.light.item_cost_us = 15
    depths.base.stages = [{ light = 200 }]
    classes.gen2.lanes = 4
    regions.east = { hosts = { gen2 = 2 }, rtt_ms = { west = 10 } }
    regions.west.hosts = { gen2 = 2 }
  )",
                                   "policy.toml");
  wire::Policy policy_ = old_;
  std::vector<std::string> running_ = {"east/gen2/a", "east/gen2/b"};
  std::vector<std::string> notes_;
};

TEST_F(LostHosts, LeaveTheirPartOfACapWithAWarning) {
  policy_.mutable_regions(1)->clear_hosts();
  EXPECT_EQ(Cap(), 4);
  EXPECT_THAT(notes_, testing::ElementsAre(testing::HasSubstr("set to 4 lanes")));
}

TEST_F(LostHosts, SoDoesTheirWholeRegion) {
  policy_.mutable_regions()->RemoveLast();
  policy_.mutable_regions(0)->clear_rtt_ms();
  EXPECT_EQ(Cap(), 4);
}

TEST_F(LostHosts, OneThatRunsTakesItsPartAlong) {
  policy_.mutable_regions(1)->clear_hosts();
  running_.emplace_back("west/gen2/a");
  EXPECT_EQ(Cap(), 3);
}

TEST_F(LostHosts, UndoNoCutThatTheFileStates) {
  policy_.mutable_regions(1)->clear_hosts();
  const wire::Policy fewer = policy_;
  policy_.set_fleet_budget(0.125);
  EXPECT_EQ(Cap(), 1);
  policy_ = fewer;
  policy_.set_fleet_budget_lanes(1.5);
  EXPECT_EQ(Cap(), 1.5);
  EXPECT_THAT(notes_, testing::IsEmpty());
}

TEST_F(LostHosts, ChangeNothingWhileTheyAreExpected) {
  EXPECT_EQ(Cap(), 4);
  EXPECT_FALSE(policy_.has_fleet_budget_lanes());
}

}  // namespace
}  // namespace tariff
