#include "tariff/admin/shortfall.h"

#include <gmock/gmock.h>

#include "policy/sample_policy.h"
#include "tariff/admin/text.h"

namespace tariff {
namespace {

// Of 20 lanes, the budgets allow 14. Each answers 100 baselines a second, and 800 arrive.
class ShortfallTest : public testing::Test {
 protected:
  ShortfallTest() {
    for (const wire::Policy::Cell& cell : policy_.cells()) {
      for (const wire::Policy::Pool& pool : cell.pools()) {
        for (uint32_t place = 0; place < pool.count(); ++place)
          running_.push_back(HostName(cell.region(), pool.hardware(), pool.first() + place));
      }
    }
    for (wire::Plan::Region& region : *state_.mutable_plan()->mutable_regions()) {
      region.set_demand(400);
      region.mutable_baseline_yields()->Resize(2, 100);
    }
  }

  std::string Warnings() const {
    std::string text;
    for (const Shortfall& shortfall : Shortfalls(state_, policy_, running_, arriving_))
      text += FormatShortfall(shortfall);
    return text;
  }

  wire::Policy policy_ = SamplePolicy();
  wire::State state_ = FirstState(policy_);
  std::map<std::string, double> arriving_;
  std::vector<std::string> running_;
};

TEST_F(ShortfallTest, GivesTheFiguresOfACut) {
  policy_.set_fleet_budget(0.5);
  EXPECT_EQ(Warnings(), "");
  policy_.set_fleet_budget(0.42);
  EXPECT_THAT(Warnings(), testing::EndsWith("Some may be refused.\n"));
  policy_.set_fleet_budget(0.3);
  EXPECT_EQ(Warnings(),
            "this leaves 6.00 lanes, enough for about 600 baselines a second, and 800 arrive. "
            "About 25% of them will be refused.\n");
}

TEST_F(ShortfallTest, GoesByTrafficThatHasRisenSinceThePlan) {
  policy_.set_fleet_budget(0.5);
  arriving_[policy_.regions(0).name()] = 800;
  EXPECT_THAT(Warnings(), testing::HasSubstr("1000 baselines a second, and 1200 arrive"));
}

TEST_F(ShortfallTest, IsGivenForEveryCutOfAFleetThatIsIdleAgain) {
  arriving_[policy_.regions(0).name()] = 0;
  EXPECT_EQ(Warnings(), "");
  policy_.set_fleet_budget(0.5);
  EXPECT_THAT(Warnings(), testing::HasSubstr("no traffic has been measured"));
}

TEST_F(ShortfallTest, IsSilentOnWhatMakesAnOverloadNoWorse) {
  policy_.set_fleet_budget(0.2);
  state_ = WithPolicy(state_, policy_);
  EXPECT_EQ(Warnings(), "");
  policy_.set_fleet_budget(0.3);
  EXPECT_EQ(Warnings(), "");
}

TEST_F(ShortfallTest, BeforeAnyTrafficIsGivenForEveryCutAndNothingElse) {
  state_ = FirstState(policy_);
  policy_.set_deadline_ms(90);
  EXPECT_EQ(Warnings(), "");
  policy_.set_fleet_budget(0.3);
  EXPECT_THAT(Warnings(), testing::StartsWith("this leaves 6.00 lanes, and no traffic has been measured."));
}

TEST_F(ShortfallTest, CountsABiggerBaselineButNotARestatedCost) {
  policy_.mutable_scorers(0)->set_item_cost_us(40);
  EXPECT_EQ(Warnings(), "");
  policy_.mutable_depths(0)->mutable_stages(0)->set_items(400);
  EXPECT_THAT(Warnings(), testing::HasSubstr("about 350 baselines"));
}

TEST_F(ShortfallTest, CountsDrainedHostsOnce) {
  policy_.add_drained("west/new/0");
  state_ = WithPolicy(state_, policy_);
  policy_.add_drained("east");
  EXPECT_THAT(Warnings(), testing::HasSubstr("7.20 lanes, enough for about 720 baselines"));
}

TEST_F(ShortfallTest, CountsNothingOnALostRegion) {
  running_.resize(running_.size() - 10);
  policy_.mutable_regions(0)->set_budget(0.5);
  EXPECT_THAT(Warnings(), testing::HasSubstr("about 500 baselines"));
}

TEST_F(ShortfallTest, CountsOnlyTheHostsThatRun) {
  // Five of east's ten run.
  running_.resize(running_.size() - 5);
  policy_.add_drained("west");
  EXPECT_NEAR(Shortfalls(state_, policy_, running_).at(0).room, 450, 1);
}

TEST_F(ShortfallTest, CountsOnlyTheHostsThatAProductsDeadlineReaches) {
  policy_.set_deadline_ms(400);
  *policy_.add_products() = SampleProduct();
  *state_.mutable_policy() = policy_;
  for (wire::Plan::Region& region : *state_.mutable_plan()->mutable_regions()) region.set_demand(100);
  policy_.add_drained("east");
  const std::map<std::string, double> mix = {{"default", 150}, {"ads", 50}};
  const std::vector<Shortfall> found = Shortfalls(state_, policy_, running_, {}, mix);
  ASSERT_EQ(found.size(), 1);
  EXPECT_THAT(FormatShortfall(found[0]),
              testing::HasSubstr("25 arrive there with a deadline of 40 ms or less. About 100%"));
  EXPECT_THAT(Shortfalls(state_, policy_, running_, {{"east/default", 100}, {"west/ads", 50}}, mix),
              testing::IsEmpty());
}

TEST_F(ShortfallTest, ARegionsOwnHostsAreInReachOfAnyDeadline) {
  policy_.set_deadline_ms(6);
  for (wire::Plan::Region& region : *state_.mutable_plan()->mutable_regions()) region.set_demand(100);
  EXPECT_EQ(Warnings(), "");
}

}  // namespace
}  // namespace tariff
