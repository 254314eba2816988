// The store returns from older disks and the coordinators restart, while hosts or routers run on.
#include "control/small_fleet.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/lineage.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

class NodesAheadOfTheStore : public SmallFleet {
 protected:
  // As an operator would, with a backup of what the store has.
  void RestoreWhatItHas() {
    store().Restore(Snapshot::Make(RestoredState(store().newest()->state(), Version{1 << 30})).value());
    RunFor(4s);
  }
  void RestartInTurn(Kind kind) {
    for (const NodeId node : All(kind)) {
      Restart({node});
      RunFor(2s);
    }
  }
  // Returns the hosts' versions, summed.
  double LoseACutAndCountPastIt(const std::vector<Kind>& restarted) {
    const size_t old_disk = store().versions().size();
    for (int step = 0; step < 5; ++step) SetBudget(0.4 - step * 0.001);
    RunFor(2s);
    std::vector<NodeId> nodes;
    for (const Kind kind : restarted) std::ranges::copy(All(kind), back_inserter(nodes));
    for (const NodeId node : nodes) engine().Kill(node);
    RunFor(1s);
    const Version lost = store().newest()->version();
    const double held = Metric(Kind::kHost, "tariff_version");
    store().Rewind(old_disk);
    CutRoutersFromCoordinators();
    Restart(nodes);
    RunFor(4s);
    for (int step = 0; step < 100 && store().newest()->version() <= lost; ++step) SetBudget(0.95);
    EXPECT_GT(store().newest()->version(), lost);
    Heal();
    RunFor(2s);
    return held;
  }
  void ExpectNamedUntilARestore(double held, const std::string& name) {
    const Version change{SetBudget(0.96)};
    RunFor(3s);
    EXPECT_EQ(Metric(Kind::kHost, "tariff_version"), held);
    for (const NodeId node : coordinators_) {
      EXPECT_THAT(DescribeLacking(StatusAt(node), change),
                  testing::ContainsRegex(name + " is at version [0-9]+ that the store has lost"));
    }
    RestoreWhatItHas();
    const Version next{SetBudget(0.97)};
    RunFor(3s);
    EXPECT_EQ(DescribeLacking(StatusAt(coordinators_[0]), next), "");
    EXPECT_EQ(StatusAt(coordinators_[0]).laggard_count(), 0);
  }
};

TEST_F(NodesAheadOfTheStore, RoutersKeepALostCutAndStayNamedThoughTheCoordinatorsRestartAgain) {
  const double held = LoseACutAndCountPastIt({Kind::kCoordinator});
  RestartInTurn(Kind::kCoordinator);
  ExpectNamedUntilARestore(held, "matcher-0");
}

TEST_F(NodesAheadOfTheStore, HostsThatRememberOnlyLostPlansServeAgainAboveThem) {
  SetBudget(0.9);
  RunFor(2s);
  const size_t old_disk = store().versions().size();
  std::vector<NodeId> nodes;
  for (const Kind kind : {Kind::kCoordinator, Kind::kMatcher, Kind::kGateway, Kind::kHost})
    std::ranges::copy(All(kind), back_inserter(nodes));
  wire::State plan = store().newest()->state();
  plan.set_version(plan.version() + 500);
  store().Restore(Snapshot::Make(plan).value());
  RunFor(3s);
  for (const NodeId node : nodes) engine().Kill(node);
  store().Rewind(old_disk);
  ASSERT_LT(Number(store().newest()->version()), plan.version());
  Restart(nodes);
  RunFor(10s);
  for (const NodeId host : All(Kind::kHost)) EXPECT_TRUE(run_.fleet().role(host)->Serving());
  EXPECT_GT(Number(store().newest()->version()), plan.version());
  EXPECT_EQ(store().newest()->policy().fleet_budget(), 0.9);
}

TEST_F(NodesAheadOfTheStore, NoChangeIsInForceWhereRoutersAreThoughTheyHaveNeverReported) {
  const size_t old_disk = 1;
  SetBudget(0.95);
  RunFor(1s);
  store().Rewind(old_disk);
  CutRoutersFromCoordinators();
  Restart(coordinators_);
  RunFor(4s);
  const Version change{SetBudget(0.96)};
  Heal();
  RunFor(3s);
  for (const NodeId node : coordinators_)
    EXPECT_THAT(DescribeLacking(StatusAt(node), change), testing::HasSubstr("has lost"));
}

TEST_F(NodesAheadOfTheStore, ARestoreRefusesANumberThatBothHistoriesHave) {
  const size_t old_disk = store().versions().size();
  for (int step = 0; step < 20; ++step) SetBudget(0.6 - step * 0.001);
  RunFor(2s);
  for (const NodeId node : coordinators_) engine().Kill(node);
  RunFor(1s);
  const Version lost = store().newest()->version();
  store().Rewind(old_disk);
  CutRoutersFromCoordinators();
  Restart(coordinators_);
  RunFor(4s);
  SetBudget(0.95);
  Heal();
  RunFor(2s);
  for (int step = 0; step < 100 && store().newest()->version() < lost; ++step) SetBudget(0.95);
  ASSERT_EQ(store().newest()->version(), lost);
  EXPECT_THAT(RestoreCopy(lost).DebugString(), testing::HasSubstr("two histories"));
  SetBudget(0.96);
  RunFor(1s);
  ASSERT_TRUE(RestoreCopy(lost).has_changed());
  EXPECT_DOUBLE_EQ(store().newest()->policy().fleet_budget(), 0.581);
}

TEST_F(NodesAheadOfTheStore, ALateRestoreGivesUpNoChangeThatItsCommandDidNotSee) {
  LoseACutAndCountPastIt({Kind::kCoordinator});
  const wire::LineageTip lost =
      dynamic_cast<const MeshRole&>(*run_.fleet().role(All(Kind::kGateway)[0])).tip();
  const wire::AdminResponse preview = PreviewRestore(Version{lost.version()}, 1, HistoryName(lost));
  ASSERT_NE(SetBudget(0.3), 0);
  EXPECT_THAT(SendRestore(preview, 7).error(), testing::HasSubstr("would also give up"));
  EXPECT_EQ(store().newest()->policy().fleet_budget(), 0.3);
}

TEST_F(NodesAheadOfTheStore, HostsKeepALostCutAndStayNamedThoughEverythingElseRestartsAgain) {
  const double held = LoseACutAndCountPastIt({Kind::kCoordinator, Kind::kMatcher, Kind::kGateway});
  for (const Kind kind : {Kind::kCoordinator, Kind::kMatcher, Kind::kGateway}) RestartInTurn(kind);
  ExpectNamedUntilARestore(held, "east/gen2/0");
}

TEST_F(NodesAheadOfTheStore, HostsThatTheStoreHasNoRoomToNameDoNotForgetALostCut) {
  wire::State crowded = store().newest()->state();
  crowded.set_version(crowded.version() + 1);
  for (int name = 0; name < 2048; ++name) (*crowded.mutable_lost_versions())[std::to_string(name)] = {};
  store().Restore(Snapshot::Make(crowded).value());
  RunFor(2s);
  LoseACutAndCountPastIt({Kind::kCoordinator, Kind::kMatcher, Kind::kGateway});
  RunFor(3s);
  for (const NodeId host : All(Kind::kHost)) {
    engine().Kill(host);
    run_.fleet().ClearMemory(host);
  }
  Restart(All(Kind::kHost));
  RunFor(10s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
  ASSERT_TRUE(RestoreCopy(store().newest()->version()).has_changed());
  RunFor(10s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
}

TEST_F(NodesAheadOfTheStore, HostsTakeNoLargerShareFromTheOtherHistory) {
  LoseACutAndCountPastIt({Kind::kCoordinator, Kind::kMatcher, Kind::kGateway});
  for (int step = 0; step < 3; ++step) SetBudget(0.85 - step * 0.01);
  RunFor(4s);
  EXPECT_LE(Metric(Kind::kHost, "tariff_host_allowance") / 6, 0.4);
}

TEST_F(NodesAheadOfTheStore, NoneIsNamedAfterARestoreOfAnEarlierBackup) {
  const wire::State backup = store().newest()->state();
  SetBudget(0.4);
  RunFor(2s);
  store().Restore(Snapshot::Make(RestoredState(backup, Version{1000})).value());
  RunFor(3s);
  RestartInTurn(Kind::kMatcher);
  const Version change{SetBudget(0.96)};
  RunFor(2s);
  EXPECT_EQ(DescribeLacking(StatusAt(coordinators_[0]), change), "");
  EXPECT_EQ(StatusAt(coordinators_[0]).laggard_count(), 0);
}

class NodesAheadByPlansAlone : public NodesAheadOfTheStore,
                               public testing::WithParamInterface<std::vector<Kind>> {};
INSTANTIATE_TEST_SUITE_P(, NodesAheadByPlansAlone,
                         testing::Values(std::vector{Kind::kCoordinator},
                                         std::vector{Kind::kCoordinator, Kind::kMatcher, Kind::kGateway}));

TEST_P(NodesAheadByPlansAlone, TakeChangesOnceTheStoreHasCountedPast) {
  SetBudget(0.9);
  const size_t old_disk = store().versions().size();
  for (int step = 0; step < 20 && store().versions().size() < old_disk + 4; ++step) {
    step % 2 == 0 ? engine().Kill(All(Kind::kHost)[0]) : engine().Start(All(Kind::kHost)[0]);
    RunFor(4s);
  }
  Restart({All(Kind::kHost)[0]});
  RunFor(4s);
  ASSERT_GE(store().versions().size(), old_disk + 4);
  const Version lost = store().newest()->version();
  std::vector<NodeId> nodes;
  for (const Kind kind : GetParam()) std::ranges::copy(All(kind), back_inserter(nodes));
  for (const NodeId node : nodes) engine().Kill(node);
  store().Rewind(old_disk);
  Restart(nodes);
  RunFor(4s);
  for (int step = 0; step < 100 && store().newest()->version() <= lost; ++step) SetBudget(0.95);
  const Version cut{SetBudget(0.4)};
  RunFor(4s);
  EXPECT_EQ(DescribeLacking(StatusAt(coordinators_[0]), cut), "");
  EXPECT_LE(Metric(Kind::kHost, "tariff_host_allowance") / 6, 0.41);
}

// They take the lost version from the gateways, and so do the coordinators.
TEST_F(NodesAheadOfTheStore, MatchersThatRestartUnderADividedBudgetServeWithoutARestore) {
  const size_t old_disk = store().versions().size();
  for (int step = 0; step < 5; ++step) SetBudget(0.4 - step * 0.001);
  RunFor(2s);
  for (const NodeId node : coordinators_) engine().Kill(node);
  store().Rewind(old_disk);
  Restart(All(Kind::kMatcher));
  RunFor(1s);
  Restart(coordinators_);
  const auto answers = [&] {
    RunFor(4s);
    const double before = Metric(Kind::kGateway, "tariff_gateway_answers_total");
    RunFor(2s);
    return Metric(Kind::kGateway, "tariff_gateway_answers_total") - before;
  };
  const double meanwhile = answers();
  EXPECT_GT(meanwhile, 300);
  RestoreWhatItHas();
  EXPECT_GT(answers(), 300);
}

TEST_F(NodesAheadOfTheStore, ARouterThatOutlastsTheLineageIsFoundInTheHistory) {
  const NodeId gateway = All(Kind::kGateway).front();
  SetBudget(0.99);
  RunFor(1s);
  Cut([&](NodeId node, NodeId /*other*/) { return node == gateway; });
  for (int life = 0; life <= kRememberedRuns; ++life) {
    Restart(coordinators_);
    RunFor(1s);
    ASSERT_NE(SetBudget(0.98 - life * 0.001), 0);
  }
  Heal();
  RunFor(8s);
  const std::string status = FormatStatus(StatusAt(coordinators_[0]));
  EXPECT_THAT(status, testing::Not(testing::HasSubstr("has lost")));
  EXPECT_EQ(StatusAt(coordinators_[0]).laggard_count(), 0);
}

TEST_F(NodesAheadOfTheStore, AHostThatRestartsWithItsMatchersDoesNotServeWithoutTheLostChange) {
  LoseACutAndCountPastIt({Kind::kCoordinator});
  const auto in_the_east = [&](Kind kind) { return run_.fleet().layout().Find(kind, 0); };
  const NodeId host = in_the_east(Kind::kHost).front();
  Restart(in_the_east(Kind::kMatcher));
  Restart(in_the_east(Kind::kGateway));
  Restart(in_the_east(Kind::kHost));
  RunFor(4s);
  ASSERT_THAT(FormatStatus(StatusAt(coordinators_.back())), testing::HasSubstr("has lost"));
  EXPECT_FALSE(run_.fleet().role(host)->Serving());
}

TEST_F(NodesAheadOfTheStore, ALostCutCanBeRestoredThoughItsHoldersHaveRestartedSinceItWasNamed) {
  const Version lost{static_cast<uint64_t>(LoseACutAndCountPastIt({Kind::kCoordinator}) / 6)};
  for (const Kind kind : {Kind::kMatcher, Kind::kGateway, Kind::kHost}) Restart(All(kind));
  RunFor(15s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
  const std::string awaits = StatusAt(coordinators_[0]).store_awaits();
  const std::string command = "restore " + std::to_string(Number(lost)) + " --history ";
  ASSERT_THAT(awaits, testing::HasSubstr(command));
  ASSERT_TRUE(RestoreCopy(lost, 1, awaits.substr(awaits.find(command) + command.size(), 8)).has_changed());
  RunFor(8s);
  EXPECT_DOUBLE_EQ(store().newest()->policy().fleet_budget(), 0.396);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
  EXPECT_FALSE(StatusAt(coordinators_[0]).store_behind());
}

TEST_F(NodesAheadOfTheStore, ALostCutIsRememberedThoughTheCoordinatorsRestartWithItsHolders) {
  LoseACutAndCountPastIt({Kind::kCoordinator});
  const wire::LineageTip lost =
      dynamic_cast<const MeshRole&>(*run_.fleet().role(All(Kind::kGateway)[0])).tip();
  for (const Kind kind : {Kind::kCoordinator, Kind::kMatcher, Kind::kGateway, Kind::kHost})
    Restart(All(kind));
  RunFor(15s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
  ASSERT_TRUE(RestoreCopy(Version{lost.version()}, 1, HistoryName(lost)).has_changed());
  RunFor(8s);
  EXPECT_DOUBLE_EQ(store().newest()->policy().fleet_budget(), 0.396);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
}

TEST_F(NodesAheadOfTheStore, HostsThatAloneHeldALostCutDoNotServeWithoutItAfterARestart) {
  LoseACutAndCountPastIt({Kind::kCoordinator, Kind::kMatcher, Kind::kGateway});
  Restart(All(Kind::kHost));
  RunFor(15s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
  EXPECT_THAT(StatusAt(coordinators_[0]).store_awaits(), testing::HasSubstr("east/gen2/0"));
  ASSERT_TRUE(RestoreCopy(Version{SetBudget(0.396)}).has_changed());
  RunFor(10s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
}

TEST_F(NodesAheadOfTheStore, HostsThatHoldALostRestoreTakeTheNextOne) {
  const size_t old_disk = store().versions().size();
  ASSERT_TRUE(RestoreCopy(store().newest()->version(), 10'000).has_changed());
  RunFor(2s);
  store().Rewind(old_disk);
  for (const Kind kind : {Kind::kCoordinator, Kind::kMatcher, Kind::kGateway}) Restart(All(kind));
  RunFor(5s);
  const uint64_t restored = RestoreCopy(store().newest()->version(), 20'000).changed().version();
  ASSERT_NE(restored, 0);
  RunFor(3s);
  EXPECT_GE(Metric(Kind::kHost, "tariff_version") / 6, static_cast<double>(restored));
}

class RoutersBehindRelays : public SmallFleet {
 protected:
  RoutersBehindRelays() : SmallFleet("cell_hosts = 1\nrelay_cells = 2") {}
};

TEST_F(RoutersBehindRelays, HandALostCutBack) {
  ASSERT_FALSE(All(Kind::kRelay).empty());
  const size_t old_disk = store().versions().size();
  SetBudget(0.5);
  RunFor(2s);
  store().Rewind(old_disk);
  for (const Kind kind : {Kind::kCoordinator, Kind::kRelay}) Restart(All(kind));
  RunFor(5s);
  EXPECT_EQ(store().newest()->policy().fleet_budget(), 0.5);
}

TEST_F(NodesAheadOfTheStore, AnOverdueCapDoesNotForkTheHistoryBeforeRoutersAreHeard) {
  wire::AdminRequest request;
  wire::Policy::PowerCap& cap = *request.mutable_change()->mutable_set_cap();
  cap.set_name("short");
  cap.set_share(0.9);
  cap.set_end(100);
  request.mutable_change()->set_unix_ms(1000);
  ASSERT_TRUE(Ask(request).has_changed());
  // The simulated planner's clock is that of the last change.
  request.mutable_change()->mutable_budget()->set_share(0.99);
  request.mutable_change()->set_unix_ms(200'000);
  const size_t old_disk = Ask(request).changed().version();
  RunFor(1s);
  for (int step = 0; step < 5; ++step) SetBudget(0.4 - step * 0.001);
  RunFor(1s);
  for (const NodeId node : coordinators_) engine().Kill(node);
  store().Rewind(old_disk);
  ASSERT_EQ(store().newest()->policy().power_caps_size(), 1);
  CutRoutersFromCoordinators();
  Restart(coordinators_);
  RunFor(10s);
  Heal();
  RunFor(8s);
  EXPECT_DOUBLE_EQ(store().newest()->policy().fleet_budget(), 0.396);
  EXPECT_EQ(store().newest()->policy().power_caps_size(), 0);
  EXPECT_FALSE(StatusAt(coordinators_[0]).store_behind());
}

enum StayDown { kNone, kTwoOfFiveCoordinators, kThoseAndAMatcher };
class HostsAheadOfTheStore : public NodesAheadOfTheStore, public testing::WithParamInterface<StayDown> {};
INSTANTIATE_TEST_SUITE_P(, HostsAheadOfTheStore,
                         testing::Values(kNone, kTwoOfFiveCoordinators, kThoseAndAMatcher));

TEST_P(HostsAheadOfTheStore, AreNamedAndNoChangeIsInForceUntilTheyHaveIt) {
  const size_t old_disk = store().versions().size();
  for (int step = 0; step < 30; ++step) SetBudget(0.99 - step * 0.001);
  RunFor(1s);
  const double held = Metric(Kind::kHost, "tariff_version") / 6;
  std::vector<NodeId> restarted = coordinators_;
  for (const Kind kind : {Kind::kMatcher, Kind::kGateway})
    std::ranges::copy(All(kind), back_inserter(restarted));
  for (const NodeId node : restarted) engine().Kill(node);
  RewindFolders(restarted, old_disk);
  GetParam() == kNone ? store().Rewind(old_disk) : store().RewindWithMemory(old_disk);
  if (GetParam() == kThoseAndAMatcher) std::erase(restarted, All(Kind::kMatcher)[1]);
  if (GetParam() != kNone)
    std::erase_if(restarted,
                  [&](NodeId node) { return node == coordinators_[1] || node == coordinators_[3]; });
  Restart(restarted);
  RunFor(4s);
  int changes = 0;
  for (uint64_t version = SetBudget(0.95); static_cast<double>(version) <= held; version = SetBudget(0.95)) {
    ASSERT_NE(version, 0);
    RunFor(600ms);
    if (static_cast<double>(Number(store().newest()->version())) > held) break;
    ++changes;
    ASSERT_THAT(DescribeLacking(StatusAt(coordinators_[0]), Version{version}),
                testing::ContainsRegex("east/gen2/0 is at version [0-9]+ that the store has lost"));
  }
  EXPECT_GT(changes, 5);

  RestoreWhatItHas();
  const uint64_t version = SetBudget(0.96);
  RunFor(2s);
  EXPECT_EQ(DescribeLacking(StatusAt(coordinators_[0]), Version{version}), "");
  EXPECT_EQ(StatusAt(coordinators_[0]).laggard_count(), GetParam() == kNone ? 0 : 2);
}

}  // namespace
}  // namespace tariff
