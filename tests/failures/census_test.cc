// Cuts that silent hosts miss, whatever the coordinators forget.
#include <gtest/gtest-spi.h>

#include "absl/strings/str_format.h"
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

Scenario TwoRegions(Duration duration, int west_expected = 4) {
  return Script(duration, absl::StrFormat(R"(
    regions.east = { hosts = { gen2 = 4 }, rate = 150, rtt_ms = { west = 10 } }
    regions.west = { hosts = { gen2 = 4 }, expected = { gen2 = %d }, rate = 150 })",
                                          west_expected));
}

PolicyEdit CapAt(double lanes) {
  return [lanes](wire::Policy& policy) { policy.set_fleet_budget_lanes(lanes); };
}

NodeId Standby(Reshaping& trial) {
  return trial.Find(Kind::kMatcher,
                    trial.Metric(trial.Find(Kind::kMatcher), "tariff_matcher_attached_hosts") > 0 ? 1 : 0);
}

TEST(UnconfirmedCut, IsMadeUpForAndNotInForceThoughItsHostsMovedToAStandbyUnseen) {
  Reshaping trial(Script(16s, "regions.east = { hosts = { gen2 = 8 }, rate = 500 }"));
  const std::vector<NodeId> hosts = trial.All(Kind::kHost);
  trial.Until(3s);
  trial.Partition({hosts[0], hosts[1], hosts[2], Standby(trial), trial.Find(Kind::kGateway)});
  trial.Until(8s);
  trial.Edit(CapAt(5));
  trial.Until(12s);
  EXPECT_FALSE(trial.Status().in_force());
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(11s, 16s), 1.05 * 5);
  EXPECT_GT(trial.Lanes(12s, 16s), 0.9 * 5);
}

TEST(UnconfirmedCut, OfACapIsMadeUpForByCoordinatorsThatHaveRestarted) {
  Reshaping trial(TwoRegions(24s), WithFirstPolicy(CapAt(6)));
  trial.Until(6s);
  trial.CutOffCell(kWest);
  trial.Edit(CapAt(3.5));
  trial.Until(13s);
  trial.Restart(trial.All(Kind::kCoordinator));
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(13s, 24s), 1.05 * 3.5);
}

TEST(UnconfirmedCut, IsMadeUpForAtEveryMomentOfATakeover) {
  Reshaping trial(TwoRegions(30s), WithFirstPolicy(CapAt(7)));
  trial.Until(6s);
  trial.CutOffCell(kWest);
  trial.Until(13s);
  trial.Edit(CapAt(3));
  trial.Until(16s);
  const auto east_allowance = [&] {
    double lanes = 0;
    for (const NodeId host : trial.cell(kEast).hosts) lanes += trial.Metric(host, "tariff_host_allowance");
    return lanes;
  };
  const double before = east_allowance();
  double most = 0;
  for (const Duration end : {20s, 24s, 28s}) {
    for (const NodeId node : trial.All(Kind::kCoordinator)) {
      if (trial.run().fleet().layout().nodes[node].name == trial.newest().plan().planner())
        trial.Restart({node});
    }
    for (; trial.run().now() < end; trial.Until(trial.run().now() + 10ms))
      most = std::max(most, east_allowance());
  }
  EXPECT_LE(most, 1.1 * before);
}

// The hosts that are cut off keep the lanes that they had, or take a raise that they cannot report.
TEST(UnconfirmedCut, CountsSilentHostsByTheMostLanesThatTheyMayHaveBeenGiven) {
  const auto lanes = [](uint32_t count) {
    return [count](wire::Policy& policy) { policy.mutable_classes(0)->set_lanes(count); };
  };
  const Scenario scenario = Script(18s, R"(
    classes.wide = { lanes = 4, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
    regions.east = { hosts = { wide = 4 }, rate = 150, rtt_ms = { west = 10 } }
    regions.west = { hosts = { wide = 1 }, rate = 150 })");
  for (const bool raised : {false, true}) {
    SCOPED_TRACE(raised);
    Reshaping trial(scenario, WithFirstPolicy(lanes(raised ? 1 : 4)));
    trial.Until(6s);
    if (raised) {
      trial.Edit(lanes(4));
      trial.Until(trial.run().now() + 30ms);
      trial.Restart(trial.All(Kind::kCoordinator));
    }
    trial.CutOffCell(kWest);
    if (raised) trial.Until(10s);
    trial.Edit([&](wire::Policy& policy) {
      lanes(1)(policy);
      policy.set_fleet_budget_lanes(4.6);
    });
    trial.run().Finish();
    EXPECT_GT(trial.Lanes(14s, 18s, kWest), 2);
    EXPECT_LE(trial.MostLanes(14s, 18s), 1.05 * 4.6);
  }
}

TEST(UnconfirmedCut, IsMadeUpForIfItUndoesARaiseThatWasNeverReported) {
  Reshaping trial(TwoRegions(19s), WithFirstPolicy(CapAt(5)));
  trial.Until(6s);
  trial.Edit(CapAt(20));
  trial.Until(trial.run().now() + 20ms);
  trial.CutOffCell(kWest);
  trial.Until(13s);
  trial.Edit(CapAt(5));
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(16s, 19s, kWest), 2);
  EXPECT_LE(trial.MostLanes(16s, 19s), 1.05 * 5);
}

TEST(UnconfirmedCut, ThatNoMatcherHeardOfAtFirstHasFloorsAndIsMadeUpFor) {
  Reshaping trial(TwoRegions(18s));
  trial.Until(3s);
  std::set<sim::MachineId> control;
  for (const Kind kind : {Kind::kCoordinator, Kind::kStore}) {
    for (const NodeId node : trial.All(kind)) control.insert(node);
  }
  trial.Partition(control);
  trial.Until(8s);
  trial.Edit(CapAt(5));
  EXPECT_EQ(trial.newest().caps(0).floors().entries_size(), 4);
  trial.CutOffCell(kWest);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(13s, 18s), 1.05 * 5);
  EXPECT_EQ(trial.Unanswered(10s), 0);
}

TEST(UnconfirmedCut, IsMadeUpForIfMatchersRestartAcrossItAndAgainAmongHostsThatMissedIt) {
  Reshaping trial(TwoRegions(18s));
  trial.Until(3s);
  const Cell& west = trial.cell(kWest);
  std::set<sim::MachineId> island(west.hosts.begin(), west.hosts.end());
  island.insert(trial.Find(Kind::kGateway, 0, kWest));
  trial.Partition(island);
  trial.Restart(west.matchers);
  trial.Until(6s);
  trial.Edit(CapAt(5));
  trial.Until(8500ms);
  trial.CutOffCell(kWest);
  trial.Restart(west.matchers);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(13s, 18s), 1.05 * 5);
}

TEST(UnconfirmedCut, IsMadeUpForThoughNoPlannerOutlivesIt) {
  Reshaping trial(Script(14s, R"(
    regions.east = { hosts = { gen2 = 8 }, rate = 150, rtt_ms = { west = 10 } }
    regions.west = { hosts = { gen2 = 4 }, rate = 150 })"));
  trial.Until(3s);
  trial.CutOffCell(kWest);
  trial.Until(8s);
  std::vector<NodeId> coordinators = trial.All(Kind::kCoordinator);
  const auto planner = std::ranges::find(coordinators, trial.newest().plan().planner(), [&](NodeId node) {
    return trial.run().fleet().layout().nodes[node].name;
  });
  ASSERT_NE(planner, coordinators.end());
  trial.engine().Kill(*planner);
  coordinators.erase(planner);
  trial.Edit(CapAt(5.5));
  trial.Until(trial.run().now() + 200ms);
  for (const NodeId node : coordinators) trial.engine().Kill(node);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(11s, 14s), 1.05 * 5.5);
  EXPECT_EQ(trial.Unanswered(8s), 0);
}

// A matcher is cut off and replaced, and later its hosts join it. Returns the spend under a cap of 3 lanes.
double LanesBesideAReplacedMatcher(bool restarts) {
  Reshaping trial(Script(28s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 8 }, rate = 500 }"));
  const std::vector<NodeId>& spares = trial.cell(1 - trial.WorkingCell()).matchers;
  trial.Stop(spares);
  trial.Until(4s);
  const NodeId matcher = trial.WorkingMatcher();
  std::set<sim::MachineId> island = {matcher, trial.Find(Kind::kGateway)};
  const std::vector<NodeId>& hosts = trial.cell(trial.WorkingCell()).hosts;
  trial.Partition(island);
  trial.Until(7s);
  trial.Start({spares[0]});
  trial.Until(19s);
  island.insert(hosts.begin(), hosts.end());
  trial.Partition(island);
  trial.Until(22s);
  trial.Edit(CapAt(3));
  if (restarts) trial.Restart({matcher});
  trial.run().Finish();
  return trial.MostLanes(25s, 28s);
}

TEST(UnconfirmedCut, IsNotMissedByHostsThatLaterJoinAMatcherWhichWasCutOffAndReplaced) {
  EXPECT_LE(LanesBesideAReplacedMatcher(false), 1.05 * 3);
}

TEST(UnconfirmedCut, NorIfThatMatcherRestarts) { EXPECT_LE(LanesBesideAReplacedMatcher(true), 1.05 * 3); }

// To the island it looks as if the coordinators had died.
TEST(UnconfirmedCut, IsMadeUpForIfBothMatchersJoinHostsThatWereCutOffLongBefore) {
  Reshaping trial(Script(40s, "cell_hosts = 4\nregions.east = { hosts = { gen2 = 8 }, rate = 500 }"));
  const Cell& lost = trial.cell(0);
  trial.Stop(trial.cell(1).matchers);
  trial.Until(4s);
  std::set<sim::MachineId> island(lost.hosts.begin(), lost.hosts.end());
  trial.Partition(island);
  trial.Until(17s);
  island.insert({lost.matchers[0], lost.matchers[1], trial.Find(Kind::kGateway)});
  trial.Partition(island);
  trial.Until(20s);
  trial.Start(trial.cell(1).matchers);
  trial.Until(34s);
  trial.Edit(CapAt(5));
  trial.run().Finish();
  EXPECT_GT(trial.Answers(lost.hosts[0], 37s, 40s), 0);
  EXPECT_LE(trial.MostLanes(37s, 40s), 1.05 * 5);
}

TEST(Fence, LetsHostsWorkThatWereCutOffLongBeforeTheCoordinatorsDied) {
  Reshaping trial(Script(18s, "regions.east = { hosts = { gen2 = 6 }, rate = 100 }",
                         R"({ at_s = 12, do = "kill", role = "control" })"));
  trial.Until(3s);
  trial.Partition({trial.cell(0).hosts.begin(), trial.cell(0).hosts.end()});
  trial.Until(14s);
  trial.Partition({});
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(17s), 0);
}

TEST(Fence, LetsAStandbyTakeOverThatWasCutOffLongBeforeTheCoordinatorsDied) {
  Reshaping trial(Script(20s, "regions.east = { hosts = { gen2 = 6 }, rate = 100 }",
                         R"({ at_s = 12, do = "kill", role = "control" })"));
  trial.Until(3s);
  const NodeId working = trial.WorkingMatcher();
  trial.Partition({Standby(trial)});
  trial.Until(14s);
  trial.Partition({});
  trial.Until(18s);
  trial.Kill({working});
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(18500ms), 0);
}

TEST(UnconfirmedCut, IsNotMissedByAMatcherThatRestartsInOrderAsItsZoneIsCutOff) {
  Reshaping trial(Script(14s, "regions.east = { hosts = { gen2 = 8 }, rate = 300 }"));
  const std::vector<NodeId> hosts = trial.All(Kind::kHost);
  trial.Until(3s);
  const NodeId matcher = trial.WorkingMatcher();
  trial.Stop({matcher});
  trial.Partition({hosts[0], hosts[1], hosts[2], hosts[3], hosts[4], matcher, trial.Find(Kind::kGateway)});
  trial.Until(5s);
  trial.Start({matcher});
  trial.Until(8s);
  trial.Edit(CapAt(5.5));
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(11s, 14s), 1.05 * 5.5);
}

// Three hosts are cut off as soon as they serve. Returns the spend under a later cap of 5 lanes.
double LanesBesideNewHosts(std::optional<Kind> restarted) {
  Reshaping trial(TwoRegions(restarted == Kind::kCoordinator ? 20s : 14s));
  const std::vector<NodeId> late(trial.cell(kWest).hosts.begin() + 1, trial.cell(kWest).hosts.end());
  trial.Stop(late);
  trial.Until(4200ms);
  if (restarted == Kind::kMatcher) trial.Restart(trial.cell(kWest).matchers);
  trial.Until(5s);
  trial.Start(late);
  trial.Until(5s + 60ms);
  trial.CutOffCell(kWest);
  if (restarted == Kind::kCoordinator) trial.Restart(trial.All(Kind::kCoordinator));
  trial.Until(8s);
  for (const NodeId host : late) EXPECT_TRUE(trial.Serving(host));
  trial.Edit(CapAt(5));
  trial.run().Finish();
  return restarted == Kind::kCoordinator ? trial.MostLanes(17s, 20s) : trial.MostLanes(11s, 14s);
}

TEST(UnconfirmedCut, IsMadeUpForThoughItsHostsWereCutOffAsSoonAsTheyServed) {
  EXPECT_LE(LanesBesideNewHosts(std::nullopt), 1.05 * 5);
}

TEST(UnconfirmedCut, IsMadeUpForThoughTheirMatchersHadJustStartedToo) {
  EXPECT_LE(LanesBesideNewHosts(Kind::kMatcher), 1.05 * 5);
}

// Hosts serve before the store has counted them, or none could start while it is down.
TEST(KnownBugOfTheCensus, NewHostsAreMissedIfAllCoordinatorsRestartAsTheyAreCutOff) {
  const double lanes = LanesBesideNewHosts(Kind::kCoordinator);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(lanes, 1.05 * 5), "lanes");
}

TEST(UnconfirmedCut, CostsNothingForDeadHostsWhoseMatchersHaveIt) {
  Reshaping trial(TwoRegions(10s));
  trial.Until(3s);
  for (const int host : {0, 1}) trial.engine().Kill(trial.cell(kWest).hosts[host]);
  trial.Until(4s);
  trial.Edit(CapAt(4));
  trial.Until(5s);
  EXPECT_TRUE(trial.Status().in_force());
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(7s, 10s), 0.9 * 4);
}

TEST(UnconfirmedCut, ComesIntoForceAndCostsNoMoreOnceTheDeadAreRetired) {
  Reshaping trial(TwoRegions(15s));
  trial.Until(3s);
  trial.KillCell(kWest);
  trial.Until(7s);
  trial.Edit(CapAt(3));
  trial.Until(9s);
  EXPECT_FALSE(trial.Status().in_force());
  trial.Retire("west");
  trial.Until(11s);
  EXPECT_TRUE(trial.Status().in_force());
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(6s), 0);
  EXPECT_GT(trial.Lanes(12s, 15s), 0.9 * 3);
}

TEST(UnconfirmedCut, AfterARestoreASilentRegionCountsForMoreHostsThanItExpects) {
  Reshaping trial(TwoRegions(26s, /*west_expected=*/1), WithFirstPolicy(CapAt(4)));
  trial.Until(8s);
  trial.CutOffCell(kWest);
  trial.Until(10s);
  std::vector<NodeId> others = trial.All(Kind::kCoordinator);
  others.insert(others.end(), trial.cell(kEast).matchers.begin(), trial.cell(kEast).matchers.end());
  others.insert(others.end(), {trial.Find(Kind::kGateway, 0), trial.Find(Kind::kGateway, 1),
                               trial.Find(Kind::kGateway, 1, kWest)});
  for (const NodeId node : others) trial.engine().Kill(node);
  trial.Restore(trial.run().fleet().store().versions().front()->state(), Version{1000});
  for (const NodeId node : others) trial.engine().Start(node);
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(22s, 26s, kWest), 1.2);
  EXPECT_LE(trial.MostLanes(22s, 26s), 1.05 * 4);
  EXPECT_EQ(trial.Unanswered(22s), 0);
}

// The working matcher is cut off with half of eight hosts. From 10 s, the first version is restored while all
// other routers and the coordinators restart.
class RestoreBesideAnIsland : public Reshaping {
 public:
  RestoreBesideAnIsland(int expected, double cap, bool names_matchers = false, bool folders_last = true)
      : Reshaping(
            Script(28s, absl::StrFormat(
                            "regions.east = { hosts = { gen2 = 8 }, expected = { gen2 = %d }, rate = 600 }",
                            expected)),
            WithFirstPolicy(CapAt(cap))) {
    const std::vector<NodeId> hosts = All(Kind::kHost);
    Until(8s);
    const NodeId standby = Standby(*this);
    const NodeId feeder = Find(Kind::kMatcher, standby == Find(Kind::kMatcher) ? 1 : 0);
    Partition({hosts[0], hosts[1], hosts[2], hosts[3], feeder, Find(Kind::kGateway)});
    Until(10s);
    std::vector<NodeId> others = All(Kind::kCoordinator);
    others.insert(others.end(), {standby, Find(Kind::kGateway, 1)});
    for (const NodeId node : others) engine().Kill(node);
    for (const NodeId node : All(Kind::kCoordinator)) run().fleet().folder(node).lasts = folders_last;
    wire::State backup = run().fleet().store().versions().front()->state();
    if (names_matchers) {
      wire::Census& row = *backup.mutable_census(0) = newest().census(0);
      row.set_lanes(expected);
      row.set_most_lanes(expected);
    }
    Restore(backup, Version{1000});
    for (const NodeId node : others) engine().Start(node);
  }
};

TEST(UnconfirmedCut, DoesNotShrinkWhatARestoreLeftInDoubt) {
  for (const bool folders_last : {true, false}) {
    RestoreBesideAnIsland trial(/*expected=*/8, /*cap=*/7, /*names_matchers=*/false, folders_last);
    trial.Until(21s);
    trial.Edit(CapAt(4.4));
    trial.run().Finish();
    EXPECT_LE(trial.MostLanes(24s, 28s), 1.05 * 4.4) << folders_last;
  }
}

TEST(UnconfirmedCut, AfterARestoreASilentMatcherCountsForHostsThatTheBackupLacks) {
  for (const bool folders_last : {true, false}) {
    RestoreBesideAnIsland trial(/*expected=*/4, /*cap=*/4, /*names_matchers=*/true, folders_last);
    trial.run().Finish();
    EXPECT_LE(trial.MostLanes(24s, 28s), 1.05 * 4) << folders_last;
  }
}

TEST(UnconfirmedCut, AfterARestoreTheFoldersCountHostsAndMatchersThatTheBackupLacks) {
  RestoreBesideAnIsland trial(/*expected=*/4, /*cap=*/4);
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(24s, 28s), 1.05 * 4);
}

TEST(UnconfirmedChange, IsNotInForceWhileAMatcherAndHostsAreSilentThatNoCoordinatorRecalls) {
  Reshaping trial(Script(14s, kOneRegion),
                  WithFirstPolicy([](wire::Policy& policy) { policy.mutable_regions(0)->set_gateways(1); }));
  trial.Until(3s);
  trial.Partition({trial.WorkingMatcher(), trial.Find(Kind::kGateway, 1), trial.Find(Kind::kHost)});
  trial.Until(6s);
  trial.Restart(trial.All(Kind::kCoordinator));
  trial.Until(10s);
  trial.Edit([](wire::Policy& policy) { policy.set_sample_share(0); });
  trial.Until(12s);
  EXPECT_FALSE(trial.Status().in_force());
}

TEST(UnconfirmedCut, CostsNothingForNodesThatStoppedInOrderWhileNoPlannerRan) {
  Reshaping trial(Script(20s, kOneRegion, R"({ at_s = 3, for_s = 9, do = "kill", role = "store" })"));
  trial.Until(3s);
  for (const NodeId node : trial.All(Kind::kCoordinator)) {
    if (trial.run().fleet().Leads(node)) trial.Restart({node});
  }
  trial.Stop({trial.WorkingMatcher(), trial.Find(Kind::kHost, 0), trial.Find(Kind::kHost, 1)});
  trial.Until(16s);
  trial.Edit(CapAt(3));
  trial.Until(18s);
  EXPECT_TRUE(trial.Status().in_force());
}

// No design can count them: see journal/census.md.
TEST(KnownBugOfTheCensus, HostsAreMissedIfABackupKnowsNeitherThemNorTheirMatcher) {
  RestoreBesideAnIsland trial(/*expected=*/4, /*cap=*/4, /*names_matchers=*/false, /*folders_last=*/false);
  trial.run().Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(trial.MostLanes(24s, 28s), 1.05 * 4), "MostLanes");
}

}  // namespace
}  // namespace tariff::lab
