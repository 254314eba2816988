// What a coordinator says of nodes that it does not hear, or has never heard.
#include "control/small_fleet.h"

namespace tariff {
namespace {

using testing::HasSubstr;

class Unheard : public SmallFleet {};

TEST_F(Unheard, NoChangeIsInForceBesideACutOffMatcherAndGatewayThatARestartHasForgotten) {
  const std::vector<NodeId> far = {All(Kind::kMatcher)[0], All(Kind::kGateway)[0]};
  Cut([&](NodeId a, NodeId b) {
    return std::ranges::count(far, a) > std::ranges::count(far, b) &&
           (Is(b, Kind::kCoordinator) || Is(b, Kind::kMatcher) || Is(b, Kind::kGateway));
  });
  Restart(coordinators_);
  RunFor(4s);
  const Version change{SetBudget(0.95)};
  RunFor(3s);
  EXPECT_THAT(DescribeLacking(StatusAt(coordinators_[0]), change), HasSubstr("east/gateway/0 is silent"));
  Heal();
  RunFor(4s);
  EXPECT_EQ(DescribeLacking(StatusAt(coordinators_[0]), change), "");
}

TEST_F(Unheard, ADeadStandbyAloneHoldsUpNoChangeAfterARestart) {
  engine().Kill(All(Kind::kMatcher)[1]);
  Restart(coordinators_);
  RunFor(4s);
  const Version change{SetBudget(0.95)};
  RunFor(2s);
  EXPECT_EQ(DescribeLacking(StatusAt(coordinators_[0]), change), "");
}

TEST_F(Unheard, DeadGatewaysAndCoordinatorsStayAmongTheLaggards) {
  engine().Kill(All(Kind::kGateway)[1]);
  engine().Kill(coordinators_[2]);
  Restart({coordinators_[0]});
  RunFor(5s);
  for (const NodeId node : {coordinators_[0], coordinators_[1]}) {
    EXPECT_EQ(StatusAt(node).laggard_count(), 2);
    EXPECT_THAT(FormatStatus(StatusAt(node)), HasSubstr("east/gateway/1 is silent"));
  }
}

TEST_F(Unheard, APlannerWithTooFewColleaguesDoesNotCountAsOne) {
  EXPECT_EQ(Metric(Kind::kCoordinator, "tariff_planner_elected"), 1);
  NodeId planner = 0;
  for (const NodeId node : coordinators_)
    run_.fleet().Leads(node) ? void(planner = node) : engine().Kill(node);
  RunFor(3s);
  EXPECT_EQ(Metric(Kind::kCoordinator, "tariff_planner_elected"), 0);
  EXPECT_THAT(FormatStatus(StatusAt(planner)), HasSubstr("HEARS TOO FEW COORDINATORS"));
}

TEST_F(Unheard, TrafficIsUnknownWhileNoGatewayReports) {
  for (const NodeId node : All(Kind::kGateway)) engine().Pause(node);
  Restart(coordinators_);
  RunFor(4s);
  const wire::FleetStatus status = StatusAt(coordinators_[0]);
  EXPECT_FALSE(status.has_traffic());
  EXPECT_FALSE(status.regions(0).has_traffic());
  EXPECT_THAT(FormatStatus(status), HasSubstr("? answers/s, ? refusals/s"));
}

TEST_F(Unheard, NoBudgetIsBlamedWhereOnlyDrainedHostsRun) {
  for (const NodeId node : {All(Kind::kHost)[1], All(Kind::kHost)[2]}) engine().Kill(node);
  wire::AdminRequest request;
  request.mutable_change()->mutable_drain()->add_names("east/gen2/0");
  ASSERT_TRUE(Ask(request).has_changed());
  RunFor(6s);
  EXPECT_EQ(StatusAt(coordinators_[0]).regions(0).limit(), wire::FleetStatus::NO_HOSTS);
}

// A coordinator takes a new name at each start, as in a container.
class RenamedCoordinator : public SmallFleet {
 protected:
  RenamedCoordinator() : SmallFleet("", Renaming()) {}

  static lab::sim::Options Renaming() {
    lab::sim::Options options = Options();
    options.parts.coordinator = [starts = 0](CoordinatorConfig config, Network& network,
                                             Store& store) mutable {
      config.name += "-" + std::to_string(++starts);
      return MakeCoordinator(std::move(config), network, store);
    };
    return options;
  }
};

TEST_F(RenamedCoordinator, IsMissedOnlyWhileItIsDown) {
  engine().Kill(coordinators_[1]);
  RunFor(4s);
  EXPECT_EQ(StatusAt(coordinators_[0]).laggard_count(), 1);
  engine().Start(coordinators_[1]);
  RunFor(4s);
  for (const NodeId node : coordinators_) EXPECT_EQ(StatusAt(node).laggard_count(), 0);
}

TEST_F(Unheard, AGatewayThatThePolicyNoLongerCountsIsNotMissed) {
  const std::vector<NodeId> gateways = All(Kind::kGateway);
  for (const NodeId node : {gateways[0], gateways[1]}) engine().Kill(node);
  for (const uint32_t expected : {2, 1, 0}) {
    wire::AdminRequest request;
    wire::Policy& policy = *request.mutable_change()->mutable_apply()->mutable_policy();
    policy = store().newest()->policy();
    policy.mutable_regions(0)->set_gateways(expected);
    ASSERT_TRUE(Ask(request).has_changed());
    RunFor(4s);
    for (const NodeId node : coordinators_) EXPECT_EQ(StatusAt(node).regions(0).silent_gateways(), expected);
  }
}

TEST_F(Unheard, CoordinatorsThatHearNoColleagueDoNotHideTheirRegion) {
  Cut([&](NodeId a, NodeId b) {
    return (a == coordinators_[2] || a == coordinators_[3]) && Is(b, Kind::kCoordinator);
  });
  RunFor(2s);
  const Version change{SetBudget(0.95)};
  RunFor(3s);
  EXPECT_EQ(DescribeLacking(StatusAt(coordinators_[0]), change), "");
  const std::vector<NodeId> west = {All(Kind::kMatcher)[2], All(Kind::kMatcher)[3]};
  Restart(west);
  RunFor(4s);
  for (const NodeId matcher : west) EXPECT_TRUE(run_.fleet().role(matcher)->Serving());
}

TEST_F(Unheard, AppliesThatChangeNothingAreNoSignOfThePlanner) {
  wire::AdminRequest idle;
  *idle.mutable_change()->mutable_apply()->mutable_policy() = store().newest()->policy();
  for (const NodeId node : coordinators_) {
    if (run_.fleet().Leads(node)) engine().Kill(node);
  }
  for (uint64_t id = 1; id <= 20; ++id) {
    idle.mutable_change()->set_id(id);
    Ask(idle);
    RunFor(200ms);
  }
  EXPECT_EQ(store().newest()->state().change().version(), 1);
  EXPECT_EQ(Metric(Kind::kCoordinator, "tariff_planner_elected"), 1);
}

}  // namespace
}  // namespace tariff
