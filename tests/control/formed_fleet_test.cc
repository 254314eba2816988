// What operators see and can do in a fleet without cells, from its matchers' reports alone.
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "absl/strings/ascii.h"
#include "policy/sample_policy.h"
#include "tariff/admin/change.h"
#include "tariff/admin/gone_hosts.h"
#include "tariff/admin/nodes.h"
#include "tariff/admin/shortfall.h"
#include "tariff/control/headcount.h"
#include "tariff/control/openings.h"
#include "tariff/policy/floors.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using Host = wire::HostReport;

wire::ChangeRequest Request(const std::string& text) {
  wire::ChangeRequest request;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
  return request;
}

// Each region expects four hosts of the class `old`.
class FormedFleet : public testing::Test {
 protected:
  FormedFleet() {
    policy_.clear_cells();
    for (wire::Policy::Region& region : *policy_.mutable_regions()) {
      region.set_budget(1);
      (*region.mutable_hosts())["old"] = 4;
    }
    snapshot_ = Snapshot::Make(FirstState(policy_)).value();
  }

  // The matcher's name begins with its region. Each letter names a host, and a capital one that is silent.
  void Report(const std::string& matcher, const std::string& hosts, bool leaving = false) {
    wire::CellReport report;
    report.set_leaving(leaving);
    report.set_matcher(matcher);
    report.set_region(matcher.substr(0, 4));
    report.set_cell("rack");
    report.set_version(Number(snapshot_->version()));
    report.set_serving(true);
    report.set_sent_us(Stamp(now_ += 1ms));
    report.set_period_us(500'000);
    report.set_all_hosts(true);
    wire::CellReport::Pool& pool = *report.add_pools();
    pool.set_hardware("old");
    pool.set_oldest_version(report.version());
    for (const char letter : hosts) {
      Host& host = *report.add_hosts();
      host.set_name(report.region() + "/old/" + absl::ascii_tolower(letter));
      host.set_state(absl::ascii_isupper(letter) ? Host::SILENT : Host::SERVING);
      pool.set_live_hosts(pool.live_hosts() + (host.state() == Host::SERVING ? 1 : 0));
    }
    pool.set_usable_hosts(pool.live_hosts());
    reports_.Add(now_, report);
  }
  void Apply() {
    wire::State next = WithPolicy(snapshot_->state(), policy_);
    OpenFloors(now_, reports_, next);
    snapshot_ = Snapshot::Make(next).value();
  }
  FleetView View() {
    FleetView view;
    reports_.Prune(now_, *snapshot_);
    reports_.Fill(now_, view);
    return view;
  }
  wire::FleetStatus Status() {
    wire::FleetStatus status = MakeStatus(*snapshot_, View());
    ListNodes(*snapshot_, View(), status);
    return status;
  }
  std::vector<std::string> Gone(const wire::State& state) {
    GoneHosts gone(state);
    gone.See(Status());
    return gone.drains();
  }
  double LiveLanes() {
    double lanes = 0;
    for (const Lot& lot : CountHeads(now_, *snapshot_, reports_, {}, true).supply.lots)
      lanes += lot.live_lanes;
    return lanes;
  }

  wire::Policy policy_ = SamplePolicy();
  SnapshotPtr snapshot_;
  ReportBook reports_;
  Time now_;
};

TEST_F(FormedFleet, HostsThatMoveAreCountedOnceAndTheirDeadMatcherIsNotMissed) {
  Report("west-1", "abcdef");
  Report("west-2", "");
  now_ += 1500ms;
  Report("west-2", "");
  EXPECT_EQ(LiveLanes(), 6) << "it may only have lost its way to the coordinators";
  Report("west-2", "abcdef");
  EXPECT_EQ(LiveLanes(), 6);
  now_ += 1500ms;
  const wire::FleetStatus status = Status();
  EXPECT_EQ(status.laggard_count(), 0);
  ASSERT_EQ(status.hosts_size(), 6);
  EXPECT_EQ(status.hosts(0).ShortDebugString(), R"(name: "west/old/a" matcher: "west-2" state: "serving")");
  EXPECT_EQ(status.regions(0).budget(), 6);
}

TEST_F(FormedFleet, AKilledHostIsMissedUntilItIsReplaced) {
  Report("west-1", "abCD");
  EXPECT_TRUE(Status().regions(0).too_few_hosts());
  ASSERT_EQ(Status().laggard_count(), 2);
  EXPECT_EQ(Status().laggards(0).name(), "west/old/c");
  Report("west-2", "ce");
  Report("west-1", "abCD");
  EXPECT_FALSE(Status().regions(0).too_few_hosts());
  EXPECT_EQ(Status().laggard_count(), 0);
}

TEST_F(FormedFleet, AChangeIsNotInForceWhereASilentGatewayMayFeedASilentMatcher) {
  Report("east-1", "abcd");
  wire::GatewayReport gateway;
  gateway.set_region("east");
  gateway.set_version(1);
  reports_.Add(now_, gateway);
  Apply();
  for (int step = 0; step < 4; ++step) {
    now_ += 1s;
    Report("west-1", "abcd");
  }
  EXPECT_EQ(Status().regions(0).version_in_force(), 2);
  EXPECT_EQ(Status().regions(1).version_in_force(), 1);
  EXPECT_EQ(Status().regions(1).unknown_hosts(), 4);
  gateway.set_version(2);
  reports_.Add(now_, gateway);
  EXPECT_EQ(Status().regions(1).version_in_force(), 2);
}

TEST_F(FormedFleet, AnUnknownNameIsNotDrained) {
  Report("west-1", "aB");
  for (const char* text : {"drain { names: 'typo' }", "undrain { names: 'typo' }"})
    EXPECT_THAT(CheckMatchers(policy_, View(), Request(text)).ToString(),
                HasSubstr("there is no region, cell or host"));
  EXPECT_TRUE(CheckMatchers(policy_, View(), Request("drain { names: ['rack', 'east'] }")).ok());
  EXPECT_TRUE(CheckMatchers(policy_, Status(), Request("drain { names: ['rack', 'east'] }")).ok());
  EXPECT_FALSE(CheckMatchers(policy_, Status(), Request("drain { names: 'typo' }")).ok());
  const auto drain = [&](const std::string& name) {
    const wire::ChangeRequest request = Request("drain { names: '" + name + "' }");
    return CheckHosts(Status(), request, policy_, Propose(*snapshot_, request, "").value().policy.value())
        .ToString();
  };
  EXPECT_THAT(drain("west/old/typo"), HasSubstr("there is no region, cell or host"));
  EXPECT_THAT(drain("west/old/a"), HasSubstr("no host would be left"));
  EXPECT_EQ(drain("west/old/b"), "OK");
}

TEST_F(FormedFleet, AHostIsGoneOnlyIfItsRegionIsHeardAndDoesNotListIt) {
  for (const char* name :
       {"west/old/a", "west/old/b", "west/old/c", "west/old/7", "east/old/a", "east", "rack"})
    policy_.add_drained(name);
  Apply();
  Report("west-1", "aB");
  EXPECT_THAT(Gone(snapshot_->state()), ElementsAre("west/old/c", "west/old/7"));
}

TEST_F(FormedFleet, AHostThatIsInNoReportWhileItChangesMatcherIsNotGone) {
  policy_.add_drained("west/old/a");
  Apply();
  GoneHosts gone(snapshot_->state());
  for (const char* hosts : {"", "a", ""}) {
    Report("west-1", hosts);
    gone.See(Status());
  }
  EXPECT_THAT(gone.drains(), ElementsAre());
}

TEST_F(FormedFleet, NoHostIsGoneWhileAMatcherOfTheCensusIsNotHeard) {
  wire::State state = snapshot_->state();
  state.mutable_policy()->add_drained("west/old/b");
  state.clear_census();
  wire::Census& row = *state.add_census();
  row.set_region("west");
  for (const char* name : {"west-1", "west-2"}) row.add_matchers()->set_name(name);
  Report("west-1", "a");
  GoneHosts gone(state);
  gone.See(Status());
  EXPECT_THAT(gone.drains(), ElementsAre());
  EXPECT_THAT(gone.unheard(), ElementsAre("west"));
  Report("west-2", "");
  EXPECT_THAT(Gone(state), ElementsAre("west/old/b"));
}

TEST_F(FormedFleet, AHostThatIsDrainedUnderItsFormerNameIsNeitherGoneNorUndrainedUnderItsOwn) {
  wire::State state = snapshot_->state();
  state.mutable_policy()->add_drained("west/old/b-4242");
  Report("west-1", "aB");
  EXPECT_THAT(Gone(state), ElementsAre());
  EXPECT_THAT(CheckUndrain(state, Request("undrain { names: 'west/old/b' }")).ToString(),
              HasSubstr("undrain west/old/b-4242"));
  EXPECT_TRUE(CheckUndrain(state, Request("undrain { names: ['west/old/b', 'west/old/b-4242'] }")).ok());
}

TEST_F(FormedFleet, OnlyASilentRegionsFloorIsFreed) {
  Report("west-1", "abc");
  Report("east-1", "a");
  policy_.set_fleet_budget(0.5);
  Apply();
  const wire::ChangeRequest request = Request("retire { names: 'east' }");
  EXPECT_THAT(CheckMatchers(policy_, View(), request).ToString(), HasSubstr("east-1 is still running"));
  now_ += kReportLife;
  EXPECT_TRUE(CheckMatchers(policy_, View(), request).ok());
  EXPECT_THAT(Propose(*snapshot_, request, "").value().change.summary(), HasSubstr("the floor of east"));
  EXPECT_FALSE(Propose(*snapshot_, Request("retire { names: 'typo' }"), "").ok());
  wire::State state = snapshot_->state();
  Retire("east", state);
  ASSERT_EQ(HeldFloors(state).size(), 1);
  EXPECT_EQ(HeldFloors(state)[0].matcher, "west-1");
  EXPECT_DOUBLE_EQ(HeldFloors(state)[0].lanes, 3);
}

TEST_F(FormedFleet, AMatcherThatHasLeftGetsNoOpeningFloor) {
  Report("west-1", "abcd");
  Report("west-2", "", /*leaving=*/true);
  policy_.set_fleet_budget_lanes(3);
  Apply();
  EXPECT_NEAR(HeldFloors(snapshot_->state()).at(0).lanes, 3, 1e-3);
}

TEST_F(FormedFleet, ARetiredMatcherIsNoLongerMissed) {
  Report("west-1", "abc");
  Report("east-1", "a");
  policy_.set_fleet_budget(0.5);
  Apply();
  Report("west-1", "abc");
  Report("east-1", "a");
  now_ += 3s;
  ASSERT_EQ(View().matchers.size(), 2);
  wire::State state = WithPolicy(snapshot_->state(), policy_);
  state.mutable_change()->set_version(state.version());
  Retire("east", state);
  snapshot_ = Snapshot::Make(state).value();
  ASSERT_EQ(View().matchers.size(), 1);
  EXPECT_EQ(View().matchers.at(0).report->matcher(), "west-1");
}

TEST_F(FormedFleet, AShareOfNoHostsIsRefused) {
  policy_.mutable_regions(0)->clear_hosts();
  EXPECT_THAT(Edit(Request("budget { region: 'west' share: 0.5 }"), policy_).status().ToString(),
              HasSubstr("it expects none"));
  EXPECT_TRUE(Edit(Request("budget { region: 'west' lanes: 2 }"), policy_).ok());
}

TEST_F(FormedFleet, ACutBelowTheBaselinesDrawsAWarning) {
  Report("west-1", "abcd");
  wire::State state = snapshot_->state();
  state.mutable_plan()->mutable_regions(0)->set_demand(1500);
  state.mutable_plan()->mutable_regions(0)->add_baseline_yields(1000);
  policy_.set_fleet_budget_lanes(3);
  EXPECT_TRUE(Shortfalls(state, policy_, RunningHosts(Status())).empty());
  policy_.set_fleet_budget_lanes(1);
  EXPECT_THAT(Shortfalls(state, policy_, RunningHosts(Status())),
              ElementsAre(testing::Field(&Shortfall::room, 1000)));
}

}  // namespace
}  // namespace tariff
