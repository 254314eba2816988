#include "tariff/admin/product_status.h"

#include <gmock/gmock.h>

#include "policy/sample_policy.h"
#include "tariff/admin/product_book.h"
#include "tariff/admin/text.h"
#include "tariff/policy/products.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;
using Status = wire::FleetStatus;
using testing::HasSubstr;

// The products are ads and default, and every host has only the second.
class ProductStatus : public testing::Test {
 protected:
  ProductStatus() {
    SetTable(SampleProduct(), policy);
    for (const auto& cell : policy.cells()) {
      wire::CellReport& report = matchers.emplace_back();
      report.set_matcher(cell.name());
      report.set_region(cell.region());
      for (const auto& hosts : cell.pools()) {
        report.add_pools()->set_hardware(hosts.hardware());
        report.mutable_pools()->rbegin()->set_live_hosts(hosts.count());
        Hold(report, {}, hosts.count(), hosts.hardware());
      }
    }
    gateway.set_name("east/gateway/0");
    gateway.set_region("east");
    gateway.set_period_us(1'000'000);
    gateway.set_answers(10'000);
  }

  static void Hold(wire::CellReport& report, const std::vector<std::string>& scorers, uint32_t hosts,
                   const std::string& hardware = "old") {
    wire::PoolInventory& inventory = *report.add_inventories();
    inventory.set_pool(static_cast<uint64_t>(Inventory::Parse(scorers).value().KeyOn(hardware)));
    inventory.mutable_scorers()->Assign(scorers.begin(), scorers.end());
    wire::PoolReport& pool = *report.add_pool_reports();
    pool.set_pool(inventory.pool());
    pool.set_live_hosts(hosts);
  }

  // Gives ads a turn that covers four seconds.
  void ReportAds(uint32_t answers, uint32_t refusals) {
    const PipelinePtr ads = Pipelines(policy, nullptr).Named("ads");
    wire::ProductReport& served = *matchers[0].add_products();
    served.set_product(static_cast<uint64_t>(ads->product()));
    served.set_period_us(4'000'000);
    served.mutable_demand()->set_layout(ads->id());
    served.add_answers(0);
    served.add_answers(answers);
    served.set_lane_ms(8000);
    wire::ProductTraffic& traffic = *gateway.add_products();
    traffic.set_product(served.product());
    traffic.set_period_us(served.period_us());
    traffic.set_answers(answers);
    (*traffic.mutable_refusals_by_reason())[v1::Refusal::NO_TIME] = refusals;
  }

  // `default` has a turn in every report.
  Status At(Duration since, const std::string& product = "") {
    FleetView view;
    view.products = &book;
    view.now = Time(since);
    view.product = product;
    for (wire::CellReport& report : matchers) {
      report.add_products()->set_product(static_cast<uint64_t>(IdOfProduct("")));
      book.Add(view.now, report.matcher(), report);
      report.clear_products();
      view.matchers.push_back({&report, {}});
    }
    gateway.add_products()->set_product(static_cast<uint64_t>(IdOfProduct("")));
    book.Add(view.now, gateway);
    const wire::GatewayReport latest = gateway;
    gateway.clear_products();
    view.gateways.push_back({&latest, {}});
    return MakeStatus(*Snapshot::Make(FirstState(policy)).value(), view);
  }

  wire::Policy policy = SamplePolicy();
  std::vector<wire::CellReport> matchers;
  wire::GatewayReport gateway;
  ProductBook book;
};

TEST_F(ProductStatus, ATurnStandsUntilTheNextIsOverdue) {
  ReportAds(400, 0);
  for (const Duration since : {0s, 4s}) {
    const Status::Product ads = At(since).products(0);
    EXPECT_EQ(ads.traffic().answers(), 100);
    EXPECT_EQ(ads.spend(), 2);
    ASSERT_EQ(ads.depths_size(), 1);
    EXPECT_EQ(ads.depths(0).name(), "full");
  }
  EXPECT_EQ(At(4s).depths(0).name(), "base");
  EXPECT_EQ(At(4s, "ads").depths(1).answers(), 100);
  EXPECT_EQ(At(6s).products(0).traffic().answers(), 0);
}

TEST_F(ProductStatus, ARowHasTheDepthThatIsOnTrial) {
  wire::Policy::Product ads = SampleProduct();
  ads.mutable_depths()->RemoveLast();
  wire::Rollout& trial = *ads.mutable_rollout();
  *trial.mutable_candidate() = SampleProduct();
  trial.set_id(1);
  trial.set_share(0.4);
  trial.set_step_s(60);
  trial.set_trial_depth("full");
  SetTable(ads, policy);
  ReportAds(400, 0);
  const Status::Product row = At(0s).products(0);
  ASSERT_EQ(row.depths_size(), 1);
  EXPECT_EQ(row.depths(0).name(), "full");
}

TEST_F(ProductStatus, NamesAProductWithoutAHostAndAHostWithoutAProduct) {
  EXPECT_THAT(At(0s).health_detail(), HasSubstr("no live host has the baseline of ads"));
  Hold(matchers[0], {"ads/big"}, 1);
  matchers[0].add_useless_hosts("west/old/3");
  EXPECT_TRUE(At(1s).products(0).unserved());
  Hold(matchers[1], {"ads/tiny"}, 2);
  const Status status = At(2s);
  EXPECT_EQ(status.products(0).live_hosts(), 2U);
  EXPECT_EQ(status.products(1).live_hosts(), 18U);
  EXPECT_THAT(FormatStatus(status), HasSubstr("no product's baseline is on west/old/3"));
}

TEST_F(ProductStatus, RefusalsOfNoKnownProductMakeEachProductsFigureALowerBound) {
  ReportAds(0, 40);
  gateway.set_refusals(40);
  EXPECT_EQ(At(0s).traffic().unassigned_refusals(), 0);
  gateway.set_refusals(822);
  const std::string text = FormatStatus(At(1s));
  EXPECT_THAT(text, testing::ContainsRegex(R"(ads +NONE +0 +10\+\? )"));
  EXPECT_THAT(text, testing::ContainsRegex(R"(default +18 +0 +\? )"));
}

TEST_F(ProductStatus, ASmallProductsRefusalsAreNotLostAmongTheFleets) {
  ReportAds(20, 20);
  gateway.set_refusals(5);
  const Status status = At(0s);
  EXPECT_EQ(status.health(), Status::REFUSING);
  EXPECT_THAT(status.health_detail(), HasSubstr("50% of ads"));
}

}  // namespace
}  // namespace tariff
