// What operators may state in watts, and what becomes of their cuts when those change.
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "policy/sample_policy.h"
#include "tariff/admin/change.h"
#include "tariff/admin/power_caps.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"
#include "tariff/policy/settings.h"

namespace tariff {
namespace {

using testing::HasSubstr;

constexpr int kEast = 1;

// The east has ten lanes of `old` at a share of 0.5. The west has six, and four of `new`.
wire::Policy WithWatts(double old_watts, double new_watts, wire::Policy policy = SamplePolicy()) {
  Named(*policy.mutable_classes(), "old")->set_watts(old_watts);
  Named(*policy.mutable_classes(), "new")->set_watts(new_watts);
  return policy;
}

class WattsTest : public testing::Test {
 protected:
  // Returns the error, or else what was kept.
  std::string Submit(const wire::ChangeRequest& request) {
    const absl::StatusOr<Proposal> proposal = Propose(*stored_, request, "ada");
    if (!proposal.ok()) return "error: " + std::string(proposal.status().message());
    if (proposal->policy) stored_ = Snapshot::Make(WithPolicy(stored_->state(), *proposal->policy)).value();
    return proposal->result.kept().empty() ? "" : proposal->result.kept(0);
  }
  std::string Submit(const std::string& text) {
    wire::ChangeRequest request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request)) << text;
    return Submit(request);
  }
  std::string Apply(const wire::Policy& policy, bool deliberate = false) {
    wire::ChangeRequest request;
    *request.mutable_apply()->mutable_policy() = policy;
    if (deliberate) request.set_if_version(stored_->state().version());
    return Submit(request);
  }
  double EastKw() const { return stored_->RegionCap(kEast).value().lanes * KwOfALane(stored_->policy()); }

  SnapshotPtr stored_ = SampleSnapshot();
};

TEST_F(WattsTest, AShareIsOfWhatAllLanesWouldDraw) {
  ASSERT_EQ(Apply(WithWatts(10, 400)), "");
  EXPECT_DOUBLE_EQ(EastKw(), 0.05);
  ASSERT_EQ(Submit("set_cap { name: 'heat' share: 0.5 }"), "");
  EXPECT_DOUBLE_EQ(stored_->FleetCap().value().lanes * 400, 0.5 * (16 * 10 + 4 * 400));
  EXPECT_THAT(FormatPowerCaps(stored_->policy()), testing::ContainsRegex("KW.*\n.* 0.88 "));
}

TEST_F(WattsTest, HostsGetEveryCapInKilowattsAndAFileRepeatsThem) {
  ASSERT_EQ(Apply(WithWatts(10, 400)), "");
  ASSERT_EQ(Submit("budget { kw: 1.2 }"), "");
  ASSERT_EQ(Submit("budget { region: 'east' kw: 0.08 }"), "");
  ASSERT_EQ(Submit("set_cap { name: 'grid' region: 'west' kw: 0.6 }"), "");
  const SnapshotPtr slice = stored_->SliceFor(kEast);
  EXPECT_DOUBLE_EQ(slice->FleetCap().value().lanes, 3);
  EXPECT_DOUBLE_EQ(slice->RegionCap(kEast).value().lanes, 0.2);
  EXPECT_DOUBLE_EQ(slice->RegionCap(0).value().lanes, 1.5);
  EXPECT_EQ(SerializeInOrder(ParsePolicy(FormatPolicy(stored_->policy()), "shown").value()),
            SerializeInOrder(stored_->policy()));
}

TEST_F(WattsTest, BadFiguresAndMixedUnitsAreRefused) {
  wire::Policy partial = SamplePolicy();
  Named(*partial.mutable_classes(), "new")->set_watts(400);
  EXPECT_THAT(Apply(partial), HasSubstr("classes.old.watts: is missing"));
  EXPECT_THAT(Apply(WithWatts(0, 400)), HasSubstr("classes.old.watts: must be from"));
  EXPECT_THAT(Submit("set_cap { name: 'grid' kw: 2 }"), HasSubstr("needs `watts` for every class"));
  ASSERT_EQ(Apply(WithWatts(10, 400)), "");
  EXPECT_THAT(Submit("budget { lanes: 2 }"), HasSubstr("give it in kilowatts or as a share"));
  EXPECT_THAT(Submit("budget { kw: 0 }"), HasSubstr("must be a number of kilowatts above 0"));
}

TEST_F(WattsTest, AnAmountIsNeverDroppedWithItsUnit) {
  ASSERT_EQ(Submit("budget { lanes: 12 }"), "");
  wire::Policy file = WithWatts(10, 400);
  EXPECT_THAT(Apply(file, /*deliberate=*/true), HasSubstr("fleet_budget_lanes: counts lanes"));
  file.set_fleet_budget_kw(1);
  EXPECT_THAT(Apply(file), HasSubstr("restate fleet_budget in kW"));
  ASSERT_EQ(Apply(file, /*deliberate=*/true), "");
  EXPECT_THAT(Apply(SamplePolicy(), /*deliberate=*/true), HasSubstr("fleet_budget_kw: is in kilowatts"));
  ASSERT_EQ(Submit("budget { share: 1 }"), "");
  ASSERT_EQ(Submit("set_cap { name: 'grid' kw: 1 }"), "");
  EXPECT_THAT(Apply(SamplePolicy(), /*deliberate=*/true), HasSubstr("caps.grid.budget_kw: is in kilowatts"));
}

TEST_F(WattsTest, HigherWattsRaiseNoCap) {
  ASSERT_EQ(Apply(WithWatts(10, 400)), "");
  EXPECT_THAT(Apply(WithWatts(20, 400)), HasSubstr("the budget of east at 0.05 kW"));
  EXPECT_DOUBLE_EQ(EastKw(), 0.05);
}

TEST_F(WattsTest, NorDoHostsThatComeWithThem) {
  wire::Policy file = WithWatts(10, 400);
  Named(*file.mutable_cells(), "east-0")->mutable_pools(0)->set_count(20);
  EXPECT_THAT(Apply(file), HasSubstr("the budget of east at 0.05 kW"));
}

// The west has both classes, so a change of watts moves lanes to one of them.
TEST_F(WattsTest, NoChangeOfWattsLiftsACapUnasked) {
  const std::vector<std::string> caps = {
      "set_cap { name: 'heat' share: 0.3 }",
      "set_cap { name: 'heat' region: 'west' share: 0.3 start: 4000000000 }", "budget { share: 0.3 }",
      "budget { region: 'west' share: 0.3 }"};
  const wire::Policy stated = WithWatts(10, 400);
  const std::vector<std::pair<wire::Policy, wire::Policy>> changes = {
      {stated, SamplePolicy()}, {SamplePolicy(), stated}, {stated, WithWatts(10, 20)}};
  for (const std::string& cap : caps) {
    for (const auto& [from, to] : changes) {
      stored_ = Snapshot::Make(FirstState(from)).value();
      ASSERT_EQ(Submit(cap), "");
      wire::Policy file = stored_->policy();
      file.clear_power_caps();
      *file.mutable_classes() = to.classes();
      EXPECT_THAT(Apply(file), HasSubstr("error: this would let the class ")) << cap;
      EXPECT_THAT(Apply(file, /*deliberate=*/true), testing::Not(HasSubstr("error"))) << cap;
    }
  }
}

TEST_F(WattsTest, NorDoLowerOnesLiftAnAmountInKilowatts) {
  ASSERT_EQ(Apply(WithWatts(10, 400)), "");
  ASSERT_EQ(Submit("budget { region: 'east' share: 1 }"), "");
  ASSERT_EQ(Submit("set_cap { name: 'grid' kw: 1 }"), "");
  EXPECT_THAT(Apply(WithWatts(10, 200, stored_->policy())),
              HasSubstr("let the class new run more lanes under the cap grid"));
  EXPECT_THAT(Apply(WithWatts(10, 800, stored_->policy())), testing::Not(HasSubstr("error")));
}

TEST_F(WattsTest, TheCensusCountsANodeThatKeepsTheFormerWattsAtItsWorst) {
  ASSERT_EQ(Apply(WithWatts(100, 400)), "");
  ASSERT_EQ(Submit("budget { region: 'east' kw: 0.5 }"), "");
  wire::State state = stored_->state();
  for (wire::Census& row : *state.mutable_census()) row.clear_cut();
  state = WithPolicy(state, WithWatts(300, 400, state.policy()));
  EXPECT_EQ(FindCensus(state, "east")->cut(), state.version());
  EXPECT_DOUBLE_EQ(FindCensus(state, "east")->region_cap() * 0.4, 1.5);
}

TEST(PowerCapWarning, IsForUnlikeClassesWithoutWatts) {
  EXPECT_THAT(PowerCapWarning(SamplePolicy()), HasSubstr("may save little power"));
  EXPECT_EQ(PowerCapWarning(WithWatts(10, 400)), "");
}

}  // namespace
}  // namespace tariff
