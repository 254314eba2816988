// Cuts and restores that a part of a fleet cannot hear of.
#include <gtest/gtest-spi.h>

#include <array>

#include "absl/strings/str_format.h"
#include "failures/folders.h"
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

Scenario TwoRegions(Duration duration, int rate_each) {
  return Script(duration, absl::StrFormat(R"(
    regions.east = { hosts = { gen2 = 4 }, rate = %d, rtt_ms = { west = 10 } }
    regions.west = { hosts = { gen2 = 4 }, rate = %d })",
                                          rate_each, rate_each));
}

PolicyEdit CapAt(double lanes) {
  return [lanes](wire::Policy& policy) { policy.set_fleet_budget_lanes(lanes); };
}

// On either side of a cut, baselines then need more than is leased.
constexpr int kBusy = 800;
constexpr int kLight = 150;

enum class Forget { kNobody, kMatchers, kCoordinators, kBoth };

// From 10 s to 13 s. The matchers are the east's.
void RestoreAndForget(Reshaping& trial, const wire::State& backup, Forget who) {
  const Layout& layout = trial.run().fleet().layout();
  std::vector<NodeId> restarted;
  if (who == Forget::kCoordinators || who == Forget::kBoth) restarted = layout.Find(Kind::kCoordinator);
  if (who == Forget::kMatchers || who == Forget::kBoth) {
    for (const NodeId matcher : layout.Find(Kind::kMatcher, kEast)) restarted.push_back(matcher);
  }
  trial.Until(10s);
  for (const NodeId node : restarted) trial.engine().Kill(node);
  LoseFolders(trial);
  trial.Restore(backup, Version{1000});
  trial.Until(13s);
  for (const NodeId node : restarted) trial.engine().Start(node);
}

class SilentAtARestore : public ::testing::TestWithParam<Forget> {};

TEST_P(SilentAtARestore, NotEvenBaselinesPassTheBudget) {
  Reshaping trial(TwoRegions(26s, kBusy), WithFirstPolicy(CapAt(3)));
  trial.Until(8s);
  trial.CutOffCell(kWest);
  RestoreAndForget(trial, wire::State(trial.newest()), GetParam());
  trial.Finish();
  EXPECT_LE(trial.MostLanes(2s, 26s), 1.05 * 3);
  EXPECT_GT(trial.Lanes(23s, 26s), 0.9 * (GetParam() == Forget::kBoth ? 1.5 : 3));
}

TEST_P(SilentAtARestore, NorDoTheyIfItsFloorHasRisenSinceTheBackup) {
  Reshaping trial(TwoRegions(26s, kBusy), WithFirstPolicy([](wire::Policy& policy) {
                    policy.set_fleet_budget_lanes(3);
                    policy.mutable_regions(kWest)->set_budget_lanes(0.5);
                  }));
  trial.Until(2s);
  const wire::State backup = trial.newest();
  trial.Edit([](wire::Policy& policy) {
    policy.mutable_regions(kEast)->set_budget_lanes(0.5);
    policy.mutable_regions(kWest)->clear_budget_lanes();
  });
  trial.Until(9900ms);
  trial.CutOffCell(kWest);
  RestoreAndForget(trial, backup, GetParam());
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(9s, 10s, kWest), 2);
  EXPECT_LE(trial.MostLanes(2s, 26s), 1.05 * 3);
}

// The first version names no matcher.
TEST_P(SilentAtARestore, NorIfTheBackupDoesNotNameIt) {
  for (const bool gateways_forget : {false, true}) {
    Reshaping trial(TwoRegions(30s, kBusy), WithFirstPolicy(CapAt(3)));
    trial.Until(8s);
    trial.CutOffCell(kWest);
    trial.Until(10s);
    const std::vector<NodeId> gateways = {trial.Find(Kind::kGateway, 0), trial.Find(Kind::kGateway, 1),
                                          trial.Find(Kind::kGateway, 1, kWest)};
    for (const NodeId gateway : gateways_forget ? gateways : std::vector<NodeId>())
      trial.engine().Kill(gateway);
    RestoreAndForget(trial, trial.run().fleet().store().versions().front()->state(), GetParam());
    for (const NodeId gateway : gateways_forget ? gateways : std::vector<NodeId>())
      trial.engine().Start(gateway);
    trial.Finish();
    EXPECT_GT(trial.Lanes(27s, 30s, kWest), 1);
    EXPECT_LE(trial.MostLanes(2s, 30s), 1.05 * 3) << gateways_forget;
  }
}

TEST_P(SilentAtARestore, ThatIsDeadLeavesTheOthersTheirBaselinesAndTheirShareOfARaise) {
  Reshaping trial(TwoRegions(29s, kLight), WithFirstPolicy(CapAt(2.4)));
  trial.Until(4s);
  trial.KillCell(kWest);
  RestoreAndForget(trial, wire::State(trial.newest()), GetParam());
  trial.Until(24s);
  trial.Edit(CapAt(3.4));
  trial.Finish();
  EXPECT_LE(trial.MostLanes(2s, 24s), 1.05 * 2.4);
  // Nobody then knows that the dead did not have it all.
  if (GetParam() == Forget::kBoth) return;
  EXPECT_EQ(trial.Unanswered(17s), 0);
  if (GetParam() == Forget::kMatchers) return;
  EXPECT_GT(trial.Lanes(21s, 24s), 0.95 * 1.2);
  // A known bug: the dead take their share of the raise.
  EXPECT_GT(trial.Lanes(26s, 29s), 0.93 * 1.7);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(trial.Lanes(26s, 29s), 0.93 * 2.2), "Lanes");
}

TEST_P(SilentAtARestore, ALaterCutOfAnUndividedBudgetIsMadeUpFor) {
  Reshaping trial(TwoRegions(26s, 250));
  trial.Until(3s);
  const wire::State backup = trial.newest();
  trial.Until(8s);
  trial.CutOffCell(kWest);
  RestoreAndForget(trial, backup, GetParam());
  trial.Until(16s);
  trial.Edit(CapAt(5));
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(15s), 0);
  EXPECT_LE(trial.MostLanes(21s, 26s), 1.05 * 5);
}

std::string NameOf(const ::testing::TestParamInfo<Forget>& info) {
  return std::array{"NobodyForgets", "MatchersForget", "CoordinatorsForget", "BothForget"}[info.index];
}

INSTANTIATE_TEST_SUITE_P(, SilentAtARestore,
                         ::testing::Values(Forget::kNobody, Forget::kMatchers, Forget::kCoordinators,
                                           Forget::kBoth),
                         NameOf);

TEST(SilentPart, IsCountedThoughTheOnlyCoordinatorThatOutlivedARestoreHadMissedItsRise) {
  Reshaping trial(TwoRegions(30s, kBusy), WithFirstPolicy([](wire::Policy& policy) {
                    policy.set_fleet_budget_lanes(3);
                    policy.mutable_regions(kWest)->set_budget_lanes(0.5);
                  }));
  trial.Until(2s);
  const wire::State backup = trial.newest();
  std::vector<NodeId> restarted = trial.run().fleet().layout().Find(Kind::kCoordinator);
  trial.Partition({restarted.back()});
  restarted.pop_back();
  trial.Edit([](wire::Policy& policy) {
    policy.mutable_regions(kEast)->set_budget_lanes(0.5);
    policy.mutable_regions(kWest)->clear_budget_lanes();
  });
  trial.Until(10s);
  restarted.insert(restarted.end(), {trial.Find(Kind::kGateway, 0), trial.Find(Kind::kGateway, 1),
                                     trial.Find(Kind::kGateway, 1, kWest)});
  for (const NodeId node : restarted) trial.engine().Kill(node);
  trial.CutOffCell(kWest);
  RestoreAndForget(trial, backup, Forget::kMatchers);
  for (const NodeId node : restarted) trial.engine().Start(node);
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(27s, 30s, kWest), 2);
  EXPECT_LE(trial.MostLanes(2s, 30s), 1.05 * 3);
}

// Its region is heard through the matcher that had no hosts, and new hosts start there.
TEST(SilentPart, IsCountedAfterARestoreThatNobodyRecallsThoughItsRegionIsHeard) {
  Reshaping trial(Script(30s, "regions.east = { hosts = { gen2 = 8 }, rate = 1600 }"),
                  WithFirstPolicy(CapAt(3)));
  const Layout& layout = trial.run().fleet().layout();
  const std::vector<NodeId> hosts = layout.Find(Kind::kHost);
  std::vector<NodeId> restarted(hosts.begin(), hosts.begin() + 4);
  for (const NodeId node : restarted) trial.engine().Kill(node);
  trial.Until(10s);
  const int feeder = trial.Metric(trial.Find(Kind::kMatcher), "tariff_matcher_attached_hosts") > 0 ? 0 : 1;
  std::set<sim::MachineId> away(hosts.begin() + 4, hosts.end());
  away.insert({trial.Find(Kind::kMatcher, feeder), trial.Find(Kind::kGateway)});
  trial.Partition(away);
  std::ranges::copy(layout.Find(Kind::kCoordinator), std::back_inserter(restarted));
  restarted.insert(restarted.end(), {trial.Find(Kind::kMatcher, 1 - feeder), trial.Find(Kind::kGateway, 1)});
  for (const NodeId node : restarted) trial.engine().Kill(node);
  trial.Restore(trial.run().fleet().store().versions().front()->state(), Version{1000});
  for (const NodeId node : restarted) trial.engine().Start(node);
  trial.Finish();
  EXPECT_GT(trial.Lanes(27s, 30s), 2);
  EXPECT_LE(trial.MostLanes(2s, 30s), 1.05 * 3);
}

// The working matcher is cut off with half of the hosts, and its lease has yet to end at the restore.
TEST(KnownBugOfFloors, HostsThatLeftASilentMatcherGetNothingIfRoutersAndCoordinatorsRestartAtARestore) {
  for (const Forget who : {Forget::kNobody, Forget::kCoordinators, Forget::kBoth}) {
    Reshaping trial(Script(24s, "regions.east = { hosts = { gen2 = 8 }, rate = 600 }"),
                    WithFirstPolicy(CapAt(3)));
    const std::vector<NodeId> hosts = trial.run().fleet().layout().Find(Kind::kHost);
    trial.Until(6s);
    const int feeder = trial.Metric(trial.Find(Kind::kMatcher), "tariff_matcher_attached_hosts") > 0 ? 0 : 1;
    std::set<sim::MachineId> away(hosts.begin() + 4, hosts.end());
    away.insert({trial.Find(Kind::kMatcher, feeder), trial.Find(Kind::kGateway)});
    trial.Partition(away);
    RestoreAndForget(trial, wire::State(trial.newest()), who);
    trial.Finish();
    EXPECT_LE(trial.MostLanes(2s, 24s), 1.05 * 3);
    int answers = 0;
    for (int host = 0; host < 4; ++host) answers += trial.Answers(hosts[host], 21s, 24s);
    if (who != Forget::kBoth) {
      EXPECT_GT(answers, 300);
    } else {
      EXPECT_NONFATAL_FAILURE(EXPECT_GT(answers, 300), "answers");
    }
  }
}

TEST(SilentPart, AFleetThatRestartsWholeAtARestoreWaitsForNoMatcherOrHostThatIsGone) {
  Reshaping trial(TwoRegions(26s, kLight), WithFirstPolicy(CapAt(4)));
  trial.Until(8s);
  const wire::State backup = trial.newest();
  std::vector<NodeId> nodes;
  for (const Kind kind : {Kind::kCoordinator, Kind::kMatcher, Kind::kGateway, Kind::kHost})
    std::ranges::copy(trial.run().fleet().layout().Find(kind), std::back_inserter(nodes));
  for (const NodeId node : nodes) trial.engine().Kill(node);
  LoseFolders(trial);
  trial.Restore(backup, Version{1000});
  for (const NodeId gone : {trial.Find(Kind::kMatcher), trial.Find(Kind::kHost)}) std::erase(nodes, gone);
  for (const NodeId node : nodes) trial.engine().Start(node);
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(19s), 0);
  EXPECT_EQ(trial.Figure("host_version_reversions"), 0);
}

TEST(SilentPart, ThatNobodyRecallsIsCalledStrandedAndFreesTheBudgetOnceItIsRetired) {
  Reshaping trial(TwoRegions(30s, kLight), WithFirstPolicy(CapAt(3)));
  trial.Until(8s);
  trial.KillCell(kWest);
  RestoreAndForget(trial, wire::State(trial.newest()), Forget::kBoth);
  trial.Until(22s);
  EXPECT_GT(trial.Status().regions(kWest).stranded(), 1);
  trial.Retire("west");
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(25s), 0);
  EXPECT_GT(trial.Lanes(27s, 30s), 0.9 * 3);
}

TEST(SilentPart, IsStillCountedAfterASecondRestore) {
  Reshaping trial(TwoRegions(26s, kBusy), WithFirstPolicy(CapAt(3)));
  const wire::State backup = trial.newest();
  trial.Until(8s);
  trial.CutOffCell(kWest);
  RestoreAndForget(trial, backup, Forget::kNobody);
  trial.Until(17s);
  trial.Restore(backup, Version{2000});
  trial.Finish();
  EXPECT_LE(trial.MostLanes(2s, 26s), 1.05 * 3);
  EXPECT_GT(trial.Lanes(23s, 26s), 0.85 * 3);
}

TEST(SilentPart, ARestoreThatUndoesARaiseIsMadeUpFor) {
  Reshaping trial(TwoRegions(18s, kLight), WithFirstPolicy(CapAt(3.2)));
  const wire::State backup = trial.newest();
  trial.Edit(CapAt(4.2));
  trial.Until(8s);
  trial.CutOffCell(kWest);
  RestoreAndForget(trial, backup, Forget::kNobody);
  trial.Finish();
  EXPECT_LE(trial.MostLanes(14s, 18s), 1.05 * 3.2);
  EXPECT_EQ(trial.Unanswered(13s), 0);
}

TEST(SilentPart, ACutAfterARestoreIsMadeUpFor) {
  Reshaping trial(TwoRegions(20s, kLight), WithFirstPolicy(CapAt(4.2)));
  const wire::State backup = trial.newest();
  trial.Until(8s);
  trial.CutOffCell(kWest);
  RestoreAndForget(trial, backup, Forget::kNobody);
  trial.Until(14s);
  trial.Edit(CapAt(3.2));
  trial.Finish();
  EXPECT_LE(trial.MostLanes(16s, 20s), 1.05 * 3.2);
  EXPECT_EQ(trial.Unanswered(13s), 0);
}

TEST(SilentPart, ThatIsRemovedFromThePolicyIsStillCounted) {
  Reshaping trial(TwoRegions(22s, kBusy), WithFirstPolicy(CapAt(3)));
  trial.Until(8s);
  trial.CutOffCell(kWest);
  trial.Edit([](wire::Policy& policy) {
    policy.mutable_regions()->RemoveLast();
    policy.mutable_regions(0)->clear_rtt_ms();
  });
  trial.Finish();
  EXPECT_LE(trial.MostLanes(2s, 22s), 1.05 * 3);
  EXPECT_GT(trial.Lanes(19s, 22s), 0.85 * 3);
}

TEST(KnownBugOfFloors, ASilentPartTakesMoreWhenTheBudgetIsLiftedAndPutBack) {
  Reshaping trial(TwoRegions(26s, kBusy), WithFirstPolicy(CapAt(3)));
  trial.Until(8s);
  trial.CutOffCell(kWest);
  trial.Edit(CapAt(100));
  trial.Until(12s);
  trial.Edit(CapAt(5));
  trial.Finish();
  EXPECT_LE(trial.MostLanes(14s, 26s), 1.05 * 5);
  EXPECT_GT(trial.Lanes(23s, 26s), 0.8 * 5);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(trial.Lanes(23s, 26s), 0.85 * 5), "Lanes");
}

TEST(SilentPart, AFirstCutThatItMissedIsMadeUpForFromDepth) {
  Reshaping trial(TwoRegions(24s, kLight));
  trial.Until(3s);
  trial.CutOffCell(kWest);
  trial.Until(6s);
  trial.Edit(CapAt(5));
  trial.Finish();
  EXPECT_LE(trial.MostLanes(10s, 24s), 1.05 * 5);
  EXPECT_GT(trial.Lanes(15s, 24s), 0.93 * 5);
  EXPECT_EQ(trial.Unanswered(8s), 0);
}

// From 3 s the working matcher of eight hosts is cut off with some of them. It has run until 8 s.
class SplitShard : public Reshaping {
 public:
  explicit SplitShard(int stayed)
      : Reshaping(Script(18s, "regions.east = { hosts = { gen2 = 8 }, rate = 500 }")) {
    const std::vector<NodeId> hosts = run().fleet().layout().Find(Kind::kHost);
    Until(3s);
    const int feeder = Metric(Find(Kind::kMatcher), "tariff_matcher_attached_hosts") > 0 ? 0 : 1;
    std::set<sim::MachineId> away(hosts.begin(), hosts.begin() + stayed);
    away.insert({Find(Kind::kMatcher, feeder), Find(Kind::kGateway)});
    Partition(away);
    Until(8s);
  }
};

TEST(SilentPart, AFirstCutIsMadeUpForByJustTheHostsThatStayedWithIt) {
  for (const int stayed : {2, 4, 5}) {
    SCOPED_TRACE(stayed);
    SplitShard trial(stayed);
    trial.Edit(CapAt(6));
    trial.Finish();
    EXPECT_LE(trial.MostLanes(11s, 18s), 1.05 * 6);
    EXPECT_GT(trial.Lanes(12s, 18s), 0.9 * 6);
    EXPECT_EQ(trial.Unanswered(11s), 0);
  }
}

TEST(SilentPart, ThoseCountByTheHostBudgetThatTheyHave) {
  SplitShard trial(4);
  trial.Edit([](wire::Policy& policy) { policy.set_host_budget(0.6); });
  trial.Edit(CapAt(5));
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(12s, 18s), 1.05 * 5);
}

TEST(SilentPart, ThatNoCoordinatorHasHeardIsMadeUpForAtAFirstCut) {
  SplitShard trial(4);
  const std::vector<NodeId> coordinators = trial.run().fleet().layout().Find(Kind::kCoordinator);
  for (const NodeId node : coordinators) trial.engine().Kill(node);
  for (const NodeId node : coordinators) trial.engine().Start(node);
  trial.Until(12s);
  trial.Edit(CapAt(6));
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(15s, 18s), 1.05 * 6);
}

// The west's hosts and a gateway miss a cut that its matchers take.
TEST(SilentPart, MatchersThatRestartAmongHostsThatMissedACutSpendNothingThatWasGivenAway) {
  for (const Duration cut_off_for : {2s, 8s, 13s}) {
    Reshaping trial(TwoRegions(cut_off_for + 9s, kLight));
    trial.Until(3s);
    const Cell& west = trial.cell(kWest);
    std::set<sim::MachineId> island(west.hosts.begin(), west.hosts.end());
    island.insert(trial.Find(Kind::kGateway, 0, kWest));
    trial.Partition(island);
    trial.Edit(CapAt(5));
    trial.Until(3s + cut_off_for);
    for (const NodeId matcher : west.matchers) trial.engine().Kill(matcher);
    trial.CutOffCell(kWest);
    for (const NodeId matcher : west.matchers) trial.engine().Start(matcher);
    trial.Finish();
    EXPECT_LE(trial.MostLanes(5s, cut_off_for + 9s), 1.05 * 5) << Seconds(cut_off_for);
  }
}

TEST(SilentPart, HostsThatAreExpectedAndNeverStartTakeNothing) {
  Reshaping trial(
      Script(12s, "regions.east = { hosts = { gen2 = 4 }, expected = { gen2 = 24, gen3 = 8 }, rate = 300 }"),
      WithFirstPolicy(CapAt(2)));
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(trial.Lanes(6s, 12s), 0.95 * 2);
  EXPECT_LE(trial.MostLanes(0s, 12s), 1.05 * 2);
}

}  // namespace
}  // namespace tariff::lab
