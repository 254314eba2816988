// A store that comes back empty or old, beside a running fleet.

#include "control/small_fleet.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/lineage.h"
#include "tariff/policy/succession.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {
namespace {

using testing::HasSubstr;

class LostStore : public SmallFleet {};

TEST_F(LostStore, IsNotRefilledByACoordinatorThatMissedAChange) {
  const NodeId lagging = coordinators_.back();
  Cut([&](NodeId a, NodeId) { return a == lagging; });
  RunFor(3s);
  const uint64_t cut = SetBudget(0.5);
  Cut([&](NodeId a, NodeId b) {
    return Is(a, Kind::kCoordinator) && a != lagging && (b == lagging || Is(b, Kind::kStore));
  });
  RunFor(100ms);
  store().Rewind(0);
  RunFor(20s);
  EXPECT_EQ(store().newest(), nullptr);
  EXPECT_THAT(FormatStatus(StatusAt(lagging)), HasSubstr("THE STORE HAS LOST VERSIONS"));
  Heal();
  RunFor(3s);
  ASSERT_NE(store().newest(), nullptr);
  EXPECT_EQ(store().newest()->policy().fleet_budget(), 0.5);
  EXPECT_GT(Number(store().newest()->version()), cut);
}

TEST_F(LostStore, IsRefilledByAMajorityWhileOneCoordinatorIsDead) {
  SetBudget(0.5);
  engine().Kill(coordinators_.front());
  store().Rewind(1);
  RunFor(4s);
  EXPECT_EQ(store().newest()->policy().fleet_budget(), 0.5);
  EXPECT_NE(SetBudget(0.6), 0);
}

// One coordinator is away while the store and the others return from an older disk. The store's memory goes
// back too, or they would wait for that one (old_folders_test.cc).
class ForkedStore : public SmallFleet {
 protected:
  uint64_t Change(double share) {
    wire::AdminRequest request;
    request.mutable_change()->set_id(++changes_);
    request.mutable_change()->set_unix_ms(static_cast<int64_t>(changes_));
    request.mutable_change()->mutable_budget()->set_share(share);
    return Ask(request).changed().version();
  }
  enum class Hosts { kRunOn, kRestart, kReboot };
  void Fork(int lost_changes, Hosts hosts = Hosts::kRunOn) {
    Change(0.9);
    const size_t old_disk = store().versions().size();
    for (int step = 1; step <= lost_changes; ++step) Change(step == lost_changes ? 0.8 : 0.9 - step * 0.001);
    RunFor(1s);
    engine().Pause(late_);
    lost_ = store().newest()->version();
    std::vector<NodeId> restarted(coordinators_.begin(), coordinators_.end() - 1);
    for (const Kind kind : {Kind::kMatcher, Kind::kGateway})
      std::ranges::copy(All(kind), back_inserter(restarted));
    for (const NodeId host : hosts != Hosts::kRunOn ? All(Kind::kHost) : std::vector<NodeId>()) {
      restarted.push_back(host);
      if (hosts == Hosts::kReboot) run_.fleet().ClearMemory(host);
    }
    for (const NodeId node : paused_) {
      std::erase(restarted, node);
      engine().Pause(node);
    }
    for (const NodeId node : restarted) engine().Kill(node);
    RewindFolders(restarted, old_disk);
    store().RewindWithMemory(old_disk);
    Restart(restarted);
    RunFor(2s);
  }
  double BudgetAfterItsReturn() {
    engine().Resume(late_);
    RunFor(6s);
    EXPECT_GT(store().newest()->version(), lost_);
    return store().newest()->policy().fleet_budget();
  }
  // The holder returns. Nothing is stored until an operator keeps that node's history.
  double BudgetAfterKeeping(NodeId holder) {
    engine().Resume(late_);
    RunFor(3s);
    const size_t stored = store().versions().size();
    RunFor(5s);
    EXPECT_EQ(store().versions().size(), stored);
    EXPECT_GT(Metric(Kind::kCoordinator, "tariff_store_behind"), 0);
    EXPECT_THAT(FormatStatus(StatusAt(coordinators_[0])),
                testing::AllOf(HasSubstr("tariff policy restore"),
                               HasSubstr("version " + std::to_string(Number(Held(late_)->version())))));
    const std::string history = HistoryName(TipOf(Held(holder)->state()));
    EXPECT_TRUE(
        RestoreCopy(Held(holder)->version(), static_cast<int64_t>(++changes_), history).has_changed());
    RunFor(3s);
    EXPECT_EQ(Metric(Kind::kCoordinator, "tariff_store_behind"), 0);
    EXPECT_EQ(BudgetAt(late_), BudgetAt(coordinators_[0]));
    return store().newest()->policy().fleet_budget();
  }
  double BudgetAfterKeepingTheStores() { return BudgetAfterKeeping(coordinators_[0]); }
  SnapshotPtr Held(NodeId node) { return dynamic_cast<const MeshRole&>(*run_.fleet().role(node)).snapshot(); }
  double BudgetAt(NodeId node) { return Held(node)->policy().fleet_budget(); }

  const NodeId late_ = coordinators_.back();
  // Routers that are away with it.
  std::vector<NodeId> paused_;
  Version lost_{};
  uint64_t changes_ = 100;
};

class ForkedStoreThatLost : public ForkedStore, public testing::WithParamInterface<int> {};

TEST_P(ForkedStoreThatLost, KeepsAChangeThatItHasAcknowledgedSince) {
  Fork(GetParam());
  const uint64_t cut = Change(0.3);
  ASSERT_GT(cut, 0);
  ASSERT_LT(store().newest()->version(), lost_);
  EXPECT_EQ(BudgetAfterKeepingTheStores(), 0.3);
  EXPECT_THAT(store().newest()->state().change().summary(), HasSubstr("are lost"));
}

TEST_P(ForkedStoreThatLost, TakesBackTheLostChangesIfTheOperatorKeepsThose) {
  Fork(GetParam());
  ASSERT_GT(Change(0.3), 0);
  EXPECT_EQ(BudgetAfterKeeping(late_), 0.8);
  for (const NodeId matcher : All(Kind::kMatcher)) EXPECT_EQ(BudgetAt(matcher), 0.8);
}

TEST_F(ForkedStore, TakesNoChangeAndGoesOnLeasingUntilTheOperatorHasChosen) {
  Fork(30, Hosts::kReboot);
  ASSERT_GT(Change(0.7), 0);
  engine().Resume(late_);
  RunFor(15s);
  const Version stored = store().newest()->version();
  wire::AdminRequest request;
  request.mutable_change()->mutable_budget()->set_share(0.6);
  run_.Ask(request, [](Time, const wire::AdminResponse&) {});
  RunFor(5s);
  EXPECT_EQ(store().newest()->version(), stored);
  EXPECT_NEAR(Metric(Kind::kHost, "tariff_host_allowance") / 6, 0.7, 0.01);
}

TEST_F(ForkedStore, HostsThatRememberTheLostChangesServeOnlyOnceTheOperatorHasChosen) {
  Fork(30, Hosts::kRestart);
  ASSERT_GT(Change(0.7), 0);
  RunFor(8s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
  EXPECT_EQ(BudgetAfterKeepingTheStores(), 0.7);
  RunFor(8s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
  EXPECT_GT(store().newest()->version(), lost_);
  EXPECT_NEAR(Metric(Kind::kHost, "tariff_host_allowance") / 6, 0.7, 0.01);
}

// The three that answer are a majority, but two of them had the cut and have forgotten it.
TEST_F(LostStore, IsNotRefilledOnTheWordOfCoordinatorsThatHaveRestarted) {
  const NodeId lagging = coordinators_[0];
  const std::set<NodeId> holders = {coordinators_[3], coordinators_[4]};
  Cut([&](NodeId a, NodeId) { return a == lagging; });
  RunFor(3s);
  ASSERT_NE(SetBudget(0.5), 0);
  RunFor(1s);
  for (const Kind kind : {Kind::kMatcher, Kind::kGateway}) {
    for (const NodeId router : All(kind)) engine().Kill(router);
  }
  store().Rewind(0);
  Restart({coordinators_[1], coordinators_[2]});
  Cut([&](NodeId a, NodeId) { return holders.contains(a); });
  RunFor(10s);
  EXPECT_EQ(store().newest(), nullptr);
  EXPECT_THAT(FormatStatus(StatusAt(lagging)), HasSubstr("tariff policy restore"));
  Heal();
  RunFor(4s);
  ASSERT_NE(store().newest(), nullptr);
  EXPECT_EQ(store().newest()->policy().fleet_budget(), 0.5);
}

TEST_F(LostStore, IsRestoredByOneCommandIfThoseWhoCouldVouchAreGoneForGood) {
  const Version cut{SetBudget(0.5)};
  for (const int index : {3, 4}) engine().Kill(coordinators_[index]);
  RewindFolders({coordinators_[1], coordinators_[2]}, 1);
  store().Rewind(0);
  Restart({coordinators_[1], coordinators_[2]});
  RunFor(5s);
  ASSERT_EQ(store().newest(), nullptr);
  ASSERT_TRUE(RestoreCopy(cut).has_changed());
  EXPECT_EQ(store().newest()->policy().fleet_budget(), 0.5);
  EXPECT_NE(SetBudget(0.6), 0);
}

TEST_P(ForkedStoreThatLost, IsRefilledIfItHasAcknowledgedNone) {
  Fork(GetParam());
  EXPECT_EQ(BudgetAfterItsReturn(), 0.8);
}

TEST_P(ForkedStoreThatLost, KeepsItsChangeInForceWhenARouterReturnsWithAHigherNumber) {
  paused_ = {All(Kind::kGateway).back()};
  Fork(GetParam());
  ASSERT_LT(Version{Change(0.3)}, lost_);
  RunFor(500ms);
  engine().Resume(paused_[0]);
  RunFor(3s);
  for (const NodeId matcher : All(Kind::kMatcher)) EXPECT_EQ(BudgetAt(matcher), 0.3);
  EXPECT_EQ(BudgetAfterKeepingTheStores(), 0.3);
  EXPECT_EQ(BudgetAt(paused_[0]), 0.3);
}

// The second is more than a version has receipts for.
INSTANTIATE_TEST_SUITE_P(, ForkedStoreThatLost, testing::Values(30, 80));

// Before the coordinator returns, the store has passed its number.
class OvertakingStore : public ForkedStore {
 protected:
  void CountPast() {
    wire::State plan = store().newest()->state();
    plan.set_version(Number(lost_) + 1);
    store().Restore(Snapshot::Make(plan).value());
    RunFor(3s);
  }
  void RestoreWhatItHas() {
    wire::State restored = RestoredState(store().newest()->state(), Version{uint64_t{1} << 50});
    EnterInHistory(restored, "store", "restored");
    restored.mutable_change()->set_unix_ms(1);
    store().Restore(Snapshot::Make(restored).value());
    RunFor(3s);
  }
  void CutTheHolderFromIt() {
    Cut([&](NodeId a, NodeId b) { return a == late_ && Is(b, Kind::kStore); });
  }
  void EmptyIt() {
    store().Rewind(0);
    RunFor(5s);
    ASSERT_THAT(Summary(), HasSubstr("refilled"));
  }
  std::string Summary() { return store().newest()->state().change().summary(); }
  void ExpectAllInStep() {
    const Version change{Change(0.7)};
    RunFor(3s);
    for (const NodeId node : coordinators_) {
      EXPECT_EQ(DescribeLacking(StatusAt(node), change), "");
      EXPECT_EQ(StatusAt(node).laggard_count(), 0);
    }
  }
};

TEST_F(OvertakingStore, IsRefilledIfItHasMadeOnlyPlans) {
  Fork(30);
  CountPast();
  EXPECT_EQ(BudgetAfterItsReturn(), 0.8);
  EXPECT_THAT(Summary(), HasSubstr("refilled"));
  ExpectAllInStep();
}

TEST_F(OvertakingStore, KeepsItsOwnChangeAndTellsOfTheLoss) {
  Fork(30);
  CountPast();
  Change(0.3);
  EXPECT_EQ(BudgetAfterKeepingTheStores(), 0.3);
  EXPECT_THAT(Summary(), HasSubstr("are lost"));
  ExpectAllInStep();
}

TEST_F(OvertakingStore, IsRefilledThoughTheHolderCannotReachIt) {
  Fork(30);
  CountPast();
  CutTheHolderFromIt();
  EXPECT_EQ(BudgetAfterItsReturn(), 0.8);
  ExpectAllInStep();
}

TEST_F(OvertakingStore, TakesALostChangeFromNoRouterUntilARestoreTellsOfTheLoss) {
  paused_ = {All(Kind::kGateway).back()};
  Fork(30);
  CountPast();
  Cut([&](NodeId a, NodeId b) { return a == paused_[0] && Is(b, Kind::kCoordinator); });
  engine().Resume(paused_[0]);
  RunFor(3s);
  EXPECT_EQ(BudgetAt(paused_[0]), 0.8);
  Change(0.3);
  RunFor(1s);
  EXPECT_EQ(BudgetAt(paused_[0]), 0.8);
  EXPECT_EQ(BudgetAfterKeepingTheStores(), 0.3);
  EXPECT_THAT(Summary(), HasSubstr("are lost"));
  EXPECT_EQ(BudgetAt(paused_[0]), 0.3);
}

TEST_F(OvertakingStore, IsRefilledAgainIfTheOthersRefilledItWithoutTheChange) {
  Fork(30);
  store().Rewind(0);
  RunFor(5s);
  ASSERT_THAT(Summary(), HasSubstr("refilled"));
  EXPECT_EQ(BudgetAfterItsReturn(), 0.8);
  ExpectAllInStep();
}

TEST_F(OvertakingStore, TellsOfTheLossIfItWasChangedAfterSuchARefill) {
  Fork(30);
  store().Rewind(0);
  RunFor(5s);
  Change(0.3);
  EXPECT_EQ(BudgetAfterKeepingTheStores(), 0.3);
  EXPECT_THAT(Summary(), HasSubstr("are lost"));
}

TEST_F(OvertakingStore, IsRefilledWithTheChangeIfItIsLostAgain) {
  Fork(30);
  CountPast();
  engine().Resume(late_);
  store().Rewind(0);
  EXPECT_EQ(BudgetAfterItsReturn(), 0.8);
}

TEST_F(OvertakingStore, OutranksTheHolderAfterAnOperatorsRestore) {
  Fork(30);
  RestoreWhatItHas();
  EXPECT_EQ(BudgetAfterItsReturn(), 0.9);
  EXPECT_EQ(Summary(), "restored");
}

TEST_F(OvertakingStore, OutranksTheHolderAfterARestoreAndARefill) {
  Fork(30);
  RestoreWhatItHas();
  store().Rewind(0);
  RunFor(5s);
  EXPECT_EQ(BudgetAfterItsReturn(), 0.9);
}

TEST_F(OvertakingStore, KeepsItsOwnEarlierChangeThoughTheHolderCannotReachIt) {
  Fork(30);
  Change(0.3);
  CutTheHolderFromIt();
  EXPECT_EQ(BudgetAfterKeepingTheStores(), 0.3);
  EXPECT_THAT(Summary(), HasSubstr("are lost"));
}

TEST_F(OvertakingStore, IsFollowedByACoordinatorThatOnlyMissedChanges) {
  Change(0.9);
  for (const int missed : {3, 80}) {
    engine().Pause(late_);
    for (int step = 1; step <= missed; ++step) Change(0.8 - step * 0.001);
    BudgetAfterItsReturn();
    EXPECT_EQ(store().newest()->plan().restored_version(), 0);
    ExpectAllInStep();
  }
}

TEST_F(OvertakingStore, TellsOfTheLossAfterMoreChangesThanItHasReceiptsFor) {
  Fork(30);
  CountPast();
  for (int step = 1; step <= 70; ++step) Change(0.37 - step * 0.001);
  EXPECT_DOUBLE_EQ(BudgetAfterKeepingTheStores(), 0.3);
  EXPECT_THAT(Summary(), HasSubstr("are lost"));
}

TEST_F(OvertakingStore, IsRefilledWithTheChangeAfterAnyNumberOfRefillsWithoutIt) {
  Fork(30);
  for (int refills = 0; refills < 3; ++refills) EmptyIt();
  EXPECT_EQ(BudgetAfterItsReturn(), 0.8);
  ExpectAllInStep();
}

TEST_F(OvertakingStore, TellsOfTheLossIfItWasChangedAndThenRefilled) {
  Fork(30);
  Change(0.3);
  EmptyIt();
  EXPECT_EQ(BudgetAfterKeepingTheStores(), 0.3);
  EXPECT_THAT(Summary(), HasSubstr("are lost"));
}

TEST_F(OvertakingStore, KeepsItsLaterChangeIfItIsEmptiedAsTheHolderOfAHigherNumberReturns) {
  Fork(80);
  ASSERT_LT(Version{Change(0.3)}, lost_);
  Cut([&](NodeId a, NodeId) { return Is(a, Kind::kStore); });
  engine().Resume(late_);
  RunFor(4s);
  store().Rewind(0);
  Heal();
  EXPECT_EQ(BudgetAfterKeepingTheStores(), 0.3);
  EXPECT_THAT(Summary(), HasSubstr("are lost"));
}

TEST_F(OvertakingStore, TakesChangesOnTheWordOfAHolderThatCannotReachIt) {
  Fork(30);
  CountPast();
  Change(0.3);
  CutTheHolderFromIt();
  for (const int index : {1, 2}) engine().Kill(coordinators_[index]);
  EXPECT_EQ(BudgetAfterKeepingTheStores(), 0.3);
  EXPECT_THAT(Summary(), HasSubstr("are lost"));
  EXPECT_NE(Change(0.2), 0);
}

// Coordinators pause, restart and lose the store, which goes back to any of its former disks.
class StoreInTurmoil : public OvertakingStore, public testing::WithParamInterface<int> {
 protected:
  void Disturb() {
    const NodeId node = coordinators_[random_.Next() % coordinators_.size()];
    const uint64_t fault = random_.Next() % 10;
    if (fault < 3) {
      wire::AdminRequest request;
      request.mutable_change()->set_id(++changes_);
      request.mutable_change()->set_unix_ms(static_cast<int64_t>(changes_));
      request.mutable_change()->mutable_budget()->set_share(0.5 + 0.4 * random_.Uniform());
      run_.Ask(request, [](Time, const wire::AdminResponse&) {});
    } else if (fault < 5) {
      away_.erase(node) > 0 ? engine().Resume(node) : (away_.insert(node), engine().Pause(node));
    } else if (fault < 7) {
      Cut([this, node, whole = fault == 5](NodeId a, NodeId b) {
        return a == node && (whole || Is(b, Kind::kStore));
      });
    } else if (fault == 7) {
      disks_.push_back(store().versions());
    } else {
      std::vector<NodeId> restarted;
      for (const NodeId other : coordinators_) {
        if (other != late_ && !away_.contains(other) && random_.Uniform() < 0.8) restarted.push_back(other);
      }
      store().Rewind(0);
      for (const SnapshotPtr& version : disks_[random_.Next() % disks_.size()]) store().Restore(version);
      Restart(restarted);
    }
    RunFor(FromSeconds(3 * random_.Uniform()));
  }

  Random random_{static_cast<uint64_t>(GetParam())};
  std::set<NodeId> away_;
  std::vector<std::vector<SnapshotPtr>> disks_ = {{}, store().versions()};
};
INSTANTIATE_TEST_SUITE_P(, StoreInTurmoil, testing::Values(1, 2, 3, 42, 79, 120, 183, 725));

TEST_P(StoreInTurmoil, SettlesOnAVersionThatAccountsForAllThatCoordinatorsHold) {
  for (int step = 0; step < 30; ++step) Disturb();
  std::vector<SnapshotPtr> held;
  for (const NodeId node : coordinators_) {
    if (const SnapshotPtr own = Held(node)) held.push_back(own);
  }
  for (const NodeId node : away_) engine().Resume(node);
  Heal();
  RunFor(15s);
  if (StatusAt(coordinators_[0]).store_behind()) {
    EXPECT_THAT(StatusAt(coordinators_[0]).store_awaits(), HasSubstr("the other history"));
    ASSERT_TRUE(RestoreCopy(Held(coordinators_[0])->version(), static_cast<int64_t>(changes_ += 1'000'000))
                    .has_changed());
    RunFor(5s);
  }
  ASSERT_NE(store().newest(), nullptr);
  const uint64_t last_break = store().newest()->plan().restored_version();
  for (const SnapshotPtr& version : held) EXPECT_TRUE(AccountsFor(*store().newest(), *version));
  const Version change{Change(0.4)};
  ASSERT_NE(change, Version{});
  RunFor(5s);
  for (const NodeId node : coordinators_) EXPECT_EQ(BudgetAt(node), 0.4);
  EXPECT_EQ(store().newest()->plan().restored_version(), last_break);
  // Routers whose version every coordinator has lost are only named.
  const bool named = !DescribeLacking(StatusAt(coordinators_[0]), change).empty();
  for (const NodeId node : All(Kind::kMatcher)) EXPECT_TRUE(named || BudgetAt(node) == 0.4);
}

// The store counts up to the very number that these nodes hold, before anyone hears them.
class TwinVersion : public ForkedStore {
 protected:
  void CountUpWithout(const std::vector<NodeId>& away) {
    Change(0.9);
    const size_t old_disk = store().versions().size();
    for (int step = 1; step <= 30; ++step) Change(0.9 - step * 0.001);
    RunFor(1s);
    std::vector<NodeId> others;
    for (const Kind kind : {Kind::kCoordinator, Kind::kMatcher, Kind::kGateway, Kind::kHost}) {
      for (const NodeId node : All(kind)) {
        const bool stays = std::ranges::count(away, node) > 0;
        stays ? engine().Pause(node) : engine().Kill(node);
        if (!stays && kind == Kind::kCoordinator) others.push_back(node);
      }
    }
    RunFor(200ms);
    lost_ = dynamic_cast<const MeshRole&>(*run_.fleet().role(away[0])).version();
    RewindFolders(others, old_disk);
    store().RewindWithMemory(old_disk);
    Restart(others);
    RunFor(6s);
    const auto count_to = [&](uint64_t number) {
      while (Number(store().newest()->version()) < number)
        Change(0.3 + 0.001 * static_cast<double>(changes_ % 2));
    };
    // A plan that has waited behind these changes must not slip in beside the last, and pass the number.
    count_to(Number(lost_) - 5);
    RunFor(3s);
    count_to(Number(lost_));
    ASSERT_EQ(store().newest()->version(), lost_);
    for (const NodeId node : away) engine().Resume(node);
    RunFor(4s);
  }
};

TEST_F(TwinVersion, OfARouterIsNamed) {
  const NodeId gateway = All(Kind::kGateway).front();
  CountUpWithout({gateway});
  EXPECT_GT(BudgetAt(gateway), 0.8);
  EXPECT_THAT(DescribeLacking(StatusAt(coordinators_[0]), lost_),
              testing::ContainsRegex("gateway/0 is at version [0-9]+ that the store has lost"));
}

TEST_F(TwinVersion, OfACoordinatorWaitsForTheOperatorAndNothingIsBuiltOnIt) {
  CountUpWithout({late_});
  EXPECT_LT(BudgetAfterKeepingTheStores(), 0.4);
  for (const NodeId node : coordinators_) EXPECT_LT(BudgetAt(node), 0.4);
  EXPECT_LT(store().newest()->policy().fleet_budget(), 0.4);
}

TEST_F(TwinVersion, IsRestoredOnlyByTheNameOfItsHistory) {
  CountUpWithout({late_});
  EXPECT_THAT(RestoreCopy(lost_).error(), HasSubstr("--history " + HistoryName(TipOf(Held(late_)->state()))));
  EXPECT_DOUBLE_EQ(BudgetAfterKeeping(late_), 0.87);
}

TEST_F(LostStore, NamesAndKeepsRefusingRoutersWhoseVersionsNumberIsUsedAgain) {
  const size_t old_disk = store().versions().size();
  for (int step = 0; step < 12; ++step) SetBudget(0.99 - step * 0.001);
  for (const NodeId node : coordinators_) engine().Kill(node);
  RunFor(1s);
  const double held = Metric(Kind::kMatcher, "tariff_version") / 4;
  store().Rewind(old_disk);
  CutRoutersFromCoordinators();
  Restart(coordinators_);
  RunFor(4s);
  ASSERT_NE(SetBudget(0.94), 0);
  Heal();
  RunFor(2s);
  for (uint64_t version = 0; static_cast<double>(version) < held + 2;) {
    version = SetBudget(0.95);
    ASSERT_NE(version, 0);
    RunFor(1500ms);
    ASSERT_THAT(DescribeLacking(StatusAt(coordinators_[0]), Version{version}),
                testing::ContainsRegex("matcher-0 is at version [0-9]+ that the store has lost"));
  }
  EXPECT_EQ(Metric(Kind::kMatcher, "tariff_version") / 4, held);

  ASSERT_TRUE(RestoreCopy(Version{static_cast<uint64_t>(held)}).has_changed());
  EXPECT_DOUBLE_EQ(store().newest()->policy().fleet_budget(), 0.979) << "the routers' copy";
  const uint64_t version = SetBudget(0.96);
  RunFor(3s);
  EXPECT_EQ(DescribeLacking(StatusAt(coordinators_[0]), Version{version}), "");
  EXPECT_EQ(StatusAt(coordinators_[0]).laggard_count(), 0);
}

class LostModels : public SmallFleet {
 protected:
  LostModels() : SmallFleet("value_model = 'none'\noutcomes = { share = 1, delay_s = 1, noise = 0.2 }") {
    RunFor(15s);
    model_ = InForce();
    EXPECT_GT(model_, 0);
    EXPECT_TRUE(Freeze(model_).has_changed());
    RunFor(3s);
  }

  uint64_t InForce() {
    return static_cast<uint64_t>(Metric(Kind::kGateway, "tariff_gateway_model")) / All(Kind::kGateway).size();
  }
  wire::AdminResponse Freeze(uint64_t model) {
    wire::AdminRequest request;
    request.mutable_change()->mutable_freeze()->set_model(model);
    return Ask(request);
  }
  std::vector<wire::Model> Stored() {
    wire::AdminRequest request;
    request.mutable_models();
    const wire::StoredModels stored = Ask(request).models();
    std::vector<wire::Model> models;
    for (const std::string& bytes : stored.models()) models.emplace_back().ParseFromString(bytes);
    return models;
  }
  uint64_t NewestStored() {
    const std::vector<wire::Model> stored = Stored();
    return stored.empty() ? 0 : stored[0].origin();
  }

  uint64_t model_ = 0;
};

TEST_F(LostModels, TheModelInForceIsStoredAgain) {
  for (int round = 0; round < 4; ++round) {
    store().Rewind(0);
    EXPECT_EQ(NewestStored(), model_);
    RunFor(1s + round * 130ms);
  }
}

TEST_F(LostModels, ARestartedPlannerGetsTheModelFromAColleague) {
  wire::State backup = store().newest()->state();
  backup.set_version(uint64_t{1} << 50);
  const NodeId planner =
      *std::ranges::find_if(coordinators_, [&](NodeId it) { return run_.fleet().Leads(it); });
  store().Rewind(0);
  store().Restore(Snapshot::Make(backup).value());
  Restart({planner});
  RunFor(8s);
  EXPECT_EQ(InForce(), model_);
  EXPECT_EQ(NewestStored(), model_);
}

TEST_F(LostModels, ARestoredFreezeMeansTheBackupsModelOfThatNumber) {
  wire::Model other;
  other.set_number(model_);
  other.set_origin(model_);
  other.add_depths("of the backup");
  store().RestoreModels(kDefaultProduct, {{model_, other.SerializeAsString()}});
  store().Restore(
      Snapshot::Make(RestoredState(store().newest()->state(), Version{uint64_t{1} << 50})).value());
  RunFor(6s);
  const std::vector<wire::Model> stored = Stored();
  ASSERT_EQ(stored.size(), 2) << "gateways take it only under a higher number";
  EXPECT_THAT(stored[0].depths(), testing::ElementsAre("of the backup"));
}

TEST_F(LostModels, ThoseOfABackupOutlastTheLeapInNumbers) {
  const wire::Model first = Stored().back();
  for (uint64_t step = 0; step <= KeptModels(kDefaultProduct); ++step) {
    Freeze(step % 2 == 0 ? 0 : model_);
    RunFor(400ms);
  }
  ASSERT_EQ(Stored().size(), KeptModels(kDefaultProduct));
  store().RestoreModels(kDefaultProduct, {{first.number(), first.SerializeAsString()}});
  store().Restore(
      Snapshot::Make(RestoredState(store().newest()->state(), Version{uint64_t{1} << 50})).value());
  RunFor(6s);
  EXPECT_TRUE(Freeze(first.origin()).has_changed());
}

TEST_F(LostModels, AFreezeAtAModelThatTheStoreLacksIsRejected) {
  EXPECT_THAT(Freeze(model_ + 50).error(), HasSubstr("the store holds no model"));
  EXPECT_EQ(store().newest()->policy().learning().frozen_model(), model_);
}

TEST_F(LostModels, StatusSaysThatTheFrozenModelIsGone) {
  wire::State backup = store().newest()->state();
  backup.set_version(uint64_t{1} << 50);
  backup.mutable_policy()->mutable_learning()->set_frozen_model(77);
  store().Restore(Snapshot::Make(backup).value());
  RunFor(4s);
  for (const NodeId node : coordinators_)
    EXPECT_THAT(FormatStatus(StatusAt(node)), HasSubstr("model 77, which"));
}

}  // namespace
}  // namespace tariff
