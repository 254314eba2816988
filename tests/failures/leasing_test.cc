// The planner's side of leased budgets: takeovers, silent regions, and stores that go back in time.
#include <gtest/gtest-spi.h>

#include "failures/claims.h"
#include "failures/reshaping.h"
#include "tariff/policy/succession.h"

namespace tariff::lab {
namespace {

constexpr int kNorth = 2;
// Half of kThreeRegions. Its baselines take under a third of that.
constexpr double kCap = 9;

class Leased : public Reshaping {
 public:
  Leased(Duration duration, std::string_view events, std::string_view budget = "fleet_budget = 0.5",
         sim::Options options = {})
      : Reshaping(Script(duration, std::string(budget) + std::string(kThreeRegions), events),
                  std::move(options)) {}

  sim::StoreCluster& store() { return run().fleet().store(); }
  const Layout& layout() { return run().fleet().layout(); }
  NodeId Planner() {
    const std::vector<Node>& nodes = layout().nodes;
    return static_cast<NodeId>(std::ranges::find(nodes, newest().plan().planner(), &Node::name) -
                               nodes.begin());
  }
  // While the store is down.
  void Restore(const wire::State& backup) {
    store().Restore(Snapshot::Make(RestoredState(backup, Version{1 << 30})).value());
  }
};

TEST(Leasing, ATakeoverCostsNoBudget) {
  for (const bool restarts : {false, true}) {
    SCOPED_TRACE(restarts);
    Leased trial(16s, "");
    trial.Until(6s);
    const uint64_t epoch = trial.newest().plan().epoch();
    const NodeId planner = trial.Planner();
    trial.engine().Kill(planner);
    if (restarts) trial.engine().Start(planner);
    trial.FinishAndCheck();
    EXPECT_GT(trial.newest().plan().epoch(), epoch);
    EXPECT_GT(trial.Lanes(6s, 15s), 0.97 * kCap);
    EXPECT_EQ(trial.Unanswered(2s), 0);
  }
}

// The first keeps its own region's routers, and hears nothing of its successor.
TEST(Leasing, TwoPlannersAtOnceSpendOneBudget) {
  Leased trial(26s, "");
  trial.Until(6s);
  const NodeId first = trial.Planner();
  const int region = trial.layout().nodes[first].region;
  trial.CutOff(region);
  trial.Until(18s);
  EXPECT_NE(trial.Planner(), first);
  trial.CutOff({});
  trial.Finish();
  EXPECT_GT(trial.Lanes(14s, 18s, region), 0.8) << "it serves on its floor";
  EXPECT_LE(trial.Figure("fleet_spend_peak"), 1.05);
  EXPECT_GT(trial.Lanes(14s, 18s), 0.93 * kCap);
  EXPECT_GT(trial.Lanes(21s, 25s), 0.95 * kCap);
  EXPECT_EQ(trial.Unanswered(7s), 0);
}

TEST(Leasing, APlannerThatWakesAfterATakeoverGivesNothing) {
  Leased trial(18s, "");
  trial.Until(5s);
  const NodeId first = trial.Planner();
  trial.engine().Pause(first);
  trial.Until(13s);
  trial.engine().Resume(first);
  trial.FinishAndCheck();
  EXPECT_GT(trial.Lanes(5s, 17s), 0.97 * kCap);
}

TEST(Leasing, MoreHostsThanThePolicyExpectsShareTheCap) {
  const auto expect_half = [](wire::Policy& policy) {
    for (wire::Policy::Region& region : *policy.mutable_regions()) {
      for (auto& [hardware, hosts] : *region.mutable_hosts()) hosts /= 2;
    }
  };
  Leased trial(10s, "", "fleet_budget = 0.8", WithFirstPolicy(expect_half));
  trial.Finish();
  EXPECT_LE(trial.MostLanes(0s, 10s), 1.05 * 7.2);
  EXPECT_GT(trial.Lanes(4s, 9s), 0.95 * 7.2);
  EXPECT_EQ(trial.Unanswered(2s), 0);
}

TEST(Leasing, ALostRegionsLeaseMovesWithinTenSecondsAndItsFloorWhenItIsRetired) {
  for (const std::string region : {"east", "north"}) {
    SCOPED_TRACE(region);
    Leased trial(23s, R"({ at_s = 5, do = "kill", role = "all", region = ")" + region + R"(" })");
    trial.Until(18s);
    const double floor = trial.Status().regions(region == "east" ? kEast : kNorth).stranded();
    EXPECT_THAT(floor, testing::AllOf(testing::Gt(0.9), testing::Lt(2.5)));
    wire::AdminRequest request;
    request.mutable_change()->mutable_retire()->add_names(region);
    trial.run().Ask(request,
                    [](Time, const wire::AdminResponse& response) { EXPECT_EQ(response.error(), ""); });
    trial.Finish();
    EXPECT_GT(trial.Lanes(15s, 18s), 0.96 * (kCap - floor));
    EXPECT_GT(trial.Lanes(20s, 23s), 0.96 * kCap);
    EXPECT_LE(trial.Figure("fleet_spend_peak"), 1.05);
    EXPECT_EQ(trial.Unanswered(6s), 0);
  }
}

TEST(Leasing, AFloorHasRoomForTheUsersOfARegionThatTakesTheStoreWithIt) {
  Trial trial(Script(18s, R"(
      fleet_budget = 0.6
      regions.east = { hosts = { gen2 = 6 }, rate = 250, rtt_ms = { west = 30 } }
      regions.west = { hosts = { gen2 = 6 }, rate = 250 })",
                     R"({ at_s = 8, do = "kill", role = "all", region = "east" })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(9s), 0);
}

TEST(Leasing, AFirstCutLeavesAStandbyTheBaselinesOfAMatcherThatHasJustDied) {
  for (const int dead : {0, 1}) {
    Scenario scenario = Script(12s, kOneRegion, R"({ at_s = 6, do = "budget", value = 0.6 })");
    Reshaping trial(scenario);
    trial.Until(6s);
    trial.engine().Kill(trial.Find(Kind::kMatcher, dead));
    trial.Finish();
    EXPECT_EQ(trial.Unanswered(7s), 0) << dead;
    EXPECT_LE(trial.MostLanes(7s, 12s), 1.05 * 3.6);
  }
}

TEST(Leasing, AFirstCutThatWaitedForTheCoordinatorsStopsNobody) {
  for (const std::string fault : {"kill", "pause"}) {
    Leased trial(
        12s,
        R"({ at_s = 5, do = "budget", value = 0.5 }, { at_s = 4, for_s = 3, role = "control", do = ")" +
            fault + R"(" })",
        "");
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(), 0) << fault;
  }
}

// The most that is refused from 3 s after one of the two matchers, or else every host, has failed too.
int64_t RefusedAfterLosingThePlanner(bool every_coordinator, Kind victim, const sim::Options& options = {}) {
  int64_t most = 0;
  for (const int index : {0, 1}) {
    Reshaping trial(Script(12s, "fleet_budget = 0.6" + std::string(kOneRegion)), options);
    trial.Until(6s);
    const Layout& layout = trial.run().fleet().layout();
    for (const NodeId node : layout.Find(Kind::kCoordinator)) {
      if (every_coordinator || layout.nodes[node].name == trial.newest().plan().planner())
        trial.engine().Kill(node);
    }
    if (victim == Kind::kMatcher) trial.engine().Kill(trial.Find(victim, index));
    for (const NodeId host : victim == Kind::kHost ? layout.Find(victim) : std::vector<NodeId>()) {
      trial.engine().Kill(host);
      trial.engine().Start(host);
    }
    trial.run().Finish();
    most = std::max(most, trial.Unanswered(9s));
  }
  return most;
}

TEST(Rolls, AMatcherThatDiesWithThePlannerStopsItsRegionOnlyForTheTakeover) {
  EXPECT_EQ(RefusedAfterLosingThePlanner(false, Kind::kMatcher), 0);
}

TEST(Rolls, HostsAreAdmittedSoonAfterThePlannersRegionIsLost) {
  Leased trial(12s, "");
  trial.Until(6s);
  const int lost = trial.layout().nodes[trial.Planner()].region;
  trial.CutOff(lost);
  const int other = (lost + 1) % 3;
  for (const NodeId host : trial.layout().Find(Kind::kHost, other)) {
    trial.engine().Kill(host);
    trial.engine().Start(host);
  }
  trial.Finish();
  EXPECT_GT(trial.Lanes(10s, 12s, other), kCap / 6);
  EXPECT_TRUE(trial.run().fleet().leased_peak().Fits());
}

// The planner admits hosts of which one coordinator never hears, and is then cut off with them. The third
// coordinator is on either side. Expects the cap to hold, and returns the lanes spent soon after the cut.
double LanesBesideAnIsland(int matcher, bool with_third, const sim::Options& options) {
  Reshaping trial(Script(16s, "regions.east = { hosts = { gen2 = 8 }, rate = 300, budget = 0.4 }"), options);
  const Layout& layout = trial.run().fleet().layout();
  std::set<sim::MachineId> island;
  for (const int host : {0, 1, 2, 3}) island.insert(trial.Find(Kind::kHost, host));
  for (const NodeId host : island) trial.engine().Kill(host);
  trial.Until(6s);
  const bool first_plans =
      layout.nodes[trial.Find(Kind::kCoordinator)].name == trial.newest().plan().planner();
  const NodeId other = trial.Find(Kind::kCoordinator, first_plans ? 1 : 0);
  trial.Partition({other});
  for (const NodeId host : island) trial.engine().Start(host);
  trial.Until(8s);
  island.insert({trial.Find(Kind::kMatcher, matcher), trial.Find(Kind::kGateway),
                 trial.Find(Kind::kCoordinator, first_plans ? 0 : 1)});
  if (with_third) island.insert(layout.Find(Kind::kCoordinator).back());
  trial.Partition(island);
  trial.Finish();
  EXPECT_TRUE(trial.run().fleet().leased_peak().Fits());
  return trial.Lanes(9s, 11s);
}

TEST(Rolls, NoneIsBelievedFromACoordinatorThatTheMajorityHasLeftBehind) {
  for (const auto& [matcher, with_third] : {std::pair(0, true), {1, true}, {0, false}, {1, false}}) {
    SCOPED_TRACE(testing::Message() << "matcher " << matcher << ", with the third " << with_third);
    const double lanes = LanesBesideAnIsland(matcher, with_third, SharingClaims());
    if (with_third) {
      EXPECT_GT(lanes, 2);
    }
    SCOPED_TRACE("the new hosts have no claim, and still wait when they are cut off");
    LanesBesideAnIsland(matcher, with_third, {});
  }
}

TEST(Leasing, WithoutAPlannerAFloorFollowsItsHostsAndOneThatRestartsKeepsItsPlace) {
  for (const Kind victim : {Kind::kMatcher, Kind::kHost})
    EXPECT_EQ(RefusedAfterLosingThePlanner(true, victim), 0);
}

TEST(KnownBugOfTakeovers, WithoutAPlannerAMatcherThatIsDownForFiveSecondsLosesItsFloor) {
  Trial trial(Script(14s, "regions.east = { hosts = { gen2 = 6 }, rate = 150, budget = 0.5 }", R"(
      { at_s = 2, do = "kill", role = "store" },
      { at_s = 3, do = "pause", role = "all", fraction = 0.5 },
      { at_s = 4, for_s = 5, do = "kill", role = "router" })"));
  trial.run().Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Unanswered(9700ms), 0), "Unanswered");
}

Scenario TwoRegions(Duration duration, double budget, std::string_view events) {
  return Script(duration, "fleet_budget = " + std::to_string(budget) + R"(
      regions.east = { hosts = { gen2 = 10 }, rate = 450, rtt_ms = { west = 20 } }
      regions.west = { hosts = { gen2 = 10 }, rate = 450 })",
                events);
}

TEST(Leasing, TheFloorOfDeadHostsMovesWithinThreeSeconds) {
  Trial trial(TwoRegions(14s, 0.2, R"({ at_s = 5, do = "kill", role = "host", region = "west" })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(8s), 0);
}

TEST(KnownBugOfFloors, ADeadRegionTakesItsShareOfARaise) {
  Reshaping trial(TwoRegions(
      16s, 0.2,
      R"({ at_s = 4, do = "kill", role = "all", region = "west" }, { at_s = 12, do = "budget", value = 0.4 })"));
  trial.run().Finish();
  const double gain = trial.Lanes(14s, 16s) - trial.Lanes(10s, 12s);
  EXPECT_GT(gain, 1.5);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(gain, 0.9 * 4), "gain");
}

constexpr std::string_view kStoreDown = R"({ at_s = 8, for_s = 2, do = "kill", role = "store" },)";

// The backup's cap has since been lifted and set again, so no matcher holds any of that one.
TEST(Restoring, IsAnOrdinaryChange) {
  Leased trial(16s,
               std::string(kStoreDown) +
                   R"({ at_s = 3, do = "budget", value = 1 }, { at_s = 4, do = "budget", value = 0.7 })");
  trial.Until(2s);
  const wire::State backup = trial.newest();
  trial.Until(9s);
  trial.Restore(backup);
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(2s), 0);
  EXPECT_LE(trial.MostLanes(13s, 16s), 1.05 * kCap);
  EXPECT_GT(trial.Lanes(13s, 16s), 0.96 * kCap);
}

TEST(Restoring, BaselinesWaitForNoSilentRegionThoughCoordinatorsAndMatchersRestart) {
  Leased trial(24s, std::string(kStoreDown) + R"(
      { at_s = 8, for_s = 2, do = "kill", role = "control" },
      { at_s = 7, for_s = 17, do = "isolate", role = "all", region = "north", from = "other_regions" })");
  trial.Until(6s);
  const wire::State backup = trial.newest();
  trial.Until(9s);
  trial.Restore(backup);
  for (const NodeId matcher : trial.layout().Find(Kind::kMatcher, kWest)) {
    trial.engine().Kill(matcher);
    trial.engine().Start(matcher);
  }
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(14s), 0);
  EXPECT_LE(trial.Figure("fleet_spend_peak"), 1.05);
}

// The store's disks and every coordinator forget a cut, and the matchers restart. Only gateways still have
// it.
TEST(Restoring, ALostCutIsRecalledFromTheRoutersBeforeAnotherChangeIsMade) {
  Leased trial(16s, R"({ at_s = 3, do = "budget", value = 0.5 })", "");
  trial.Until(2s);
  const size_t old_disk = trial.store().versions().size();
  trial.Until(6s);
  for (const Kind kind : {Kind::kCoordinator, Kind::kMatcher}) {
    for (const NodeId node : trial.layout().Find(kind)) trial.engine().Kill(node);
    trial.store().Rewind(old_disk);
    for (const NodeId node : trial.layout().Find(kind)) trial.engine().Start(node);
  }
  wire::AdminRequest request;
  request.mutable_change()->mutable_floor()->set_price(1e-6);
  trial.run().Ask(request, [](Time, const wire::AdminResponse&) {});
  trial.Until(15s);
  EXPECT_EQ(trial.Status().laggard_count(), 0);
  trial.Finish();
  EXPECT_EQ(trial.newest().policy().fleet_budget(), 0.5);
  EXPECT_EQ(trial.newest().policy().price_floors_size(), 1);
  EXPECT_LE(trial.MostLanes(4s, 16s), 1.05 * kCap);
  EXPECT_GT(trial.Lanes(12s, 16s), 0.95 * kCap);
  EXPECT_EQ(trial.Unanswered(9s), 0);
}

TEST(KnownBugOfTakeovers, WithoutAPlannerARebootedHostIsNotAdmitted) {
  sim::Options options;
  options.parts.host = [](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes, Ledger* ledger) {
    config.memory = std::make_shared<budget::SessionMemory>();
    return MakeHost(std::move(config), network, ranker, lanes, ledger);
  };
  const int64_t refused = RefusedAfterLosingThePlanner(true, Kind::kHost, options);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

}  // namespace
}  // namespace tariff::lab
