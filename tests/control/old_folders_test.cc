// The store and a coordinator's folder go back together, while the others that saved a change are away.
#include <algorithm>
#include <deque>
#include <iterator>
#include <memory>
#include <set>
#include <vector>

#include "control/small_fleet.h"
#include "failures/known.h"
#include "failures/liar.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/lineage.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

using testing::HasSubstr;

// Coordinators that start are told of the `revoked_`. Those in `mute_` send their beats, and no version.
struct Tampering {
  struct Link final : lab::Liar {
    Link(Network& network, std::function<bool()> is_mute)
        : Liar(network, [](wire::Message&) {}), mute(std::move(is_mute)) {}
    void SendState(LinkId link, const SnapshotPtr& snapshot) override {
      if (!mute()) Liar::SendState(link, snapshot);
    }
    std::function<bool()> mute;
  };

  lab::sim::Options With(lab::sim::Options options) {
    options.parts.coordinator = [this](CoordinatorConfig config, Network& network, Store& store) {
      config.revoked = revoked_;
      config.accepts_loss = accepts_loss_;
      // As a server does, it dials no revoked one.
      config.peers.resize(config.peers.size() - revoked_.size());
      const auto is_mute = [this, name = config.name] { return mute_.contains(name); };
      Network& used = is_mute() ? links_.emplace_back(network, is_mute) : network;
      return MakeCoordinator(std::move(config), used, store);
    };
    return options;
  }

  std::vector<std::string> revoked_;
  bool accepts_loss_ = false;
  std::set<std::string> mute_;
  std::deque<Link> links_;
};

// Of the five coordinators, two miss a cut, two save it and go away, and one saves it and forgets it.
class OldFolders : protected Tampering, public SmallFleet {
 protected:
  OldFolders() : SmallFleet("", With(Options())) {
    for (const NodeId node : coordinators_) run_.fleet().folder(node).lasts = true;
    SetBudget(0.9);
    RunFor(5s);
  }
  void CutWithoutTheLaggards() {
    old_disk_ = store().versions().size();
    Cut([this](NodeId a, NodeId) { return std::ranges::count(laggards_, a) > 0; });
    RunFor(3s);
    cut_ = Version{SetBudget(0.5)};
    ASSERT_NE(cut_, Version{});
    RunFor(1s);
  }
  // No router or host is left that remembers the cut.
  void GoBack(std::vector<NodeId> restarted) {
    for (const NodeId node : holders_) engine().Kill(node);
    for (const Kind kind : {Kind::kGateway, Kind::kMatcher, Kind::kHost})
      std::ranges::copy(All(kind), std::back_inserter(restarted));
    for (const NodeId node : restarted) engine().Kill(node);
    for (const NodeId host : All(Kind::kHost)) run_.fleet().ClearMemory(host);
    RewindFolders({forgetful_}, old_disk_);
    store().Rewind(old_disk_);
    Heal();
    Restart(restarted);
    RunFor(10s);
  }
  void RestartTheStore() {
    for (const NodeId member : All(Kind::kStore)) engine().Kill(member);
    RunFor(1s);
    Restart(All(Kind::kStore));
    RunFor(5s);
  }
  void RebootHosts() {
    for (const NodeId host : All(Kind::kHost)) {
      engine().Kill(host);
      run_.fleet().ClearMemory(host);
    }
    Restart(All(Kind::kHost));
    RunFor(10s);
  }
  void ExpectAllWait() {
    EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 0);
    const auto answered = std::make_shared<bool>();
    std::vector<wire::AdminRequest> requests(3);
    requests[0].mutable_change()->mutable_floor()->set_price(0.001);
    requests[1].mutable_read();
    requests[2].mutable_history();
    for (const wire::AdminRequest& request : requests) {
      run_.Ask(request, [=](Time, const wire::AdminResponse& response) {
        *answered = *answered || response.has_changed() || response.has_state() || response.has_history();
      });
    }
    RunFor(15s);
    EXPECT_FALSE(*answered);
    EXPECT_EQ(store().versions().size(), old_disk_);
  }
  void ExpectAllServe(double budget) {
    EXPECT_EQ(store().newest()->policy().fleet_budget(), budget);
    EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
    EXPECT_NEAR(Metric(Kind::kHost, "tariff_host_allowance") / 6, budget, 0.01);
  }
  std::string NameOf(NodeId node) { return run_.fleet().layout().nodes[node].name; }

  const std::vector<NodeId> laggards_ = {coordinators_[0], coordinators_[2]};
  const NodeId forgetful_ = coordinators_[1];
  const std::vector<NodeId> holders_ = {coordinators_[3], coordinators_[4]};
  size_t old_disk_ = 0;
  Version cut_{};
};

// The parameter says whether the laggards restart too.
class OldFolderAndOldStore : public OldFolders, public testing::WithParamInterface<bool> {
 protected:
  OldFolderAndOldStore() {
    CutWithoutTheLaggards();
    GoBack(GetParam() ? std::vector{forgetful_, laggards_[0], laggards_[1]} : std::vector{forgetful_});
  }
};
INSTANTIATE_TEST_SUITE_P(, OldFolderAndOldStore, testing::Bool());

TEST_P(OldFolderAndOldStore, WaitForTheHoldersAndLoseNothing) {
  ExpectAllWait();
  EXPECT_THAT(FormatStatus(StatusAt(laggards_[0])),
              testing::AllOf(HasSubstr("does not hear " + NameOf(holders_[1]) + ", " + NameOf(holders_[0])),
                             HasSubstr("the store may have gone back")));
  Restart(holders_);
  RunFor(15s);
  EXPECT_GT(store().newest()->version(), cut_);
  ExpectAllServe(0.5);
}

TEST_P(OldFolderAndOldStore, StillWaitAfterAnotherRestart) {
  Restart({forgetful_});
  RestartTheStore();
  Restart(laggards_);
  RunFor(10s);
  ExpectAllWait();
}

TEST_P(OldFolderAndOldStore, WaitBesideEmptyFoldersUntilTheOperatorGivesThemUp) {
  for (const NodeId node : holders_) run_.fleet().folder(node).saved = nullptr;
  Restart(holders_);
  RunFor(5s);
  ExpectAllWait();
  const Version stored = store().newest()->version();
  EXPECT_THAT(FormatStatus(StatusAt(laggards_[0])),
              testing::AllOf(HasSubstr(NameOf(holders_[0]) + " was empty"),
                             HasSubstr("run `tariff policy restore " + std::to_string(Number(stored)))));
  ASSERT_TRUE(RestoreCopy(stored).has_changed());
  EXPECT_NE(SetBudget(0.6), 0);
  RunFor(8s);
  ExpectAllServe(0.6);
}

TEST_P(OldFolderAndOldStore, GoOnOnceTheLostNamesStartWithEmptyFoldersAndAcceptTheLoss) {
  for (const NodeId node : holders_) run_.fleet().folder(node).saved = nullptr;
  accepts_loss_ = true;
  Restart(holders_);
  RunFor(5s);
  EXPECT_NE(SetBudget(0.6), 0);
  RunFor(8s);
  ExpectAllServe(0.6);
}

TEST_P(OldFolderAndOldStore, WaitBesideDamagedFoldersUntilOneCanBeRead) {
  for (const NodeId node : holders_) run_.fleet().folder(node).damaged = true;
  Restart(holders_);
  RunFor(5s);
  ExpectAllWait();
  EXPECT_THAT(FormatStatus(StatusAt(laggards_[0])), HasSubstr(NameOf(holders_[0]) + " is damaged"));
  for (const NodeId node : holders_) run_.fleet().folder(node).damaged = false;
  RunFor(15s);
  EXPECT_GT(store().newest()->version(), cut_);
  ExpectAllServe(0.5);
}

// As on a link that carries beats, and stalls at anything larger.
TEST_P(OldFolderAndOldStore, WaitForHoldersWhoseVersionsDoNotArrive) {
  Cut([this](NodeId a, NodeId b) {
    return std::ranges::count(holders_, a) > 0 && !Is(b, Kind::kCoordinator);
  });
  for (const NodeId node : holders_) mute_.insert(NameOf(node));
  Restart(holders_);
  RunFor(5s);
  ExpectAllWait();
  mute_.clear();
  Heal();
  Restart(holders_);
  RunFor(15s);
  ExpectAllServe(0.5);
}

TEST_P(OldFolderAndOldStore, GoOnAfterTheOperatorsRestore) {
  ASSERT_TRUE(RestoreCopy(store().newest()->version()).has_changed());
  EXPECT_NE(SetBudget(0.6), 0);
  RunFor(8s);
  EXPECT_GT(store().newest()->version(), cut_);
  ExpectAllServe(0.6);
}

// The laggards have long released what the store has again, so no vote is needed to answer with it.
TEST_F(OldFolders, AMinorityAnswersNoReadFromAStoreThatHasRestarted) {
  CutWithoutTheLaggards();
  engine().Kill(forgetful_);
  GoBack({});
  ExpectAllWait();
}

TEST_F(OldFolders, AStoreThatHasRunAllAlongVouchesForThem) {
  CutWithoutTheLaggards();
  for (const NodeId node : holders_) engine().Kill(node);
  for (const NodeId member : All(Kind::kStore)) {
    Restart({member});
    RunFor(3s);
  }
  RewindFolders({forgetful_}, old_disk_);
  Restart({forgetful_, laggards_[0], laggards_[1]});
  Heal();
  RebootHosts();
  ExpectAllServe(0.5);
  EXPECT_NE(SetBudget(0.6), 0);
}

TEST_F(OldFolders, SoDoesOneThatHasRestartedWhileAllMembersRan) {
  RestartTheStore();
  for (const NodeId node : holders_) engine().Kill(node);
  Restart({forgetful_, laggards_[0], laggards_[1]});
  RunFor(5s);
  EXPECT_NE(SetBudget(0.6), 0);
  RebootHosts();
  ExpectAllServe(0.6);
}

TEST_F(OldFolders, AMajorityThatHasRunAllAlongNeedsNoWordOfTheStore) {
  engine().Kill(holders_[1]);
  RestartTheStore();
  Restart({forgetful_});
  RunFor(3s);
  engine().Kill(holders_[0]);
  RunFor(3s);
  EXPECT_NE(SetBudget(0.6), 0);
  RebootHosts();
  ExpectAllServe(0.6);
}

TEST_F(OldFolders, RunningHostsServeOnWhileCoordinatorsWait) {
  ASSERT_NE(SetBudget(0.5), 0);
  RunFor(3s);
  for (const NodeId node : holders_) engine().Kill(node);
  RestartTheStore();
  Restart({forgetful_});
  RunFor(30s);
  EXPECT_TRUE(StatusAt(forgetful_).hears_too_few());
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
  EXPECT_GT(Metric(Kind::kHost, "tariff_host_allowance"), 0);
}

TEST_F(OldFolders, AnEmptyOneBesideAStoreThatHasRunAllAlongNeedsNoOperator) {
  for (const NodeId node : coordinators_) run_.fleet().folder(node).saved = nullptr;
  Restart(coordinators_);
  RunFor(3s);
  EXPECT_NE(SetBudget(0.6), 0);
}

TEST_F(OldFolders, EmptyOnesDoNotLetAMinorityRefillTheStore) {
  CutWithoutTheLaggards();
  const std::vector<NodeId> emptied = {forgetful_, holders_[0], holders_[1]};
  for (const Kind kind : {Kind::kGateway, Kind::kMatcher}) {
    for (const NodeId node : All(kind)) engine().Kill(node);
  }
  for (const NodeId node : emptied) {
    engine().Kill(node);
    run_.fleet().folder(node).saved = nullptr;
  }
  store().Rewind(0);
  Heal();
  Restart(emptied);
  RunFor(10s);
  EXPECT_EQ(store().newest(), nullptr);
  EXPECT_THAT(StatusAt(laggards_[0]).store_awaits(), HasSubstr("run `tariff policy restore"));
}

// All coordinators are down, and `tariff store recover` has just run.
class Recovery : public OldFolders {
 protected:
  Recovery() {
    for (const NodeId node : coordinators_) engine().Kill(node);
    const wire::State& last = store().newest()->state();
    wire::State state = RestoredState(last, recovered_);
    EnterInHistory(state, "store", "recovered");
    CarryLineage(last, state);
    state.mutable_lineage()->set_recovery(true);
    store().Restore(Snapshot::Make(state).value());
  }
  // Its new generation shows no sign of the operator's order.
  void RestartTheStoreAgain() { store().Rewind(store().versions().size()); }
  void ExpectItGoesOn() {
    RunFor(5s);
    EXPECT_GT(SetBudget(0.6), Number(recovered_));
    RebootHosts();
    ExpectAllServe(0.6);
  }

  const Version recovered_{uint64_t{1} << 40};
  const std::vector<NodeId> left_ = {laggards_[0], laggards_[1], forgetful_};
};

TEST_F(Recovery, IsTakenUpBesideEmptyFoldersThoughOthersAreGone) {
  for (const NodeId node : laggards_) run_.fleet().folder(node).saved = nullptr;
  Restart(left_);
  ExpectItGoesOn();
}

TEST_F(Recovery, IsTakenUpAfterARestartOfEverything) {
  RestartTheStoreAgain();
  Restart(coordinators_);
  ExpectItGoesOn();
}

TEST_F(Recovery, WaitsAfterARestartForOneThatIsGoneAndNamesTheCommand) {
  RestartTheStoreAgain();
  Restart(left_);
  RunFor(5s);
  EXPECT_EQ(store().newest()->version(), recovered_);
  EXPECT_THAT(StatusAt(forgetful_).store_awaits(),
              HasSubstr("run `tariff policy restore " + std::to_string(Number(recovered_))));
  ASSERT_TRUE(RestoreCopy(recovered_).has_changed());
  ExpectItGoesOn();
}

TEST_F(Recovery, WaitsForNoMemberThatIsRevoked) {
  RestartTheStoreAgain();
  for (const NodeId node : holders_) revoked_.push_back(NameOf(node));
  Restart(left_);
  ExpectItGoesOn();
}

// In both, all that runs is just as it was at an earlier time, at which the fleet had to go on.
using KnownBugOfSnapshots = OldFolders;

TEST_F(KnownBugOfSnapshots, AStoreThatGoesBackWithItsMemoryVouchesForAnOldFolder) {
  CutWithoutTheLaggards();
  for (const NodeId node : holders_) engine().Kill(node);
  std::vector<NodeId> restarted = {forgetful_};
  for (const Kind kind : {Kind::kGateway, Kind::kMatcher, Kind::kHost})
    std::ranges::copy(All(kind), std::back_inserter(restarted));
  for (const NodeId node : restarted) engine().Kill(node);
  RewindFolders({forgetful_}, old_disk_);
  store().RewindWithMemory(old_disk_);
  Heal();
  Restart(restarted);
  RunFor(5s);
  KNOWN_TO_FAIL(EXPECT_EQ(SetBudget(0.7), 0));
}

TEST_F(KnownBugOfSnapshots, AChangeThatNoDiskOrMemoryHasIsGoneUnnoticed) {
  CutWithoutTheLaggards();
  RewindFolders(holders_, old_disk_);
  GoBack(coordinators_);
  KNOWN_TO_FAIL(
      EXPECT_TRUE(StatusAt(forgetful_).store_behind() || Metric(Kind::kHost, "tariff_serving") == 0));
}

// Any coordinator pauses, is cut off, or restarts with any folder that it has had, and the store goes back to
// any of its disks. Only the last folder that has the newest acknowledged change is spared.
class FoldersInTurmoil : public OldFolders, public testing::WithParamInterface<int> {
 protected:
  SnapshotPtr& FolderOf(NodeId node) { return run_.fleet().folder(node).saved; }

  void Change() {
    wire::AdminRequest request;
    request.mutable_change()->set_id(++changes_);
    request.mutable_change()->mutable_budget()->set_share(0.9 - 0.001 * static_cast<double>(changes_));
    run_.Ask(request, [this, before = newest_](Time, const wire::AdminResponse& response) {
      if (!response.has_changed()) return;
      EXPECT_GT(response.changed().version(), before);
      newest_ = std::max(newest_, response.changed().version());
    });
  }
  void Disturb() {
    const NodeId node = coordinators_[random_.Next() % coordinators_.size()];
    const uint64_t fault = random_.Next() % 10;
    if (fault < 3) {
      Change();
    } else if (fault < 5) {
      engine().machine(node).alive() ? engine().Kill(node) : engine().Start(node);
    } else if (fault == 5) {
      const NodeId other = coordinators_[random_.Next() % coordinators_.size()];
      Cut([=](NodeId a, NodeId) { return a == node || a == other; });
    } else if (fault == 6) {
      Heal();
    } else {
      GoBackAtRandom(node);
    }
    RunFor(FromSeconds(4 * random_.Uniform()));
  }
  void GoBackAtRandom(NodeId first) {
    const auto by_version = [&](NodeId node) { return FolderOf(node)->version(); };
    const NodeId spared = *std::ranges::max_element(coordinators_, {}, by_version);
    std::vector<NodeId> restarted = All(Kind::kMatcher);
    std::ranges::copy(All(Kind::kGateway), std::back_inserter(restarted));
    const size_t kept = 1 + random_.Next() % store().versions().size();
    for (const NodeId node : coordinators_) {
      if (node == spared || (node != first && random_.Uniform() < 0.3)) continue;
      engine().Kill(node);
      if (store().versions()[kept - 1]->version() < by_version(node)) RewindFolders({node}, kept);
      restarted.push_back(node);
    }
    if (random_.Uniform() < 0.5) engine().Kill(spared);
    store().Rewind(kept);
    Restart(restarted);
  }

  Random random_{static_cast<uint64_t>(GetParam())};
  uint64_t changes_ = 0;
  uint64_t newest_ = 0;
};
INSTANTIATE_TEST_SUITE_P(, FoldersInTurmoil, testing::Range(1, 7));

TEST_P(FoldersInTurmoil, NoNumberIsAcknowledgedTwice) {
  for (int step = 0; step < 25; ++step) Disturb();
  Heal();
  for (const NodeId node : coordinators_) {
    if (!engine().machine(node).alive()) engine().Start(node);
  }
  RunFor(15s);
  EXPECT_EQ(StatusAt(coordinators_[0]).store_awaits(), "");
  EXPECT_GT(SetBudget(0.4), newest_);
}

}  // namespace
}  // namespace tariff
