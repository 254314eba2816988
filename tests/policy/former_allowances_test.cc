#include "tariff/policy/former_allowances.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <map>

#include "policy/sample_policy.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/floors.h"
#include "tariff/wire/former.pb.h"

namespace tariff {
namespace {

using testing::DoubleEq;
using testing::ElementsAre;
using testing::Pair;

template <class Message>
std::string Bytes(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message.SerializeAsString();
}

// Its pools have 4, 4, 2 and 10 lanes, and the first two are of one cell.
wire::State OldState() {
  wire::Policy policy = SamplePolicy();
  policy.set_fleet_budget_lanes(8);
  wire::State state = FirstState(policy);
  state.set_format(1);
  state.clear_caps();
  return state;
}

std::map<std::string, double> Reserved(const wire::State& old) {
  std::map<std::string, double> lanes;
  for (const HeldFloor& floor : HeldFloors(Snapshot::Make(old).value()->state()))
    lanes[floor.matcher] = floor.lanes;
  return lanes;
}

constexpr const char* kRemovedCell =
    "{ cell: 'gone' region: 'west' hosts { hardware: 'old' count: 2 } lanes: 1 granted { allowance: 0.25 } }";

TEST(FormerAllowances, AreSetAsideForEachCellThatMayBeSpending) {
  wire::State state = OldState();
  state.mutable_plan()->MergeFromString(Bytes<wire::FormerPlan>(std::string(R"(
      cells { pools { allowance: 0.25 } pools { allowance: 0.25 } }
      cells { pools {} }
      cells { pools { allowance: 0.5 excluded: [ 0, 1 ] } }
      holds )") + kRemovedCell));
  EXPECT_THAT(Reserved(state),
              ElementsAre(Pair("east-0/allowance", DoubleEq(4)), Pair("gone/allowance", DoubleEq(0.5)),
                          Pair("west-0/allowance", DoubleEq(2))));
}

TEST(FormerAllowances, KeepTheirLanesThroughACutAndARaise) {
  wire::State old = OldState();
  old.mutable_plan()->MergeFromString(Bytes<wire::FormerPlan>(
      "cells { pools { allowance: 0.5 } pools {} } cells { pools {} } cells { pools {} }"));
  wire::State state = Snapshot::Make(old).value()->state();
  for (const double lanes : {1, 16}) {
    wire::Policy policy = state.policy();
    policy.set_fleet_budget_lanes(lanes);
    state = WithPolicy(state, policy);
    EXPECT_THAT(Reserved(state), ElementsAre(Pair("west-0/allowance", DoubleEq(2))));
  }
}

TEST(FormerAllowances, LeaveTheirCellsInTheCensusForALaterCap) {
  const wire::State migrated = Snapshot::Make(OldState()).value()->state();
  wire::Policy policy = migrated.policy();
  policy.mutable_regions(0)->set_budget_lanes(1);
  const wire::State state = WithPolicy(migrated, policy);
  ASSERT_EQ(state.census(0).region(), "west");
  EXPECT_EQ(state.census(0).cut(), state.version());
  EXPECT_THAT(CountedNames(state.census(0)), testing::Contains("west-0/matcher/1"));
}

TEST(FormerMatchers, AreKnownUntilEachIsRetiredOrAllHaveBeenHeard) {
  wire::State state = Snapshot::Make(OldState()).value()->state();
  Retire("west-0", state);
  EXPECT_THAT(FormerMatchers(state), testing::Contains("west-1/matcher/0"));
  EXPECT_THAT(FormerMatchers(state), testing::Each(testing::Not(testing::StartsWith("west-0/"))));
  for (wire::Census& row : *state.mutable_census()) row.set_reached(state.version());
  EXPECT_THAT(FormerMatchers(state), testing::IsEmpty());
}

TEST(FormerDrains, LastAsLongAsTheDrainOfTheFormerName) {
  wire::State old = OldState();
  old.mutable_policy()->add_drained("east/old/1");
  old.mutable_plan()->MergeFromString(
      Bytes<wire::FormerPlan>("drained_hosts { name: 'east/old/1' origin: 7 }"));
  const wire::State state = WithPolicy(Snapshot::Make(old).value()->state(), old.policy());
  ASSERT_EQ(state.drained_hosts_size(), 1);
  EXPECT_EQ(state.drained_hosts(0).origin(), 7U);
  EXPECT_EQ(WithPolicy(state, SamplePolicy()).drained_hosts_size(), 0);
}

TEST(FormerAllowances, OfAPackedStateCountTheGreaterOfAGrantAndItsHold) {
  wire::State state = OldState();
  UnpackFormerAllowances(Bytes<wire::FormerRemainder>(std::string(R"(
      grants {} grants { allowance: 0.25 } grants { allowance: 0.375 }
      pool_grants: [ 1, 1, 0, 1 ] hold_steps: [ 1, 2 ] hold_grants: [ 0, 2 ]
      other_holds { key: 2 value )") + kRemovedCell + "}"),
                         state);
  EXPECT_THAT(Reserved(state),
              ElementsAre(Pair("east-0/allowance", DoubleEq(3.75)), Pair("gone/allowance", DoubleEq(0.5)),
                          Pair("west-0/allowance", DoubleEq(2))));
}

}  // namespace
}  // namespace tariff
