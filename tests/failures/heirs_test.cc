// Under a cap, baselines outlive the loss of a matcher and restarts of hosts, whatever has become of the
// planner.
#include <gtest/gtest.h>

#include <set>
#include <span>
#include <string>
#include <vector>

#include "failures/known.h"
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

constexpr double kCap = 5;

// One matcher has all twelve hosts, and another stands by. It has run for 8 s.
class Shard : public Reshaping {
 public:
  explicit Shard(Duration duration, int rate = 400)
      : Reshaping(
            Script(duration, "regions.east = { hosts = { gen2 = 12 }, rate = " + std::to_string(rate) + " }"),
            WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(kCap); })) {
    Until(8s);
    const bool first = Metric(Find(Kind::kMatcher), "tariff_matcher_attached_hosts") > 0;
    feeder = Find(Kind::kMatcher, first ? 0 : 1);
    standby = Find(Kind::kMatcher, first ? 1 : 0);
  }

  std::vector<NodeId> All(Kind kind) { return run().fleet().layout().Find(kind); }
  NodeId Planner() {
    const NodeId first = Find(Kind::kCoordinator);
    return run().fleet().layout().nodes[first].name == newest().plan().planner()
               ? first
               : Find(Kind::kCoordinator, 1);
  }
  // Of the region's routers and hosts.
  std::set<sim::MachineId> AllButTheFeeder() {
    std::set<sim::MachineId> nodes = {standby};
    for (const Kind kind : {Kind::kHost, Kind::kGateway})
      std::ranges::copy(All(kind), std::inserter(nodes, nodes.end()));
    return nodes;
  }
  void Kill(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) engine().Kill(node);
  }
  void Start(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) engine().Start(node);
  }
  void Restart(const std::vector<NodeId>& nodes, Duration down = 200ms) {
    Kill(nodes);
    Until(run().now() + down);
    Start(nodes);
  }
  void FinishWithinTheCap() {
    Finish();
    EXPECT_TRUE(run().fleet().leased_peak().Fits());
  }

  NodeId feeder{};
  NodeId standby{};
};

TEST(Heirs, AStandbyTakesOverAtOnceWithoutAPlanner) {
  Shard trial(18s);
  trial.Kill(trial.All(Kind::kCoordinator));
  trial.Until(11s);
  trial.Kill({trial.feeder});
  trial.FinishWithinTheCap();
  EXPECT_EQ(trial.Unanswered(11300ms), 0);
}

// Hosts may have been invited, have left, or have been admitted in part.
TEST(Heirs, ThePlannerMayDieAtAnyStepOfAFailover) {
  for (const Duration after : {0ms, 5ms, 30ms, 60ms, 90ms, 120ms, 200ms, 1000ms}) {
    Shard trial(16s);
    trial.Kill({trial.feeder});
    trial.Until(8s + after);
    trial.Kill(trial.All(Kind::kCoordinator));
    trial.FinishWithinTheCap();
    EXPECT_EQ(trial.Unanswered(8600ms), 0) << Millis(after);
  }
}

TEST(Heirs, EveryRouterAndHostRestartsInTurnWithoutAPlanner) {
  Shard trial(38s);
  trial.Kill(trial.All(Kind::kCoordinator));
  trial.Until(10s);
  trial.Restart({trial.standby});
  trial.Until(13s);
  trial.Restart({trial.feeder}, 7s);
  trial.Until(23s);
  trial.Restart({trial.standby});
  trial.Until(26s);
  for (const NodeId host : trial.All(Kind::kHost)) trial.Restart({host}, 500ms);
  trial.Until(35s);
  trial.Kill({trial.feeder});
  trial.FinishWithinTheCap();
  EXPECT_LE(trial.Unanswered(2s), 100);
  EXPECT_EQ(trial.Unanswered(35300ms), 0);
}

TEST(Heirs, AMatcherDiesAsTheCoordinatorsRestart) {
  Shard trial(20s);
  trial.Kill({trial.feeder});
  trial.Restart(trial.All(Kind::kCoordinator));
  trial.FinishWithinTheCap();
  EXPECT_LE(trial.Unanswered(8600ms), 20);
  EXPECT_GT(trial.Lanes(18s, 20s), 0.85 * kCap) << "the dead matcher's floor is free too";
}

TEST(Heirs, AFloorFollowsItsHostsWithoutTheStoreAndOutlivesThePlanner) {
  Shard trial(24s);
  trial.Kill(trial.All(Kind::kStore));
  trial.Until(9s);
  trial.Restart({trial.feeder}, 500ms);
  trial.Until(15s);
  trial.Restart({trial.Planner()});
  trial.FinishWithinTheCap();
  EXPECT_EQ(trial.Unanswered(10s), 0);
}

TEST(Heirs, AThirdOfTheHostsPauseWithTheirMatcherAndThePlanner) {
  Shard trial(16s);
  const std::vector<NodeId> hosts = trial.All(Kind::kHost);
  for (const NodeId node : {trial.Planner(), trial.feeder, hosts[0], hosts[1], hosts[2], hosts[3]})
    trial.engine().Pause(node);
  trial.FinishWithinTheCap();
  EXPECT_EQ(trial.Unanswered(11500ms), 0);
}

TEST(Heirs, OneDeadHostBesideADeadStandbyHoldsNoFloorOnceTheOthersAreReplaced) {
  Shard trial(24s, 900);
  const std::vector<NodeId> hosts = trial.All(Kind::kHost);
  trial.Kill({trial.standby, hosts[0]});
  trial.Until(11s);
  for (const NodeId host : std::span(hosts).subspan(1)) {
    trial.Stop({host});
    trial.Start({host});
    trial.Until(trial.run().now() + 300ms);
  }
  trial.FinishWithinTheCap();
  EXPECT_EQ(trial.Unanswered(21s), 0);
  EXPECT_GT(trial.Lanes(22s, 24s), 0.85 * kCap);
}

TEST(Heirs, ACutThatOnlyAnHeirAndItsLodgersHaveMissedIsMadeUpFor) {
  Reshaping trial(Script(18s, R"(
      regions.east = { hosts = { gen2 = 6 }, rate = 400, rtt_ms = { west = 400 } }
      regions.west = { hosts = { gen2 = 6 }, rate = 150 })"),
                  WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(8); }));
  trial.Until(7s);
  std::set<sim::MachineId> away(trial.cell(0).hosts.begin(), trial.cell(0).hosts.end());
  away.insert({trial.Find(Kind::kMatcher, 0), trial.Find(Kind::kMatcher, 1), trial.Find(Kind::kGateway)});
  away.erase(trial.WorkingMatcher());
  trial.Partition(away);
  trial.Until(11s);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget_lanes(3); });
  trial.run().Finish();
  EXPECT_GT(trial.newest().plan().regions(kEast).stranded(), 1);
  EXPECT_GT(trial.Lanes(15s, 18s, kEast), 1);
  EXPECT_LE(trial.MostLanes(15s, 18s), 1.05 * 3);
}

// The hosts are cut off with their matcher, which dies and is retired while its heir is heard. They then
// reach that heir, with or without the planner, before their wills have ended.
TEST(Heirs, NoWillOfARetiredMatcherIsLentOnceItsFloorIsFree) {
  for (const bool heals : {false, true}) {
    Reshaping trial(Script(22s, R"(
        regions.east = { hosts = { gen2 = 6 }, rate = 300, rtt_ms = { west = 400 } }
        regions.west = { hosts = { gen2 = 6 }, rate = 400 })"),
                    WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(kCap); }));
    trial.Until(7s);
    const NodeId owner = trial.WorkingMatcher();
    std::set<sim::MachineId> away(trial.cell(0).hosts.begin(), trial.cell(0).hosts.end());
    away.insert({owner, trial.Find(Kind::kGateway)});
    trial.Partition(away);
    trial.Until(15s);
    trial.Kill({owner});
    trial.Retire(trial.run().fleet().layout().nodes[owner].OwnName());
    trial.Until(16500ms);
    away.insert({trial.Find(Kind::kMatcher, 0), trial.Find(Kind::kMatcher, 1)});
    trial.Partition(heals ? std::set<sim::MachineId>() : away);
    trial.run().Finish();
    EXPECT_TRUE(trial.run().fleet().leased_peak().Fits()) << heals;
    EXPECT_LE(trial.MostLanes(15s, 22s), 1.05 * kCap) << heals;
    EXPECT_GT(trial.Lanes(20s, 22s), 0.8 * kCap) << "the floor is in use";
  }
}

// Its hosts hand the new process the escrow of the old one, and neither can hear of the retirement.
TEST(KnownBugOfHeirs, ARetiredMatcherThatRestartsBehindTheCutSpendsItsFreedFloor) {
  Reshaping trial(Script(22s, R"(
      regions.east = { hosts = { gen2 = 6 }, rate = 300, rtt_ms = { west = 400 } }
      regions.west = { hosts = { gen2 = 6 }, rate = 400 })"),
                  WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(kCap); }));
  trial.Until(7s);
  const NodeId owner = trial.WorkingMatcher();
  std::set<sim::MachineId> away(trial.cell(0).hosts.begin(), trial.cell(0).hosts.end());
  away.insert({owner, trial.Find(Kind::kGateway)});
  trial.Partition(away);
  trial.Until(15s);
  trial.Kill({owner});
  trial.Retire(trial.run().fleet().layout().nodes[owner].OwnName());
  trial.Until(16s);
  trial.Start({owner});
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(8s, 15s), 1.05 * kCap);
  KNOWN_TO_FAIL(EXPECT_LE(trial.MostLanes(18s, 22s), 1.05 * kCap));
}

// The first baselines of the burst are paid for long after they have run.
TEST(Heirs, HostsThatResumeTheirSessionsFirstPayForTheirPredecessorsWork) {
  for (const Duration after : {40ms, 70ms, 120ms}) {
    Reshaping trial(Script(7s, R"(
        regions.east = { hosts = { gen2 = 2 }, budget = 0.08, rate = [[0, 2], [5, 2], [5.001, 600], [7, 600]] })"));
    trial.Until(5s + after);
    trial.Restart(trial.All(Kind::kHost));
    trial.Finish();
    EXPECT_LE(trial.Figure("region_spend_peak"), 1.05) << Millis(after);
  }
}

TEST(Heirs, HostsThatAreCutOffWithTheStandbyKeepTheirFloor) {
  for (Duration after = 0ms; after < 500ms; after += 100ms) {
    Shard trial(15s);
    trial.Until(8s + after);
    trial.Partition(trial.AllButTheFeeder());
    trial.FinishWithinTheCap();
    EXPECT_EQ(trial.Unanswered(9s + after), 0) << Millis(after);
  }
}

// The planner has no roll of the owner's hosts, so it cannot tell that all of them have left.
TEST(KnownBugOfHeirs, AFloorStaysStrandedIfItsOwnerRestartsAndStopsAroundARestartOfTheCoordinators) {
  Shard trial(36s);
  trial.Partition(trial.AllButTheFeeder());
  trial.Until(12s);
  trial.Restart({trial.feeder});
  trial.Until(15s);
  trial.Restart(trial.All(Kind::kCoordinator));
  trial.Until(23s);
  trial.Stop({trial.feeder});
  trial.Until(26s);
  trial.Partition({});
  trial.FinishWithinTheCap();
  KNOWN_TO_FAIL(EXPECT_GT(trial.Lanes(34s, 36s), 0.85 * kCap));
}

// The other standbys, which have just had a planner, come over to their side of the cut. The lodgers end
// their sessions to go there, and are never admitted.
TEST(KnownBugOfHeirs, LodgersLoseTheirFloorIfTheCutMoves) {
  Reshaping trial(Script(20s, "cell_hosts = 6\nregions.east = { hosts = { gen2 = 12 }, rate = 200 }"),
                  WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(kCap); }));
  trial.Until(8s);
  std::vector<NodeId> matchers = trial.All(Kind::kMatcher);
  std::ranges::stable_sort(matchers, std::greater(),
                           [&](NodeId node) { return trial.Metric(node, "tariff_matcher_attached_hosts"); });
  std::set<sim::MachineId> away = {matchers.back()};
  for (const Kind kind : {Kind::kHost, Kind::kGateway})
    std::ranges::copy(trial.All(kind), std::inserter(away, away.end()));
  trial.Partition(away);
  trial.Until(10s);
  trial.Kill({matchers.front()});
  trial.Until(12700ms);
  away.insert(matchers.begin(), matchers.end());
  trial.Partition(away);
  trial.Finish();
  EXPECT_TRUE(trial.run().fleet().leased_peak().Fits());
  EXPECT_EQ(trial.Unanswered(11s, 12s), 0);
  KNOWN_TO_FAIL(EXPECT_EQ(trial.Unanswered(18s), 0));
}

// Their floor has been freed, and only a planner can grant it again.
TEST(KnownBugOfTakeovers, HostsThatWereCutOffLongBeforeTheCoordinatorsDiedHaveNoFloor) {
  Shard trial(23s, 100);
  const std::vector<NodeId> hosts = trial.All(Kind::kHost);
  trial.Partition({hosts.begin(), hosts.end()});
  trial.Until(14s);
  trial.Kill(trial.All(Kind::kCoordinator));
  trial.Until(19s);
  trial.Partition({});
  trial.FinishWithinTheCap();
  KNOWN_TO_FAIL(EXPECT_EQ(trial.Unanswered(22s), 0));
}

// The matcher has a planner and new hosts, and its old hosts have its heir.
TEST(Heirs, EachSideOfAPartitionServesWithinOneCap) {
  for (const bool restarts : {false, true}) {
    Shard trial(24s);
    const std::vector<NodeId> hosts = trial.All(Kind::kHost);
    const std::vector<NodeId> later(hosts.begin() + 6, hosts.end());
    trial.Kill(later);
    trial.Until(14s);
    std::set<sim::MachineId> away(hosts.begin(), hosts.begin() + 6);
    away.insert({trial.standby, trial.Find(Kind::kGateway)});
    trial.Partition(away);
    trial.Start(later);
    trial.Until(17s);
    if (restarts) trial.Restart({trial.feeder, trial.Planner()});
    trial.FinishWithinTheCap();
    EXPECT_GT(trial.Lanes(22s, 24s), 0.25 * kCap);
  }
}

}  // namespace
}  // namespace tariff::lab
