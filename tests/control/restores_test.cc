// Operators' restores that are late, doubled, failed, or timed by wrong clocks.
#include <gtest/gtest-spi.h>

#include <set>
#include <tuple>

#include "control/small_fleet.h"
#include "tariff/control/doubted_floors.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/lineage.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

using testing::HasSubstr;

constexpr uint64_t kRightClock = uint64_t{1} << 50;
constexpr uint64_t kFastClock = kRightClock + 3'600'000'000;

class Restores : public SmallFleet {
 protected:
  using RunPtr = std::shared_ptr<lab::sim::Simulation*>;

  explicit Restores(const lab::sim::Options& options = Options(),
                    const RunPtr& run = std::make_shared<lab::sim::Simulation*>())
      : SmallFleet("", WithClocks(options, run)) {
    *run = &run_;
  }

  // They start a minute before `kRightClock`.
  static lab::sim::Options WithClocks(lab::sim::Options options, const RunPtr& run) {
    options.parts.coordinator = [run, make = options.parts.coordinator](CoordinatorConfig config,
                                                                        Network& network, Store& store) {
      config.unix_ms = [run] {
        return int64_t{kRightClock / 1000} - 60'000 + (*run != nullptr ? (*run)->now() / 1ms : 0);
      };
      return make(std::move(config), network, store);
    };
    return options;
  }

  // As `tariff store restore` and `tariff store recover` do.
  void RestoreStore(const SnapshotPtr& backup, uint64_t clock, bool recovery = false) {
    wire::State restored = RestoredState(backup->state(), Version{clock});
    EnterInHistory(restored, "store", "restored");
    restored.mutable_change()->set_unix_ms(static_cast<int64_t>(clock / 1000));
    restored.mutable_lineage()->set_recovery(recovery);
    store().Restore(Snapshot::Make(restored).value());
  }
  const MeshRole& Node(NodeId node) { return dynamic_cast<const MeshRole&>(*run_.fleet().role(node)); }
  double StoredBudget() { return store().newest()->policy().fleet_budget(); }
  std::vector<NodeId> AllNodes() {
    std::vector<NodeId> nodes;
    for (const Kind kind : {Kind::kCoordinator, Kind::kMatcher, Kind::kGateway, Kind::kHost})
      std::ranges::copy(All(kind), back_inserter(nodes));
    return nodes;
  }
  // The store stops as the restore of its own version reaches that coordinator.
  void FailARestoreAt(NodeId node) {
    for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
    engine().Call(node, [this, node](Time now) {
      wire::Message message;
      message.mutable_admin_request()->mutable_restore()->set_id(7);
      message.mutable_admin_request()->mutable_restore()->set_version(Number(Node(node).version()));
      constexpr LinkId kOperator{1 << 30};
      run_.fleet().role(node)->OnOpen(now, kOperator, {Credential::Kind::kOperator, "ann"});
      run_.fleet().role(node)->OnMessage(now, kOperator, std::move(message));
    });
    RunFor(10ms);
  }
  double LeastAllowanceOver(Duration span) {
    double least = HUGE_VAL;
    for (Duration passed{}; passed < span; passed += 250ms) {
      RunFor(250ms);
      least = std::min(least, Metric(Kind::kHost, "tariff_host_allowance") / 6);
    }
    return least;
  }
};

TEST_F(Restores, ACopyOfOneThatIsStoredIsAcknowledgedAndNotMadeAgain) {
  const wire::AdminResponse preview = PreviewRestore(Version{SetBudget(0.8)});
  const uint64_t restored = SendRestore(preview, 7).changed().version();
  ASSERT_NE(restored, 0);
  SetBudget(0.4);
  EXPECT_EQ(SendRestore(preview, 7).changed().version(), restored);
  EXPECT_EQ(StoredBudget(), 0.4);
}

TEST_F(Restores, OneThatDoesNotSayWhatItSawIsRejected) {
  EXPECT_THAT(SendRestore(PreviewRestore(Version{SetBudget(0.8)}), 0).error(), HasSubstr("upgrade"));
}

TEST_F(Restores, OfTheCurrentVersionLeaveACappedFleetItsAllowance) {
  const Version cut{SetBudget(0.5)};
  RunFor(8s);
  const uint64_t epoch = store().newest()->plan().epoch();
  ASSERT_TRUE(RestoreCopy(cut).has_changed());
  EXPECT_EQ(store().newest()->plan().epoch(), epoch) << "a new planner would have to outwait the leases";
  EXPECT_THAT(store().newest()->state().DebugString(), testing::Not(HasSubstr("/unknown")));
  EXPECT_GT(LeastAllowanceOver(9s), 0.45);
}

TEST_F(Restores, OfTheCurrentVersionLockOutNoHostThatStartsLater) {
  const Version cut{SetBudget(0.5)};
  RunFor(8s);
  ASSERT_TRUE(RestoreCopy(cut).has_changed());
  Restart({All(Kind::kHost)[0]});
  EXPECT_GT(LeastAllowanceOver(3s), 0.35);
  EXPECT_GT(LeastAllowanceOver(6s), 0.45);
}

TEST_F(Restores, OneThatFailsLeavesThePlannerInOffice) {
  SetBudget(0.5);
  RunFor(8s);
  const NodeId planner =
      *std::ranges::find_if(coordinators_, [&](NodeId it) { return run_.fleet().Leads(it); });
  // The store is behind, and its refill waits for this one.
  engine().Kill(coordinators_[planner == coordinators_[0] ? 1 : 0]);
  store().Rewind(0);
  RunFor(800ms);
  FailARestoreAt(planner);
  EXPECT_GT(LeastAllowanceOver(12s), 0.47);
}

TEST_F(Restores, OneThatFailsLetsNoHostGoBack) {
  const auto lags = [&](NodeId node) { return node == coordinators_[0] || node == coordinators_[2]; };
  Cut([&](NodeId a, NodeId b) { return lags(a) && !lags(b); });
  RunFor(3s);
  ASSERT_NE(SetBudget(0.5), 0);
  engine().Pause(coordinators_[3]);
  for (const NodeId node : AllNodes()) {
    if (node != coordinators_[0] && node != coordinators_[3]) engine().Kill(node);
  }
  store().Rewind(0);
  Heal();
  for (const NodeId node : AllNodes()) {
    if (node != coordinators_[0] && node != coordinators_[3]) engine().Start(node);
  }
  RunFor(6s);
  ASSERT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
  for (const int restarted : {1, 2}) FailARestoreAt(coordinators_[restarted]);
  RunFor(10s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
}

TEST_F(Restores, ABackupIsTakenUpThoughItsNumberIsBelowTheFleets) {
  SetBudget(0.5);
  const SnapshotPtr backup = store().newest();
  RestoreStore(backup, kFastClock);
  RunFor(3s);
  const Version raise{SetBudget(0.8)};
  RestoreStore(backup, kRightClock);
  RunFor(4s);
  EXPECT_EQ(StoredBudget(), 0.5);
  EXPECT_EQ(store().newest()->state().change().summary(), "restored");
  EXPECT_GT(Metric(Kind::kHost, "tariff_version") / 6, static_cast<double>(Number(raise)));
}

TEST_F(Restores, ADiskThatGoesBackToOneDoesNotMakeItAgain) {
  RestoreStore(store().newest(), kRightClock);
  const size_t old_disk = store().versions().size();
  RunFor(3s);
  SetBudget(0.5);
  store().Rewind(old_disk);
  RunFor(4s);
  EXPECT_EQ(StoredBudget(), 0.5);
}

TEST_F(Restores, ARecoveryKeepsAChangeThatCoordinatorsHold) {
  const SnapshotPtr best_log = store().newest();
  SetBudget(0.5);
  RestoreStore(best_log, kRightClock, /*recovery=*/true);
  RunFor(4s);
  EXPECT_EQ(StoredBudget(), 0.5);
  EXPECT_NE(SetBudget(0.6), 0);
}

TEST_F(Restores, ABackupBringsBackNoCapThatHasEndedAndLiftsNoneThatHasBegun) {
  constexpr int64_t kAnHourAgo = kRightClock / 1'000'000 - 3600;
  wire::Policy policy = store().newest()->policy();
  for (const char* name : {"ended", "begun"}) {
    wire::Policy::PowerCap& cap = *policy.add_power_caps();
    cap.set_name(name);
    cap.set_share(0.5);
  }
  policy.mutable_power_caps(0)->set_end(kAnHourAgo);
  policy.mutable_power_caps(1)->set_start(kAnHourAgo);
  RestoreStore(Snapshot::Make(WithPolicy(store().newest()->state(), policy)).value(), kRightClock);
  const size_t taken_up = store().versions().size();
  RunFor(4s);
  const auto& caps = store().versions().at(taken_up)->policy().power_caps();
  ASSERT_EQ(caps.size(), 1);
  EXPECT_EQ(caps[0].name(), "begun");
  EXPECT_EQ(caps[0].start(), 0);
}

// A lone coordinator of 0.5.0 writes such a version, if the budget is in kilowatts.
TEST_F(Restores, ABudgetWhoseCapAnEarlierReleaseDroppedIsDividedAgain) {
  ASSERT_NE(SetBudget(0.5), 0);
  RunFor(2s);
  for (const NodeId node : coordinators_) engine().Kill(node);
  wire::State dropped = WithPolicy(store().newest()->state(), store().newest()->policy());
  dropped.clear_caps();
  store().Restore(Snapshot::Make(dropped).value());
  for (const NodeId node : coordinators_) engine().Start(node);
  RunFor(6s);
  EXPECT_GT(store().newest()->state().version(), dropped.version());
  EXPECT_EQ(store().newest()->state().caps_size(), 1);
}

// Whether routers are there to say which fleet is the true one.
class RestoreOverAFalseFleet : public Restores, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, RestoreOverAFalseFleet, testing::Bool());

TEST_P(RestoreOverAFalseFleet, IsTakenUpThoughTheCoordinatorsRestartOneAtATime) {
  SetBudget(0.5);
  const SnapshotPtr backup = store().newest();
  CutRoutersFromCoordinators();
  store().Rewind(0);
  Restart(coordinators_);
  RunFor(5s);
  ASSERT_NE(store().newest(), nullptr);
  ASSERT_NE(store().newest()->state().fleet(), backup->state().fleet());
  store().Rewind(0);
  RestoreStore(backup, kRightClock);
  if (GetParam()) Heal();
  for (const NodeId node : coordinators_) {
    run_.fleet().folder(node).lasts = true;
    Restart({node});
    RunFor(4s);
    EXPECT_TRUE(Node(node).Serving()) << "a rolling restart would wait for it";
  }
  Heal();
  RunFor(4s);
  for (const NodeId node : coordinators_) EXPECT_EQ(Node(node).self().fleet(), backup->state().fleet());
  EXPECT_EQ(StoredBudget(), 0.5);
  EXPECT_NE(SetBudget(0.6), 0);
}

// That release entered no restore in the lineage, and so named nothing that it gave up.
TEST_F(Restores, OneThatTheFourthReleaseStoredGivesUpNoChangeThatNodesHold) {
  SetBudget(0.5);
  wire::State bare = RestoredState(store().newest()->state(), Version{kFastClock});
  EnterInHistory(bare, "store", "restored");
  bare.mutable_change()->set_unix_ms(kFastClock / 1000);
  const Version held{SetBudget(0.8)};
  store().Restore(Snapshot::Make(TakeUpRestore(bare, store().newest()->state())).value());
  RunFor(4s);
  for (const NodeId matcher : All(Kind::kMatcher))
    EXPECT_EQ(Node(matcher).snapshot()->policy().fleet_budget(), 0.8);
  ASSERT_TRUE(RestoreCopy(held).has_changed());
  for (const double budget : {0.8, 0.6}) {
    RunFor(4s);
    EXPECT_EQ(StoredBudget(), budget);
    EXPECT_EQ(StatusAt(coordinators_[0]).laggard_count(), 0);
    SetBudget(0.6);
  }
}

// Whether the coordinators restart across the restore, and whether they do as its disks return.
class ReturningRestore : public Restores, public testing::WithParamInterface<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(, ReturningRestore, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(ReturningRestore, GivesUpNoChangeThatAnOlderDiskTookMeanwhile) {
  const SnapshotPtr backup = store().newest();
  SetBudget(0.9);
  const size_t old_disk = store().versions().size();
  RestoreStore(backup, kFastClock);
  if (std::get<0>(GetParam())) Restart(coordinators_);
  RunFor(4s);
  const SnapshotPtr restored = store().newest();
  store().Rewind(old_disk);
  Restart(AllNodes());
  RunFor(4s);
  const Version cut{SetBudget(0.5)};
  RunFor(1s);
  store().Restore(restored);
  if (std::get<1>(GetParam())) Restart(coordinators_);
  RunFor(6s);
  for (const NodeId matcher : All(Kind::kMatcher))
    EXPECT_EQ(Node(matcher).snapshot()->policy().fleet_budget(), 0.5);
  EXPECT_THAT(StatusAt(coordinators_[0]).store_awaits(), HasSubstr("the other history"));
  ASSERT_TRUE(RestoreCopy(cut).has_changed());
  EXPECT_EQ(StoredBudget(), 0.5);
}

// The coordinators' clocks, which a test may set.
struct SetClocks {
  lab::sim::Options With(lab::sim::Options options) {
    options.parts.coordinator = [this](CoordinatorConfig config, Network& network, Store& store) {
      config.unix_ms = [this, right = config.unix_ms] { return right() + error_ms; };
      return MakeCoordinator(std::move(config), network, store);
    };
    return options;
  }
  int64_t error_ms = 0;
};

// How many of the five coordinators outlive the old disk, behind a cut.
class BlindRestore : protected SetClocks, public Restores, public testing::WithParamInterface<int> {
 protected:
  BlindRestore() : Restores(With(Options())) {}
};
INSTANTIATE_TEST_SUITE_P(, BlindRestore, testing::Values(0, 2));

TEST_P(BlindRestore, GivesUpNoChangeThatAnOlderDiskTookWhileAllClocksWereSetBack) {
  const size_t old_disk = store().versions().size();
  RestoreStore(store().newest(), kRightClock);
  Restart(coordinators_);
  RunFor(4s);
  const SnapshotPtr restored = store().newest();
  const std::set<NodeId> witnesses(coordinators_.end() - GetParam(), coordinators_.end());
  Cut([=](NodeId a, NodeId b) { return witnesses.contains(a) && !witnesses.contains(b); });
  const auto restart = [&](std::vector<NodeId> nodes) {
    std::erase_if(nodes, [&](NodeId node) { return witnesses.contains(node); });
    Restart(nodes);
  };
  error_ms = -3'600'000;
  RewindFolders({coordinators_.begin(), coordinators_.end() - GetParam()}, old_disk);
  witnesses.empty() ? store().Rewind(old_disk) : store().RewindWithMemory(old_disk);
  restart(AllNodes());
  RunFor(4s);
  const Version cut{SetBudget(0.5)};
  ASSERT_NE(cut, Version{});
  RunFor(1s);
  store().Restore(restored);
  RewindFolders({coordinators_.begin(), coordinators_.end() - GetParam()}, store().versions().size());
  restart(coordinators_);
  Heal();
  RunFor(6s);
  EXPECT_EQ(Node(All(Kind::kMatcher).front()).snapshot()->policy().fleet_budget(), 0.5);
  EXPECT_THAT(StatusAt(coordinators_[0]).store_awaits(), HasSubstr("the other history"));
  ASSERT_TRUE(RestoreCopy(cut).has_changed());
  EXPECT_EQ(StoredBudget(), 0.5);
}

TEST_F(BlindRestore, GivesUpAnEarlierChangeThatReturnsWhateverTheClocksSaid) {
  const SnapshotPtr backup = store().newest();
  error_ms = 3'600'000;
  RunFor(1s);
  ASSERT_NE(SetBudget(0.9), 0);
  RunFor(1s);
  const std::set<NodeId> away = {coordinators_.back(), All(Kind::kMatcher).back(), All(Kind::kHost).back()};
  Cut([=](NodeId a, NodeId b) { return away.contains(a) && !away.contains(b); });
  std::vector<NodeId> others = AllNodes();
  std::erase_if(others, [&](NodeId node) { return away.contains(node); });
  error_ms = 0;
  RestoreStore(backup, kRightClock);
  Restart(others);
  RunFor(4s);
  Heal();
  RunFor(8s);
  EXPECT_EQ(StatusAt(coordinators_[0]).store_awaits(), "");
  for (const NodeId node : {coordinators_.back(), All(Kind::kMatcher).back()})
    EXPECT_GT(Node(node).version(), Version{kRightClock});
  EXPECT_GT(Metric(Kind::kHost, "tariff_version") / 6, static_cast<double>(kRightClock));
}

// The store forgets the first restore by a second one, or by an old disk. The hosts' machines may remember
// it.
class ForgottenRestore : public Restores, public testing::WithParamInterface<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(, ForgottenRestore, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(ForgottenRestore, UndoesNoLaterChangeWhenARouterReturnsWithIt) {
  const SnapshotPtr backup = store().newest();
  const size_t old_disk = store().versions().size();
  ASSERT_TRUE(RestoreCopy(backup->version(), kFastClock / 1000).has_changed());
  RunFor(2s);
  const wire::LineageTip first = TipOf(store().newest()->state());
  const NodeId away = All(Kind::kGateway).back();
  engine().Pause(away);
  std::vector<NodeId> others = AllNodes();
  std::erase(others, away);
  const auto [restored, hosts_remember] = GetParam();
  restored ? RestoreStore(backup, kRightClock) : store().Rewind(old_disk);
  for (const NodeId host : All(Kind::kHost)) {
    if (!hosts_remember) run_.fleet().ClearMemory(host);
  }
  Restart(others);
  RunFor(5s);
  // Otherwise they would know which restore came last.
  Restart(coordinators_);
  RunFor(3s);
  const Version cut{SetBudget(0.5)};
  // Unless hosts showed it to them while they knew, and so the second restore gave it up.
  const bool settled = Replaces(store().newest()->state(), first);
  EXPECT_EQ(settled, restored && hosts_remember);
  engine().Resume(away);
  RunFor(6s);
  EXPECT_EQ(StoredBudget(), 0.5);
  for (const NodeId matcher : All(Kind::kMatcher))
    EXPECT_EQ(Node(matcher).snapshot()->policy().fleet_budget(), 0.5);
  if (!settled) {
    EXPECT_THAT(StatusAt(coordinators_[0]).store_awaits(), HasSubstr("the other history"));
    ASSERT_TRUE(RestoreCopy(cut).has_changed());
  }
  RunFor(3s);
  EXPECT_EQ(Node(away).snapshot()->policy().fleet_budget(), 0.5);
  RunFor(8s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
  EXPECT_GT(Metric(Kind::kHost, "tariff_version") / 6, static_cast<double>(kFastClock));
}

TEST_F(Restores, RoutersThatHoldAnEarlierOneTakeTheNextThoughTheyWereNotHeard) {
  const SnapshotPtr backup = store().newest();
  RestoreStore(backup, kFastClock);
  RunFor(3s);
  CutRoutersFromCoordinators();
  RestoreStore(backup, kRightClock);
  Restart(coordinators_);
  RunFor(5s);
  ASSERT_NE(SetBudget(0.95), 0);
  Heal();
  RunFor(10s);
  EXPECT_FALSE(StatusAt(coordinators_[0]).store_behind());
  for (const NodeId matcher : All(Kind::kMatcher))
    EXPECT_EQ(Node(matcher).snapshot()->policy().fleet_budget(), 0.95);
}

class CoordinatorsWithDisks : public Restores {
 protected:
  CoordinatorsWithDisks() {
    for (const NodeId node : coordinators_) run_.fleet().folder(node).lasts = true;
  }
  void SetFull(bool full) {
    for (const NodeId node : coordinators_) run_.fleet().folder(node).full = full;
  }
};

TEST_F(CoordinatorsWithDisks, RefillAStoreThatWentBackWhileEveryNodeRestarted) {
  const size_t old_disk = store().versions().size();
  SetBudget(0.5);
  store().Rewind(old_disk);
  Restart(AllNodes());
  for (int step = 0; step < 200; ++step) {
    RunFor(50ms);
    if (Metric(Kind::kHost, "tariff_serving") == 0) continue;
    ASSERT_EQ(StoredBudget(), 0.5);
  }
  EXPECT_EQ(StoredBudget(), 0.5);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
}

TEST_F(CoordinatorsWithDisks, StartNoNewFleetOnAStoreThatComesBackEmpty) {
  SetBudget(0.5);
  store().Rewind(0);
  Restart(AllNodes());
  RunFor(5s);
  EXPECT_EQ(StoredBudget(), 0.5);
}

TEST_F(CoordinatorsWithDisks, OneWithANewDiskStartsNoFleetBeforeTheOthersHaveReadTheStore) {
  SetBudget(0.5);
  for (const NodeId node : AllNodes()) engine().Kill(node);
  store().Rewind(0);
  run_.fleet().folder(coordinators_[0]).saved = nullptr;
  Cut([&](NodeId a, NodeId b) {
    return Is(a, Kind::kStore) && Is(b, Kind::kCoordinator) && b != coordinators_[0];
  });
  for (const NodeId node : AllNodes()) engine().Start(node);
  RunFor(3s);
  Heal();
  RunFor(6s);
  EXPECT_EQ(StoredBudget(), 0.5);
}

TEST_F(CoordinatorsWithDisks, NoHostsVersionFallsThoughOnlyPlansWereLost) {
  SetBudget(0.5);
  const size_t old_disk = store().versions().size();
  const Version rewound = store().newest()->version();
  const NodeId matcher = All(Kind::kMatcher).front();
  for (const NodeId node : coordinators_) run_.fleet().folder(node).flush = 150ms;
  for (int step = 0; step < 30'000 && Node(matcher).version() <= rewound; ++step) RunFor(1ms);
  const Version released = Node(matcher).version();
  ASSERT_GT(released, rewound);
  store().Rewind(old_disk);
  Restart(AllNodes());
  for (int step = 0; step < 1000 && Metric(Kind::kHost, "tariff_serving") < 6; ++step) RunFor(10ms);
  EXPECT_GE(Metric(Kind::kHost, "tariff_version") / 6, static_cast<double>(Number(released)));
  EXPECT_THAT(store().newest()->state().change().summary(), HasSubstr("refilled"));
}

TEST_F(CoordinatorsWithDisks, FullOnesNeitherAcknowledgeNorReleaseAChange) {
  SetFull(true);
  wire::AdminRequest request;
  request.mutable_change()->set_id(7);
  request.mutable_change()->mutable_budget()->set_share(0.5);
  const auto acknowledged = std::make_shared<bool>();
  run_.Ask(request,
           [=](Time, const wire::AdminResponse& response) { *acknowledged = response.has_changed(); });
  RunFor(4s);
  EXPECT_FALSE(*acknowledged);
  for (const NodeId matcher : All(Kind::kMatcher))
    EXPECT_NE(Node(matcher).snapshot()->policy().fleet_budget(), 0.5);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
  EXPECT_THAT(StatusAt(coordinators_[0]).majority_awaits(), HasSubstr("takes no writes"));
  SetFull(false);
  EXPECT_TRUE(Ask(request).has_changed());
  RunFor(1s);
  EXPECT_EQ(Node(All(Kind::kMatcher).back()).snapshot()->policy().fleet_budget(), 0.5);
}

TEST_F(CoordinatorsWithDisks, AMinorityOfFullOnesHoldsUpNoChange) {
  for (const int index : {0, 1}) run_.fleet().folder(coordinators_[index]).full = true;
  for (const double share : {0.5, 0.6}) {
    ASSERT_NE(SetBudget(share), 0);
    RunFor(1s);
    for (const NodeId matcher : All(Kind::kMatcher))
      EXPECT_EQ(Node(matcher).snapshot()->policy().fleet_budget(), share);
  }
}

TEST_F(CoordinatorsWithDisks, DoubtTheFloorsInThemWhenTheyRefillAnEmptyStore) {
  SetBudget(0.5);
  store().Rewind(0);
  Restart(AllNodes());
  RunFor(3s);
  EXPECT_TRUE(HasStandIns(store().versions().at(0)->state()));
}

// To those that start first, this looks like a sound store and colleagues that are gone for good.
TEST_F(CoordinatorsWithDisks, ThoseThatMissedAChangeDoNotServeWithoutItIfTheStoreHasLostIt) {
  const size_t old_disk = store().versions().size();
  for (const int index : {0, 1}) engine().Kill(coordinators_[index]);
  ASSERT_NE(SetBudget(0.5), 0);
  store().Rewind(old_disk);
  Restart(AllNodes());
  for (const int index : {2, 3, 4}) engine().Kill(coordinators_[index]);
  RunFor(5s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
  for (const int index : {2, 3, 4}) engine().Start(coordinators_[index]);
  RunFor(5s);
  EXPECT_EQ(StoredBudget(), 0.5);
}

TEST_F(CoordinatorsWithDisks, OneWithAnEmptyFolderMakesNoMajorityWithThoseThatMissedAChange) {
  const size_t old_disk = store().versions().size();
  for (const int index : {0, 1}) engine().Kill(coordinators_[index]);
  ASSERT_NE(SetBudget(0.5), 0);
  store().Rewind(old_disk);
  run_.fleet().folder(coordinators_[2]).saved = nullptr;
  Restart(AllNodes());
  for (const int index : {3, 4}) engine().Kill(coordinators_[index]);
  for (int restart = 0; restart < 2; ++restart) {
    RunFor(5s);
    EXPECT_EQ(store().versions().size(), old_disk);
    EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
    Restart({coordinators_[2]});
  }
  engine().Start(coordinators_[3]);
  RunFor(3s);
  engine().Start(coordinators_[4]);
  RunFor(5s);
  EXPECT_EQ(StoredBudget(), 0.5);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
}

TEST_F(CoordinatorsWithDisks, OneWithAnOldFolderLosesNoChangeThatAnotherHolds) {
  const size_t old_disk = store().versions().size();
  for (const int index : {0, 1}) engine().Kill(coordinators_[index]);
  const Version cut{SetBudget(0.5)};
  ASSERT_NE(cut, Version{});
  RewindFolders({coordinators_[2]}, old_disk);
  store().Rewind(old_disk);
  Restart(AllNodes());
  engine().Kill(coordinators_[4]);
  for (int step = 0; step < 100; ++step) {
    RunFor(50ms);
    for (const NodeId host : All(Kind::kHost)) {
      lab::sim::Metrics metrics;
      run_.fleet().role(host)->Collect(metrics);
      ASSERT_TRUE(metrics.Sum("tariff_serving") == 0 || metrics.Sum("tariff_version") >= Number(cut));
    }
  }
  engine().Start(coordinators_[4]);
  RunFor(5s);
  EXPECT_EQ(StoredBudget(), 0.5);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
}

TEST_F(CoordinatorsWithDisks, OneWithAnEmptyFolderVotesOnceItHasPolledAMajority) {
  engine().Kill(coordinators_[4]);
  run_.fleet().folder(coordinators_[0]).saved = nullptr;
  Restart({coordinators_[0]});
  RunFor(3s);
  engine().Kill(coordinators_[3]);
  EXPECT_NE(SetBudget(0.5), 0);
}

// Every disk goes back, and only the hosts' machines know better.
TEST_F(CoordinatorsWithDisks, AHostServesNeitherBelowItsLastVersionNorWithoutItsLastChange) {
  const size_t old_disk = store().versions().size();
  const SnapshotPtr old_folder = store().newest();
  const uint64_t lost = SetBudget(0.5);
  RunFor(1s);
  store().Rewind(old_disk);
  for (const NodeId node : AllNodes()) engine().Kill(node);
  for (const NodeId node : coordinators_) run_.fleet().folder(node).saved = old_folder;
  for (const NodeId node : AllNodes()) engine().Start(node);
  RunFor(3s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
  for (const NodeId host : All(Kind::kHost)) engine().Kill(host);
  RunFor(2s);
  for (int step = 0; Number(store().newest()->version()) < lost + 10; ++step)
    ASSERT_NE(SetBudget(0.9 - step * 0.001), 0);
  for (const NodeId host : All(Kind::kHost)) engine().Start(host);
  RunFor(8s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
  EXPECT_THAT(StatusAt(coordinators_[0]).store_awaits(), HasSubstr("only hosts such as"));
  ASSERT_TRUE(RestoreCopy(store().newest()->version()).has_changed());
  RunFor(8s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
}

class DisksInTurmoil : public CoordinatorsWithDisks, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, DisksInTurmoil, testing::Range(1, 5));

// The store goes back to any of its former disks, while any nodes restart.
TEST_P(DisksInTurmoil, EveryAcknowledgedChangeIsStoredOrOfferedToTheOperator) {
  Random random(static_cast<uint64_t>(GetParam()));
  std::vector<std::vector<SnapshotPtr>> disks = {store().versions()};
  const auto missing = std::make_shared<std::set<std::string>>();
  for (int step = 0; step < 30; ++step) {
    const uint64_t fault = random.Next() % 8;
    if (fault < 4) {
      wire::AdminRequest request;
      const std::string name = "cap" + std::to_string(step);
      request.mutable_change()->set_id(random.Next());
      request.mutable_change()->mutable_set_cap()->set_name(name);
      request.mutable_change()->mutable_set_cap()->set_share(0.99);
      run_.Ask(request, [missing, name](Time, const wire::AdminResponse& response) {
        if (response.has_changed()) missing->insert(name);
      });
    } else if (fault == 4) {
      Cut([node = coordinators_[random.Next() % coordinators_.size()]](NodeId a, NodeId) {
        return a == node;
      });
    } else {
      disks.push_back(store().versions());
      store().Rewind(0);
      for (const SnapshotPtr& version : disks[random.Next() % disks.size()]) store().Restore(version);
      std::vector<NodeId> restarted = AllNodes();
      std::erase_if(restarted, [&](NodeId) { return fault == 5 && random.Uniform() < 0.3; });
      Restart(restarted);
    }
    RunFor(FromSeconds(3 * random.Uniform()));
  }
  Heal();
  RunFor(15s);
  std::vector<SnapshotPtr> copies = {store().newest()};
  for (const NodeId node : coordinators_) {
    if (StatusAt(node).store_awaits().find("the other history") != std::string::npos)
      copies.push_back(Node(node).snapshot());
  }
  for (const SnapshotPtr& copy : copies) {
    for (const auto& cap : copy->policy().power_caps()) missing->erase(cap.name());
  }
  EXPECT_THAT(*missing, testing::IsEmpty());
}

}  // namespace
}  // namespace tariff
