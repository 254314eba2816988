#include "tariff/admin/status.h"

#include <gmock/gmock.h>

#include <map>

#include "policy/sample_policy.h"
#include "tariff/admin/change.h"
#include "tariff/admin/metrics.h"
#include "tariff/admin/product_book.h"
#include "tariff/admin/response.h"
#include "tariff/admin/survey.h"
#include "tariff/admin/text.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;
using Status = wire::FleetStatus;
using testing::HasSubstr;

constexpr int kWest = 0;
constexpr int kEast = 1;
constexpr uint64_t kChange = 5;

// The names of one region's metrics.
class MetricNames final : public MetricSink {
 public:
  MetricNames(const Status& status, std::string region) : region_(std::move(region)) {
    CollectFleet(status, *this);
  }
  void Counter(std::string_view /*name*/, std::string_view /*help*/, double /*total*/,
               Labels /*labels*/) override {}
  void Gauge(std::string_view name, std::string_view /*help*/, double /*value*/, Labels labels) override {
    if (std::ranges::any_of(labels, [&](const auto& label) { return label.second == region_; }))
      names.emplace_back(name);
  }

  std::vector<std::string> names;

 private:
  std::string region_;
};

// A healthy, idle fleet that has applied the last change. Each cell's first matcher has its hosts. Tests then
// spoil it.
class StatusTest : public testing::Test {
 protected:
  StatusTest() { Reset(SamplePolicy()); }

  void Reset(const wire::Policy& policy) {
    state_ = FirstState(policy);
    state_.set_version(kChange + 1);
    state_.mutable_change()->set_version(kChange);
    for (const auto& cell : policy.cells()) {
      for (const int seat : {0, 1}) {
        wire::CellReport& report = cells_[{cell.name(), seat}] = {};
        report.set_cell(cell.name());
        report.set_matcher(cell.name() + "/matcher/" + std::to_string(seat));
        report.set_region(cell.region());
        report.set_version(kChange);
        report.set_period_us(500'000);
        report.set_layout(Catalog(policy).layout());
        for (const auto& hosts : cell.pools()) {
          if (seat == 0) AddPool(hosts, report);
        }
      }
    }
  }

  // The budgets are shared evenly.
  void AddPool(const wire::Policy::Pool& hosts, wire::CellReport& report) {
    const wire::Policy& policy = state_.policy();
    const double share = std::min(
        {policy.host_budget(), policy.fleet_budget(), Named(policy.regions(), report.region())->budget()});
    wire::CellReport::Pool& pool = *report.add_pools();
    pool.set_hardware(hosts.hardware());
    pool.set_live_hosts(hosts.count());
    pool.set_oldest_version(kChange);
    pool.set_allowance(
        static_cast<float>(share * hosts.count() * Named(policy.classes(), hosts.hardware())->lanes()));
    for (uint32_t place = 0; place < hosts.count(); ++place)
      report.add_hosts()->set_name(HostName(report.region(), hosts.hardware(), hosts.first() + place));
  }

  wire::CellReport& East(int seat) { return cells_[{"east-0", seat}]; }
  wire::CellReport::Pool& EastPool() { return *East(0).mutable_pools(0); }
  wire::HostReport& EastHost(int number) { return *East(0).mutable_hosts(number); }
  void Silence(int seat, Duration age = 10s) { ages_[&East(seat)] = age; }
  void LoseHost(int number) {
    EastHost(number).set_state(wire::HostReport::SILENT);
    EastPool().set_live_hosts(EastPool().live_hosts() - 1);
  }
  wire::ProductReport& EastProduct(int seat) {
    wire::ProductReport& report =
        East(seat).products().empty() ? *East(seat).add_products() : *East(seat).mutable_products(0);
    report.set_product(static_cast<uint64_t>(IdOfProduct("")));
    report.set_period_us(East(seat).period_us());
    report.mutable_demand()->set_layout(Catalog(state_.policy()).layout());
    return report;
  }
  Status::Limit EastLimit(float spend) {
    EastPool().set_spend(spend);
    return Make().regions(kEast).limit();
  }

  Status Make() {
    FleetView view;
    view.reaches_store = true;
    view.change_age = change_age_;
    view.listened = 1min;
    view.had_standby = had_standby_;
    for (const auto& [key, report] : cells_) {
      view.matchers.push_back({&report, ages_[&report]});
      for (const wire::HostReport& host : report.hosts()) view.hosts.push_back({&host, &report});
    }
    for (const auto& report : gateways_) view.gateways.push_back({&report, gateway_age_});
    ProductBook products;
    for (const auto& [key, report] : cells_)
      products.Add(view.now - ages_[&report], report.matcher(), report);
    view.products = &products;
    return MakeStatus(*Snapshot::Make(state_).value(), view);
  }
  std::string Lacking() { return DescribeLacking(Make(), Version{kChange}); }

  wire::State state_;
  std::map<std::pair<std::string, int>, wire::CellReport> cells_;
  std::map<const wire::CellReport*, Duration> ages_;
  std::vector<wire::GatewayReport> gateways_;
  std::set<std::string> had_standby_;
  Duration gateway_age_{};
  Duration change_age_ = 1min;
};

TEST_F(StatusTest, AChangeIsInForceThoughANewerPlanIsNot) {
  const Status status = Make();
  EXPECT_TRUE(status.in_force());
  EXPECT_EQ(status.laggard_count(), 0);
  EXPECT_EQ(status.regions(kWest).live_hosts(), 8);
  EXPECT_DOUBLE_EQ(status.regions(kWest).budget(), 9);
  EXPECT_THAT(FormatStatus(status), HasSubstr("in force in every region"));
}

TEST_F(StatusTest, AGatewaysReportOfNoTrafficYieldsToAMatchersAnswers) {
  wire::GatewayReport idle;
  idle.set_region("east");
  idle.set_period_us(1'000'000);
  const FleetView view{.matchers = {{&East(0), {}}}, .gateways = {{&idle, {}}}};
  EXPECT_THAT(Arriving(view), testing::ElementsAre(testing::Pair("east", 0)));
  East(0).add_answers(7);
  EXPECT_THAT(Arriving(view), testing::IsEmpty());
}

TEST_F(StatusTest, ACutIsInForceOnceEveryHostHasIt) {
  wire::Policy policy = state_.policy();
  policy.mutable_regions(kEast)->set_budget(0.1);
  state_.set_version(kChange - 1);
  state_ = WithPolicy(state_, policy);
  EXPECT_TRUE(Make().in_force());
  EastPool().set_oldest_version(kChange - 1);
  EXPECT_EQ(Lacking(), "east");
}

TEST_F(StatusTest, OnlyAFreezeWaitsForASilentGatewaysModel) {
  state_.mutable_policy()->mutable_learning()->set_frozen_model(3);
  state_.mutable_change()->set_summary("+ learning.frozen_model = 3");
  wire::GatewayReport& gateway = gateways_.emplace_back();
  gateway.set_name("east/gateway/0");
  gateway.set_region("east");
  gateway.set_version(kChange);
  EXPECT_EQ(Lacking(), "") << "one of 0.2.0 cannot say";
  gateway.set_model(3);
  EXPECT_EQ(Lacking(), "");
  gateway.set_model(4);
  EXPECT_EQ(Lacking(), "east (east/gateway/0 lacks the frozen model)");
  gateway_age_ = 10s;
  EXPECT_EQ(Lacking(), "east (east/gateway/0 is silent)");
  state_.mutable_change()->set_summary("~ fleet_budget = 0.8 -> 0.1");
  EXPECT_EQ(Lacking(), "");
}

// The policy is frozen at model 3, and east has two gateways that have the last change and that model.
class FrozenStatusTest : public StatusTest {
 protected:
  FrozenStatusTest() {
    state_.mutable_policy()->mutable_learning()->set_frozen_model(3);
    for (const char* name : {"east/gateway/0", "east/gateway/1"}) {
      wire::GatewayReport& gateway = gateways_.emplace_back();
      gateway.set_name(name);
      gateway.set_region("east");
      gateway.set_version(kChange);
      gateway.set_model(3);
    }
  }
  bool WaitsForModel() { return !DescribeLacking(Make(), Version{kChange}, /*with_model=*/true).empty(); }
};

TEST_F(FrozenStatusTest, AWaitForAModelEndsOnlyWithEveryGatewaysWordWhateverTheLastChange) {
  for (const char* summary : {"+ learning.frozen_model = 3", "~ fleet_budget = 0.8 -> 0.1"}) {
    state_.mutable_change()->set_summary(summary);
    for (const Duration age : {0s, 10s}) {
      gateway_age_ = age;
      gateways_[1].set_model(4);
      EXPECT_TRUE(WaitsForModel());
      gateways_[1].set_model(3);
      gateways_[1].set_version(kChange - 1);
      EXPECT_TRUE(WaitsForModel()) << "it may have taken another since";
      gateways_[1].set_version(kChange);
      EXPECT_FALSE(WaitsForModel());
    }
  }
}

TEST_F(FrozenStatusTest, AFreezeIsNotInForceAtAGatewayThatWentSilentBeforeIt) {
  state_.mutable_change()->set_summary("+ learning.frozen_model = 3");
  gateways_[1].set_version(kChange - 1);
  gateway_age_ = 10s;
  EXPECT_FALSE(Make().in_force());
}

TEST_F(FrozenStatusTest, NorIsARepeatedOne) {
  wire::ChangeRequest request;
  request.mutable_freeze()->set_model(3);
  const Proposal again = Propose(*Snapshot::Make(state_).value(), request, "").value();
  EXPECT_TRUE(SetsModel(request, again.result));
  state_.mutable_change()->set_summary(again.change.summary());
  EXPECT_TRUE(Make().in_force());
  gateways_[1].set_model(4);
  EXPECT_FALSE(Make().in_force());
}

TEST_F(FrozenStatusTest, AFileThatChangesNothingWaitsForNoModel) {
  wire::ChangeRequest request;
  request.set_reason("hourly");
  *request.mutable_apply()->mutable_policy() = state_.policy();
  const Proposal same = Propose(*Snapshot::Make(state_).value(), request, "").value();
  EXPECT_FALSE(SetsModel(request, same.result));
  state_.mutable_change()->set_summary(same.change.summary());
  gateways_[1].set_model(4);
  EXPECT_TRUE(Make().in_force());
}

// The store may have lost it, so that the others never get it.
TEST_F(FrozenStatusTest, AModelThatOnlySomeGatewaysHaveHoldsBackNoLaterChange) {
  state_.mutable_change()->set_summary("~ fleet_budget = 0.8 -> 0.1");
  gateways_[1].set_model(0);
  EXPECT_EQ(Lacking(), "");
  EXPECT_THAT(FormatStatus(Make()), HasSubstr("east/gateway/1"));
}

TEST_F(StatusTest, NamesAHostThatIsBehind) {
  EastHost(3).set_state(wire::HostReport::BEHIND);
  EastHost(3).set_version(4);
  EastPool().set_oldest_version(4);
  EXPECT_EQ(Lacking(), "east (east/old/3 is at version 4)");
  EXPECT_FALSE(Make().in_force());
  EXPECT_TRUE(Make().regions(kWest).in_force());
}

TEST_F(StatusTest, NamesAMatcherThatIsBehind) {
  East(1).set_version(4);
  EXPECT_EQ(Lacking(), "east (east-0/matcher/1 is at version 4)");
}

TEST_F(StatusTest, AHostThatNoMatcherFeedsHoldsNothingUp) {
  LoseHost(7);
  const Status status = Make();
  EXPECT_TRUE(status.in_force());
  EXPECT_EQ(status.regions(kEast).live_hosts(), 9);
  EXPECT_THAT(FormatStatus(status), HasSubstr("east/old/7 is silent"));
}

TEST_F(StatusTest, RestingHostsAreCountedAndAreNoFault) {
  LoseHost(7);
  EastPool().set_resting_hosts(2);
  EastPool().set_backlog_ms(50);
  const Status status = Make();
  const Status::HardwareClass& old = status.regions(kEast).classes(0);
  EXPECT_EQ(old.live_hosts(), 9);
  EXPECT_EQ(old.resting_hosts(), 2);
  EXPECT_DOUBLE_EQ(old.backlog_ms(), 50);
  EXPECT_EQ(status.laggard_count(), 1);
  EXPECT_THAT(FormatStatus(status), testing::ContainsRegex("east/old +9/10 +2 "));
}

TEST_F(StatusTest, AMatcherWhoseReportIsOverdueHidesNoDeadHost) {
  LoseHost(7);
  Silence(0, 1500ms);
  EXPECT_THAT(FormatStatus(Make()), HasSubstr("east/old/7 is silent"));
}

TEST_F(StatusTest, ASilentMatcherMayBeServingAGatewayThatLacksTheChange) {
  gateways_.emplace_back().set_region("west");
  gateways_[0].set_version(kChange - 1);
  EXPECT_TRUE(Make().in_force());
  East(0).set_version(kChange - 1);
  Silence(0);
  EXPECT_EQ(Lacking(), "east (east-0/matcher/0 is silent)");
  gateways_[0].set_version(kChange);
  EXPECT_TRUE(Make().in_force());
}

TEST_F(StatusTest, NothingNewIsInForceInASilentRegion) {
  EastPool().set_spend(4);
  Silence(0);
  Silence(1);
  for (const int seat : {0, 1}) East(seat).set_version(kChange - 1);
  gateways_.emplace_back().set_version(kChange - 1);
  const Status::Region east = Make().regions(kEast);
  EXPECT_EQ(east.version_in_force(), kChange - 1);
  EXPECT_EQ(east.limit(), Status::UNKNOWN);
  EXPECT_FALSE(east.has_spend());
  cells_.clear();
  gateways_[0].clear_version();
  EXPECT_EQ(Make().regions(kEast).version_in_force(), 0);
}

TEST_F(StatusTest, DoesNotClaimThatASilentRegionSpendsNothing) {
  EXPECT_THAT(FormatStatus(Make()), testing::Not(HasSubstr("Stranded")));
  Silence(0);
  Silence(1);
  state_.mutable_plan()->mutable_regions(kEast)->set_stranded(0.04);
  const std::string text = FormatStatus(Make());
  EXPECT_THAT(text, testing::ContainsRegex("Stranded +0.04 lanes, which silent hosts in east"));
  EXPECT_THAT(text, testing::ContainsRegex("[?]/10 +[?] +5.00 +[?] "));
}

TEST_F(StatusTest, ASilentRegionsFiguresAreAbsentFromMetrics) {
  const auto figures = testing::AnyOfArray({"tariff_region_spend_lanes", "tariff_class_spend_lanes",
                                            "tariff_class_cell_price", "tariff_region_answers_per_second"});
  gateways_.emplace_back().set_region("east");
  EXPECT_THAT(MetricNames(Make(), "east").names, testing::Contains(figures).Times(4));
  Silence(0);
  Silence(1);
  EXPECT_THAT(MetricNames(Make(), "east").names, testing::Contains(figures).Times(1));
  gateway_age_ = 10s;
  EXPECT_THAT(MetricNames(Make(), "east").names, testing::Not(testing::Contains(figures)));
  EXPECT_THAT(ToJson(Make().regions(kEast)), testing::Not(HasSubstr("spend")));
}

TEST_F(StatusTest, SaysThatSpendLeavesOutASilentCell) {
  EXPECT_THAT(FormatStatus(Make()), testing::Not(HasSubstr("at least")));
  for (const int seat : {0, 1}) ages_[&cells_[{"west-1", seat}]] = 10s;
  const Status status = Make();
  EXPECT_TRUE(status.regions(kWest).has_spend());
  EXPECT_THAT(FormatStatus(status), HasSubstr("spends at least"));
  EXPECT_THAT(FormatStatus(status), HasSubstr("what 2 of 8 hosts in west spend"));
}

TEST_F(StatusTest, BlamesNoBudgetOrDrainWhereNothingIsHeardToWork) {
  for (int host = 0; host < 10; ++host) LoseHost(host);
  EXPECT_EQ(EastLimit(0), Status::NO_HOSTS);
  state_.mutable_policy()->add_drained("east");
  Silence(0);
  Silence(1);
  EXPECT_EQ(EastLimit(0), Status::UNKNOWN);
}

TEST_F(StatusTest, LeavesTheIdlePriceOfARestingClassOutOfItsRegions) {
  for (auto& [seat, report] : cells_) {
    for (wire::CellReport::Pool& pool : *report.mutable_pools())
      pool.set_price(pool.hardware() == "new" ? 40 : 2);
  }
  for (wire::CellReport::Pool& pool : *cells_[{"west-0", 0}].mutable_pools())
    pool.set_resting_hosts(pool.hardware() == "new" ? pool.live_hosts() : 0);
  EXPECT_DOUBLE_EQ(Make().regions(kWest).cell_price(), 2);
}

TEST_F(StatusTest, BlamesDemandOnlyOnceSpendCouldShowAChange) {
  change_age_ = 3s;
  EXPECT_EQ(EastLimit(2), Status::SETTLING);
  EXPECT_EQ(EastLimit(4.2F), Status::REGION_BUDGET);
  change_age_ = 5s;
  EXPECT_EQ(EastLimit(2), Status::DEMAND);
}

TEST_F(StatusTest, CountsSpendOnceAndTakesPricesFromTheMatcherAtWork) {
  EastPool().set_spend(4);
  EastPool().set_price(2);
  East(1).add_answers(50);
  EastProduct(1).add_answers(50);
  EastProduct(1).add_cost_ratio(3);
  EastProduct(0).add_cost_ratio(1);
  const Status status = Make();
  EXPECT_EQ(status.spend(), 4);
  EXPECT_EQ(status.regions(kEast).classes(0).cell_price(), 2);
  EXPECT_EQ(status.depths(0).answers(), 100);
  EXPECT_EQ(status.scorers(0).cost_ratio(), 3);
  EXPECT_FALSE(status.scorers(0).has_gain_ratio());
}

TEST_F(StatusTest, SaysWhichLimitBinds) {
  EXPECT_EQ(EastLimit(2), Status::DEMAND);
  EXPECT_EQ(EastLimit(4.9F), Status::REGION_BUDGET);
  EastPool().set_allowance(2);
  EXPECT_EQ(EastLimit(2), Status::ALLOWANCES);
  wire::Policy policy = SamplePolicy();
  policy.mutable_regions(kEast)->set_budget(1);
  Reset(policy);
  EXPECT_EQ(EastLimit(9), Status::HOST_BUDGET);
  policy.set_fleet_budget(0.3);
  Reset(policy);
  EXPECT_EQ(EastLimit(3), Status::FLEET_BUDGET);
  state_.mutable_policy()->add_price_floors()->set_price(5);
  EXPECT_EQ(EastLimit(1), Status::PRICE_FLOOR);
  state_.mutable_policy()->set_pinned_depth("base");
  EXPECT_EQ(EastLimit(1), Status::PIN);
  state_.mutable_policy()->add_drained("east");
  EXPECT_EQ(EastLimit(1), Status::DRAINED);
}

TEST_F(StatusTest, NeverBlamesDemandWhileRequestsAreRefused) {
  wire::GatewayReport& report = gateways_.emplace_back();
  report.set_region("east");
  report.set_period_us(1'000'000);
  report.set_refusals(30);
  for (int reason = 0; reason < 20; ++reason) {
    report.clear_refusals_by_reason();
    (*report.mutable_refusals_by_reason())[reason] = 30;
    EXPECT_NE(EastLimit(2), Status::DEMAND) << reason;
  }
  (*report.mutable_refusals_by_reason())[v1::Refusal::RANKER_FAILED] = 40;
  EXPECT_EQ(EastLimit(2), Status::RANKER_FAILURES);
  (*report.mutable_refusals_by_reason())[v1::Refusal::OVERLOADED] = 50;
  EXPECT_EQ(EastLimit(2), Status::PROCESSOR_TIME);
  EXPECT_THAT(FormatStatus(Make()), testing::ContainsRegex("Refused +50/s: overloaded"));
  EXPECT_EQ(EastLimit(4.9F), Status::REGION_BUDGET);
}

TEST_F(StatusTest, NamesWhatElseKeepsDepthDown) {
  gateways_.emplace_back().set_region("west");
  (*gateways_[0].mutable_pressure())["east"] = 0.25F;
  EXPECT_EQ(EastLimit(2), Status::PROCESSOR_TIME);
  EXPECT_THAT(FormatStatus(Make()), HasSubstr("in east are short of processor time: up to 25% of requests"));
  EXPECT_EQ(EastLimit(4.9F), Status::REGION_BUDGET);
  (*gateways_[0].mutable_pressure())["east"] = 1.5F;
  EXPECT_EQ(EastLimit(4.9F), Status::PROCESSOR_TIME);
  gateway_age_ = 10s;
  EXPECT_EQ(EastLimit(2), Status::DEMAND);
  state_.mutable_policy()->mutable_scorers(1)->set_disabled(true);
  EXPECT_EQ(EastLimit(2), Status::DISABLED_SCORERS);
}

TEST_F(StatusTest, ASpentFleetBudgetAlsoBindsARegionWithAllowanceLeft) {
  wire::Policy policy = SamplePolicy();
  policy.set_fleet_budget(0.3);
  Reset(policy);
  EXPECT_EQ(EastLimit(1), Status::DEMAND);
  cells_[{policy.cells(0).name(), 0}].mutable_pools(0)->set_spend(static_cast<float>(Make().budget()) - 1);
  EXPECT_EQ(EastLimit(1), Status::FLEET_BUDGET);
}

TEST(Explanation, DoesNotContradictItsOwnTable) {
  v1::Answer answer;
  v1::Explanation& explanation = *answer.mutable_explanation();
  explanation.set_stop(v1::Explanation::PRICE);
  EXPECT_THAT(FormatAnswer(answer), testing::Not(HasSubstr("STEP TO")));
  v1::Explanation::Step& next = *explanation.add_steps();
  next.set_worth(1);
  next.set_cost_ms(20);
  explanation.set_host_price(0.06F);
  EXPECT_THAT(FormatAnswer(answer), HasSubstr("worth per millisecond is below the price"));
  explanation.set_host_price(0.04F);
  EXPECT_THAT(FormatAnswer(answer), HasSubstr("the price rises with the host's planned work"));
}

TEST_F(StatusTest, SumsGatewaysIntoFlowsAndLatency) {
  wire::GatewayReport report;
  report.set_region("east");
  report.set_period_us(2'000'000);
  report.set_answers(100);
  (*report.mutable_routed())["west"] = 30;
  (*report.mutable_routed())["gone"] = 1;
  for (const uint32_t count : {0, 50, 0, 50}) report.add_latency(count);
  gateways_ = {report, report};
  const Status status = Make();
  EXPECT_EQ(status.traffic().answers(), 100);
  EXPECT_EQ(status.regions(kEast).flows().at("west"), 30);
  EXPECT_DOUBLE_EQ(status.traffic().p50_ms(), 12);
  EXPECT_NEAR(status.traffic().p99_ms(), 23.88, 1e-9);
}

// East has a gateway, which has seen no request.
class HealthTest : public StatusTest {
 protected:
  HealthTest() {
    gateway().set_region("east");
    gateway().set_version(kChange);
    gateway().set_period_us(1'000'000);
  }
  wire::GatewayReport& gateway() { return gateways_.empty() ? gateways_.emplace_back() : gateways_[0]; }
};

TEST_F(HealthTest, FollowsWhatCallersGet) {
  EXPECT_EQ(Make().health(), Status::IDLE);
  gateway().set_errors(5);
  EXPECT_EQ(Make().health(), Status::IMPAIRED);
  gateway().set_answers(1000);
  EXPECT_EQ(Make().health(), Status::SERVING);
  gateway().set_refusals(5);
  EXPECT_EQ(Make().health(), Status::IMPAIRED);
  gateway().set_refusals(250);
  EXPECT_THAT(FormatStatus(Make()), HasSubstr("REFUSING: requests are refused: 20% in east"));
  gateway().set_answers(0);
  EXPECT_EQ(Make().health(), Status::DOWN);
  gateway_age_ = 10s;
  EXPECT_EQ(Make().health(), Status::UNHEARD);
}

TEST_F(HealthTest, NeedsNoTrafficToTellThatNoHostServes) {
  LoseHost(0);
  gateway().add_lost_regions("east");
  EXPECT_EQ(Make().health(), Status::IMPAIRED);
  gateway().add_lost_regions("west");
  EXPECT_EQ(Make().health(), Status::DOWN);
}

TEST_F(HealthTest, NamesALostRegionBesideOneThatRefuses) {
  gateway().set_answers(80);
  gateway().set_refusals(20);
  for (const auto& [key, report] : cells_) ages_[&report] = report.region() == "west" ? 10s : 0s;
  EXPECT_EQ(Make().health(), Status::REFUSING);
  EXPECT_THAT(Make().health_detail(), testing::ContainsRegex("20% in east.*silent or behind in west"));
}

TEST_F(HealthTest, SaysWhereNoStandbyRunsAndIsImpairedIfOneDid) {
  EXPECT_THAT(Make().health_detail(), testing::Not(HasSubstr("standby")));
  cells_.erase({"east-0", 1});
  state_.mutable_policy()->clear_cells();
  EXPECT_THAT(FormatStatus(Make()), HasSubstr("IDLE: no requests come; no standby matcher runs in east"));
  had_standby_ = {"east", "west"};
  EXPECT_THAT(FormatStatus(Make()), HasSubstr("IMPAIRED: no requests come; no standby matcher runs in east"));
}

TEST_F(HealthTest, ALoneProductHasTheRefusalsThatCallersCountedThemselves) {
  gateway().set_refusals(822);
  EXPECT_EQ(Make().products(0).traffic().refusals(), 822);
}

TEST_F(HealthTest, ASilentRegionKeepsTheVersionThatItShowed) {
  gateway().set_version(kChange - 1);
  ASSERT_EQ(Make().regions(kEast).version_in_force(), kChange);
  for (const int seat : {0, 1}) Silence(seat);
  gateway_age_ = 10s;
  EXPECT_EQ(Make().regions(kEast).version_in_force(), kChange - 1);
  EXPECT_THAT(FormatStatus(Make()), testing::ContainsRegex("east +5 when last heard"));
}

TEST_F(StatusTest, ShowsEachCapInLanes) {
  wire::Policy::PowerCap& cap = *state_.mutable_policy()->add_power_caps();
  cap.set_name("heatwave");
  cap.set_region("east");
  cap.set_share(0.25);
  cap.set_start(2'000'000'000);
  EXPECT_THAT(FormatStatus(Make()), HasSubstr("heatwave: 2.50 lanes for east from 2033-05-18"));
}

TEST_F(HealthTest, WhatWasNotMeasuredIsAbsent) {
  cells_.clear();
  gateway().set_refusals(100);
  const Status status = Make();
  for (const char* figure : {"p50_ms", "p99_ms", "\"spend\"", "cell_price", "\"cost_ratio\""})
    EXPECT_THAT(ToJson(status), testing::Not(HasSubstr(figure)));
  EXPECT_FALSE(status.depths(0).has_answers());
  EXPECT_FALSE(status.regions(kWest).has_pressure());
  EXPECT_THAT(FormatStatus(status), HasSubstr("100 refusals/s, p50 ? ms and p99 ? ms"));
  EXPECT_THAT(FormatStatus(status), HasSubstr("spends ? of"));
  for (const char* metric : {"tariff_region_latency_p99_seconds", "tariff_class_resting_hosts"})
    EXPECT_THAT(MetricNames(status, "east").names, testing::Not(testing::Contains(metric)));
}

TEST_F(HealthTest, EverySumThatLeavesSilentNodesOutSaysSo) {
  gateway().set_answers(100);
  state_.mutable_policy()->mutable_regions(kEast)->set_gateways(2);
  wire::GatewayCount& count = *state_.add_gateway_counts();
  count.set_region("east");
  count.set_gateways(2);
  const std::string silent = state_.policy().cells(0).name();
  for (const int seat : {0, 1}) ages_[&cells_[{silent, seat}]] = 10s;
  EastProduct(0).add_answers(50);
  const std::string text = FormatStatus(Make());
  for (const char* words : {"(silent gateways are left out)", ", at the gateways that report", " 100+? ",
                            " 0.00+? ", "(0%+?)", "100%, at the matchers that report"})
    EXPECT_THAT(text, HasSubstr(words));
}

TEST_F(StatusTest, CountsMoreLaggardsThanItNames) {
  wire::Policy policy = SamplePolicy();
  policy.mutable_cells(2)->mutable_pools(0)->set_count(1000);
  Reset(policy);
  for (int host = 0; host < 1000; ++host) LoseHost(host);
  EXPECT_EQ(Make().laggard_count(), 1000);
  EXPECT_EQ(Make().laggards_size(), kNamedLaggards);
}

TEST_F(StatusTest, TextFromTheFleetCannotDriveTheTerminal) {
  state_.mutable_change()->set_author("eve\033[2J");
  EXPECT_THAT(FormatStatus(Make()), HasSubstr("eve?[2J"));
}

TEST_F(StatusTest, AFleetThatNeverHadAsManyGatewaysAsItsPolicyLacksNone) {
  state_.mutable_policy()->mutable_regions(kEast)->set_gateways(2);
  gateways_.emplace_back().set_region("east");
  gateways_[0].set_name("east/gateway/1");
  gateways_[0].set_version(kChange);
  wire::GatewayCount& count = *state_.add_gateway_counts();
  count.set_region("east");
  count.set_gateways(1);
  EXPECT_EQ(Make().laggard_count(), 0);
  count.set_gateways(2);
  EXPECT_EQ(Make().laggard_count(), 1);
  state_.mutable_policy()->mutable_regions(kEast)->set_gateways(1);
  EXPECT_EQ(Make().laggard_count(), 0);
}

TEST_F(StatusTest, WhatWasSpentBeforeACutIsNotShownAsOverspend) {
  EastPool().set_spend(8);
  EXPECT_THAT(FormatStatus(Make()), HasSubstr("160%"));
  change_age_ = 1s;
  EXPECT_THAT(FormatStatus(Make()), testing::Not(HasSubstr("160%")));
}

TEST_F(StatusTest, ARegionIsDrainedByWhateverNames) {
  for (int number = 0; number < 10; ++number) {
    EXPECT_NE(EastLimit(0), Status::DRAINED);
    state_.mutable_policy()->add_drained(EastHost(number).name());
    EastHost(number).set_state(wire::HostReport::DRAINED);
  }
  EXPECT_EQ(EastLimit(0), Status::DRAINED);
}

TEST_F(StatusTest, TheHostBudgetBindsTheHostsThatADrainLeaves) {
  wire::Policy policy = SamplePolicy();
  policy.mutable_regions(kEast)->set_budget(1);
  policy.add_drained("east/old/0");
  Reset(policy);
  EastHost(0).set_state(wire::HostReport::DRAINED);
  EastPool().set_allowance(8.1F);
  EXPECT_EQ(EastLimit(8), Status::HOST_BUDGET);
}

}  // namespace
}  // namespace tariff
