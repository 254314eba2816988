#include "tariff/admin/outages.h"

#include <gmock/gmock.h>

#include "policy/sample_policy.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/snapshot.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

using testing::HasSubstr;

// Two hosts answer 100 baselines a second for each lane, and 120 arrive.
class Outages : public testing::Test {
 protected:
  Outages() {
    state_.mutable_plan()->mutable_regions(0)->set_demand(120);
    state_.mutable_plan()->mutable_regions(0)->add_baseline_yields(100);
  }

  std::string Forecast() const {
    const auto shortfalls = [&](const wire::Policy& policy) {
      return Shortfalls(state_, policy, {"east/gen2/a", "east/gen2/b"}, {}, {{"default", 100}, {"ads", 20}});
    };
    return std::string(CheckNoOutage(state_.policy(), policy_, status_, shortfalls).message());
  }

  wire::Policy policy_ = *ParsePolicy(R"(
    format = 1
    scorers = { light.item_cost_us = 15, other.item_cost_us = 15 }
    depths.base.stages = [{ light = 200 }]
    products.ads = { scorers.light.item_cost_us = 50, depths.base.stages = [{ light = 200 }] }
    classes.gen2 = {}
    regions.east.hosts = { gen2 = 2 }
  )",
                                      "policy.toml");
  wire::State state_ = FirstState(policy_);
  wire::FleetStatus status_;
};

TEST_F(Outages, ACutOfAnyBudgetIsNone) {
  policy_.set_fleet_budget(0.1);
  policy_.set_fleet_budget_lanes(0.1);
  policy_.set_host_budget(0.1);
  policy_.mutable_regions(0)->set_budget(0.1);
  policy_.mutable_regions(0)->set_budget_lanes(0.1);
  EXPECT_EQ(Forecast(), "");
}

TEST_F(Outages, ACutHidesNoOtherChange) {
  policy_.set_fleet_budget(0.1);
  policy_.add_drained("east/gen2/a");
  EXPECT_THAT(Forecast(), HasSubstr("About 25% of them will be refused. Nothing was changed"));
}

TEST_F(Outages, OneProductsDeadlineMustFitItsBaseline) {
  policy_.mutable_products(0)->set_deadline_ms(12);
  EXPECT_EQ(Forecast(), "");
  policy_.mutable_products(0)->set_deadline_ms(10);
  EXPECT_THAT(Forecast(), HasSubstr("ads will be refused: its baseline takes 10 ms"));
}

TEST_F(Outages, OneProductsDearerBaselineCountsByItsTraffic) {
  policy_.mutable_products(0)->mutable_depths(0)->mutable_stages(0)->set_items(400);
  EXPECT_EQ(Forecast(), "");
  policy_.mutable_products(0)->mutable_depths(0)->mutable_stages(0)->set_items(1200);
  EXPECT_THAT(Forecast(), HasSubstr("About 50% of them will be refused"));
}

TEST_F(Outages, SomeRunningHostMustHaveTheBaseline) {
  policy_.mutable_depths(0)->mutable_stages(0)->set_scorer("other");
  EXPECT_EQ(Forecast(), "");
  status_.add_inventories()->add_scorers("light");
  EXPECT_THAT(Forecast(), HasSubstr("default will be refused: no running host has"));
  status_.add_inventories()->add_scorers("other");
  EXPECT_EQ(Forecast(), "");
}

TEST(OldFiles, CannotRemoveARegionOrAClassThatIsInUse) {
  const wire::Policy before = SamplePolicy();
  wire::Policy without_east = before;
  without_east.mutable_regions()->RemoveLast();
  wire::Policy without_new = before;
  without_new.mutable_classes()->RemoveLast();
  wire::FleetStatus status;
  wire::FleetStatus::Host& host = *status.add_hosts();
  host.set_name("east/new/0");
  for (const wire::Policy& after : {without_east, without_new}) {
    host.set_state("serving");
    EXPECT_FALSE(CheckRemovesNothingInUse(before, after, status).ok());
    host.set_state("drained");
    EXPECT_TRUE(CheckRemovesNothingInUse(before, after, status).ok());
  }
  status.add_regions()->set_name("east");
  status.mutable_regions(0)->mutable_traffic()->set_answers(20);
  EXPECT_FALSE(CheckRemovesNothingInUse(before, without_east, status).ok());
}

}  // namespace
}  // namespace tariff
