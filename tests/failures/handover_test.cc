// A host restarts with other matchers as its contacts. Its version and its spend stay whole.
#include "failures/cells.h"
#include "failures/known.h"

namespace tariff::lab {
namespace {

// Host 2 starts in the second of two cells.
class Handover : public ::testing::Test {
 protected:
  void Begin(Duration duration, int rate = 100, uint64_t seed = 1) {
    Scenario scenario = Script(duration, "cell_hosts = 2\nregions.east = { hosts = { gen2 = 4 }, rate = " +
                                             std::to_string(rate) + " }");
    scenario.seed = seed;
    sim::Options options = WithFirstPolicy([](wire::Policy& policy) { policy.set_host_budget(0.3); });
    options.parts.needs_cells = true;
    options.folders_last = false;
    options.parts.host = [this](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                                Ledger* ledger) {
      if (config.number == kSpare && namesake_) {
        config.number = kMoved;
        config.matchers = trial_->run().fleet().layout().Addresses(trial_->cell(0).matchers);
        config.last_version = namesake_;
      } else if (config.number == kMoved && !matchers_.empty()) {
        config.matchers = matchers_;
        // They would lead it past matchers that are cut off.
        config.coordinators.clear();
        if (other_machine_) config.last_version = other_machine_;
      }
      return MakeHost(std::move(config), network, ranker, lanes, ledger);
    };
    trial_.emplace(std::move(scenario), options);
    trial_->Until(3s);
  }
  NodeId host() { return trial_->Find(Kind::kHost, kMoved); }
  void ListIn(int cell) {
    trial_->Edit([&](wire::Policy& policy) {
      const uint32_t kept = cell == 0 ? 3 : 2;
      FirstPool(policy, 0).set_count(kept);
      FirstPool(policy, 1).set_first(kept);
      FirstPool(policy, 1).set_count(4 - kept);
    });
  }
  void RestartIn(int cell) {
    matchers_ = trial_->run().fleet().layout().Addresses(trial_->cell(cell).matchers);
    trial_->engine().Kill(host());
    trial_->engine().Start(host());
  }
  std::vector<NodeId> FirstMatchers() { return {trial_->cell(0).matchers[0], trial_->cell(0).matchers[1]}; }
  void ForgetAllAtTheRestore() {
    down_ = FirstMatchers();
    for (const NodeId coordinator : trial_->All(Kind::kCoordinator)) down_.push_back(coordinator);
  }
  // As a backup from another history has it: the host has only ever been in the first cell, or in none.
  wire::State BackupWithoutAMove(uint32_t first_cells_hosts) {
    wire::Policy policy = trial_->newest().policy();
    FirstPool(policy, 0).set_count(first_cells_hosts);
    FirstPool(policy, 1).set_first(3);
    FirstPool(policy, 1).set_count(1);
    wire::State backup = FirstState(policy);
    backup.set_fleet(trial_->newest().fleet());
    return backup;
  }
  void Wait(Duration length) { trial_->Until(trial_->run().now() + length); }
  void CutOffSecondCellsRouters() {
    trial_->Partition({});
    const Cell& cell = trial_->cell(1);
    std::set<sim::MachineId> away(cell.matchers.begin(), cell.matchers.end());
    away.insert(trial_->Find(Kind::kGateway));
    const Layout& layout = trial_->run().fleet().layout();
    trial_->engine().paths().SetLoss([away, &layout](sim::MachineId from, sim::MachineId to) {
      const auto is_cut = [&](sim::MachineId id) {
        return id < layout.size() && layout.nodes[id].IsProcess() && layout.nodes[id].kind != Kind::kHost;
      };
      return is_cut(from) && is_cut(to) && away.contains(from) != away.contains(to) ? 1.0 : 0.0;
    });
  }

  // The backup lists the host in the first cell, and the second is cut off with it.
  void MoveAndRestoreBehindACut(const std::vector<NodeId>& restarted = {}) {
    ListIn(0);
    RestartIn(0);
    Wait(3s);
    const wire::State backup = trial_->newest();
    ListIn(1);
    RestartIn(1);
    Wait(3s);
    RestoreBehindACut(backup, restarted);
  }
  void RestoreBehindACut(const wire::State& backup, const std::vector<NodeId>& restarted = {}) {
    CutOffSecondCellsRouters();
    Wait(2s);
    trial_->Kill(down_);
    trial_->run().fleet().store().Restore(Snapshot::Make(RestoredState(backup, Version{1000})).value());
    trial_->Start(down_);
    Wait(1s);
    trial_->Restart(restarted);
    for (const int cell : {0, 1}) {
      RestartIn(cell);
      Wait(4s);
    }
    trial_->Partition({});
    RestartIn(0);
  }
  // Both matchers agree to a move that one coordinator and the host never hear of, and restart among those.
  // The host then starts in each cell in turn, and in those of `elsewhere` on another machine.
  bool ServesAfterAForgottenMove(const std::set<int>& elsewhere) {
    Begin(25s, 400);
    std::set<sim::MachineId> island = Island();
    trial_->Partition(island);
    Wait(3s);
    ListIn(0);
    Wait(3s);
    for (const NodeId matcher : trial_->cell(1).matchers) {
      trial_->engine().Kill(matcher);
      island.insert(matcher);
    }
    trial_->Partition(island);
    trial_->Start(trial_->cell(1).matchers);
    Wait(3s);
    EXPECT_FALSE(trial_->Serving(trial_->cell(1).matchers[0])) << "a minority answers no read";
    return ServesOnItsReturn(island, elsewhere, std::make_shared<VersionMemory>());
  }
  // Its matchers miss the move too, and serve on. By the end they have only vows that name no other matcher.
  bool ServesAfterAMissedMove(const std::set<int>& elsewhere, const std::shared_ptr<VersionMemory>& machine =
                                                                  std::make_shared<VersionMemory>()) {
    std::set<sim::MachineId> island = Island();
    island.insert(trial_->cell(1).matchers.begin(), trial_->cell(1).matchers.end());
    trial_->Partition(island);
    Wait(3s);
    ListIn(0);
    Wait(20s);
    EXPECT_TRUE(trial_->Serving(trial_->cell(1).matchers[0]));
    return ServesOnItsReturn(island, elsewhere, machine);
  }
  std::set<sim::MachineId> Island() {
    return {trial_->Find(Kind::kCoordinator, 1), trial_->Find(Kind::kGateway), host()};
  }
  bool ServesOnItsReturn(std::set<sim::MachineId> island, const std::set<int>& elsewhere,
                         std::shared_ptr<VersionMemory> machine) {
    for (const int cell : {0, 1}) {
      trial_->engine().Kill(host());
      cell == 0 ? void(island.erase(host())) : void(island.insert(host()));
      trial_->Partition(island);
      other_machine_ =
          elsewhere.contains(cell) ? std::exchange(machine, std::make_shared<VersionMemory>()) : nullptr;
      RestartIn(cell);
      Wait(3s);
      if (cell == 1) break;
      if (other_machine_ && !outwaits_vows_) continue;
      if (other_machine_) Wait(2500ms);
      EXPECT_TRUE(trial_->Serving(host()));
    }
    return trial_->Serving(host());
  }
  // The host runs on another machine, and starts on its own before it stops there. Returns that one's memory.
  std::shared_ptr<VersionMemory> Overlap() {
    const NodeId spare = trial_->Find(Kind::kHost, kSpare);
    trial_->engine().Kill(host());
    namesake_ = std::make_shared<VersionMemory>();
    trial_->Restart({spare});
    Wait(8s);
    EXPECT_NE(namesake_->Load(trial_->newest().fleet()).claim, Version{});
    RestartIn(1);
    Wait(8s);
    auto memory = std::exchange(namesake_, nullptr);
    trial_->engine().Kill(spare);
    Wait(3s);
    return memory;
  }
  double Reversions() {
    trial_->Finish();
    return trial_->Figure("host_version_reversions");
  }

  static constexpr uint32_t kMoved = 2;
  static constexpr uint32_t kSpare = 3;
  // If set, the spare host's machine runs the moved one's name, with this memory.
  std::shared_ptr<VersionMemory> namesake_;
  std::vector<std::string> matchers_;
  // The memory of the machine on which it next starts, if that is not its first.
  std::shared_ptr<VersionMemory> other_machine_;
  // It stays on another machine until it serves there.
  bool outwaits_vows_ = true;
  // These are down during a restore.
  std::vector<NodeId> down_;
  std::optional<Reshaping> trial_;
};

TEST_F(Handover, AHostThatReturnsToACellThatIsCutOffServesNoOlderVersion) {
  Begin(20s);
  CutOffSecondCellsRouters();
  Wait(2s);
  ListIn(0);
  RestartIn(0);
  Wait(4s);
  ListIn(1);
  RestartIn(1);
  Wait(4s);
  trial_->Partition({});
  trial_->Finish();
  EXPECT_EQ(trial_->Figure("host_version_reversions"), 0);
  EXPECT_GT(trial_->Answers(host(), 17s, 20s), 0);
}

TEST_F(Handover, AHostThatARestoreMovesBackServesNoOlderVersionInTheCellThatMissedIt) {
  Begin(30s, 400);
  MoveAndRestoreBehindACut();
  EXPECT_EQ(Reversions(), 0);
  EXPECT_GT(trial_->Answers(host(), 27s, 30s), 0);
}

TEST_F(Handover, AHostThatARestoreMovesBackToRestartedMatchersServesNoOlderVersion) {
  Begin(30s, 400);
  MoveAndRestoreBehindACut(FirstMatchers());
  EXPECT_EQ(Reversions(), 0);
  EXPECT_GT(trial_->Answers(host(), 27s, 30s), 0);
}

TEST_F(Handover, OneCoordinatorThatOutlivesARestoreRecallsAMoveForGood) {
  for (const int survivor : {0, 1}) {
    matchers_.clear();
    Begin(30s, 400);
    down_ = FirstMatchers();
    down_.push_back(trial_->Find(Kind::kCoordinator, 1 - survivor));
    MoveAndRestoreBehindACut({trial_->Find(Kind::kCoordinator, survivor)});
    EXPECT_EQ(Reversions(), 0) << survivor;
    EXPECT_GT(trial_->Answers(trial_->Find(Kind::kHost, 0), 16s, 18s), 0) << "the cell's own hosts serve";
  }
}

TEST_F(Handover, AHostThatWasAddedBetweenTwoRestoresWaitsForNoOtherCell) {
  Begin(20s, 400);
  const auto restore = [&](uint64_t version) {
    trial_->run().fleet().store().Restore(
        Snapshot::Make(RestoredState(trial_->newest(), Version{version})).value());
    Wait(3s);
  };
  const auto list_from = [&](uint32_t first) {
    trial_->Edit([&](wire::Policy& policy) {
      FirstPool(policy, 1).set_first(first);
      FirstPool(policy, 1).set_count(4 - first);
    });
    Wait(2s);
  };
  list_from(3);
  trial_->engine().Kill(trial_->cell(0).matchers[1]);
  restore(1000);
  list_from(2);
  restore(2000);
  RestartIn(1);
  Wait(2s);
  EXPECT_TRUE(trial_->Serving(host()));
}

TEST_F(Handover, AHostThatARestoreMovesBackServesNoOlderVersionThoughAllWhoKnewHaveRestarted) {
  Begin(30s, 400);
  ForgetAllAtTheRestore();
  MoveAndRestoreBehindACut();
  EXPECT_EQ(Reversions(), 0);
  EXPECT_GT(trial_->Answers(trial_->Find(Kind::kHost, 0), 16s, 18s), 0) << "the cell's own hosts serve";
  EXPECT_GT(trial_->Answers(host(), 27s, 30s), 0);
}

TEST_F(Handover, NorDoesOneWhoseFirstMoveCameAfterTheBackup) {
  Begin(30s, 400);
  const wire::State backup = BackupWithoutAMove(3);
  for (const int cell : {0, 1}) {
    ListIn(cell);
    RestartIn(cell);
    Wait(3s);
  }
  ForgetAllAtTheRestore();
  RestoreBehindACut(backup);
  EXPECT_EQ(Reversions(), 0);
  EXPECT_GT(trial_->Answers(host(), 14s, 16s), 0);
}

// A vow binds a host's successor only if that has the same contacts. This host restarts with others, and
// again with the first ones while that vow still runs.
TEST_F(Handover, NorDoesOneThatIsAddedAgainAfterSuchARestore) {
  Begin(30s, 400);
  ForgetAllAtTheRestore();
  CutOffSecondCellsRouters();
  trial_->Kill(down_);
  trial_->run().fleet().store().Restore(
      Snapshot::Make(RestoredState(BackupWithoutAMove(2), Version{1000})).value());
  trial_->Start(down_);
  Wait(4s);
  ListIn(0);
  for (const int cell : {0, 1}) {
    RestartIn(cell);
    Wait(4s);
  }
  trial_->Partition({});
  RestartIn(0);
  EXPECT_EQ(Reversions(), 0);
  EXPECT_GT(trial_->Answers(host(), 27s, 30s), 0);
}

TEST_F(Handover, NotEvenAMovedHostNeedsAReadToRestart) {
  Begin(20s, 400);
  ListIn(0);
  RestartIn(0);
  Wait(3s);
  const std::vector<NodeId> coordinators = trial_->All(Kind::kCoordinator);
  trial_->Kill(coordinators);
  const NodeId unmoved = trial_->Find(Kind::kHost, 0);
  trial_->Restart({unmoved, host()});
  Wait(3s);
  EXPECT_TRUE(trial_->Serving(unmoved));
  EXPECT_TRUE(trial_->Serving(host()));
  trial_->Start(coordinators);
  Wait(3s);
  EXPECT_TRUE(trial_->Serving(host()));
  EXPECT_EQ(Reversions(), 0);
}

// An earlier restore gave up the history of this backup, and each history then added the host to another
// cell.
TEST_F(Handover, AHostThatTwoHistoriesAddedToTwoCellsServesNoOlderVersion) {
  Begin(30s, 400);
  ForgetAllAtTheRestore();
  RestoreBehindACut(BackupWithoutAMove(3));
  EXPECT_EQ(Reversions(), 0);
}

TEST_F(Handover, AMovedHostServesWhileAMinorityOfTheCoordinatorsIsDown) {
  Begin(12s, 400);
  trial_->engine().Kill(trial_->Find(Kind::kCoordinator, 1));
  Wait(3s);
  ListIn(0);
  RestartIn(0);
  Wait(3s);
  EXPECT_TRUE(trial_->Serving(host()));
}

TEST_F(Handover, MatchersThatForgetAMoveBehindACutLetNoRestartedHostServe) {
  EXPECT_FALSE(ServesAfterAForgottenMove({}));
  EXPECT_EQ(Reversions(), 0);
}

TEST_F(Handover, NorOneThatStartsInANewPodEachTime) {
  EXPECT_FALSE(ServesAfterAForgottenMove({0, 1}));
  EXPECT_EQ(Reversions(), 0);
}

// Its own machine and its matchers see just what they would if it had been down meanwhile.
TEST_F(Handover, AHostThatRanOnAnotherMachineWithinItsVowServesNoOlderVersion) {
  Begin(36s, 400);
  outwaits_vows_ = false;
  EXPECT_TRUE(ServesAfterAMissedMove({0}));
  EXPECT_EQ(Reversions(), 0);
}

TEST_F(Handover, NorOneThatTookTheMoveOnItsOwnMachine) {
  Begin(36s, 400);
  EXPECT_FALSE(ServesAfterAMissedMove({}));
  EXPECT_EQ(Reversions(), 0);
}

TEST_F(Handover, NorOneThatServedOnTheOtherMachine) {
  Begin(38s, 400);
  EXPECT_FALSE(ServesAfterAMissedMove({0}));
  EXPECT_EQ(Reversions(), 0);
}

TEST_F(Handover, NorOneThatBothMachinesRemember) {
  Begin(52s, 400);
  const auto machine = other_machine_ = std::make_shared<VersionMemory>();
  for (int start = 0; start < 2; ++start) {
    RestartIn(1);
    Wait(8s);
    ASSERT_TRUE(trial_->Serving(host()));
    other_machine_ = nullptr;
  }
  outwaits_vows_ = false;
  EXPECT_TRUE(ServesAfterAMissedMove({0}, machine));
  EXPECT_EQ(Reversions(), 0);
}

// The other machine's process sees the claim that is granted to its successor.
TEST_F(Handover, NorOneThatOnceRanOnBothMachinesAtOnce) {
  Begin(56s, 400);
  const auto overlapped = Overlap();
  outwaits_vows_ = false;
  EXPECT_TRUE(ServesAfterAMissedMove({0}, overlapped));
  EXPECT_EQ(Reversions(), 0);
}

TEST_F(Handover, OfTwoProcessesInOneNameOnlyTheLastToRunKeepsTheClaim) {
  Begin(30s, 400);
  const auto overlapped = Overlap();
  const wire::State& newest = trial_->newest();
  EXPECT_LT(overlapped->Load(newest.fleet()).claim, Version{newest.host_claims().at("east").last()});
  trial_->Kill(trial_->All(Kind::kCoordinator));
  trial_->Restart({host()});
  Wait(3s);
  EXPECT_TRUE(trial_->Serving(host()));
}

// Release 0.5.0 had no claims, and so served here.
using KnownBugOfClaims = Handover;
TEST_F(KnownBugOfClaims, AHostThatIsNewToItsMachineCannotRestartIfThePlannerDiesAsItBeginsToServe) {
  Begin(25s, 400);
  other_machine_ = std::make_shared<VersionMemory>();
  RestartIn(1);
  for (int step = 0; step < 800 && !trial_->Serving(host()); ++step) Wait(10ms);
  ASSERT_TRUE(trial_->Serving(host()));
  trial_->Kill(trial_->All(Kind::kCoordinator));
  Wait(3s);
  RestartIn(1);
  Wait(8s);
  KNOWN_TO_FAIL(EXPECT_TRUE(trial_->Serving(host())));
}

TEST_F(Handover, AMovedHostSoonServes) {
  Begin(30s, 400);
  for (int turn = 0; turn < 8; ++turn) {
    ListIn(turn % 2);
    RestartIn(turn % 2);
    Wait(2500ms);
    EXPECT_TRUE(trial_->Serving(host())) << turn;
    Wait(turn * 30ms);
  }
  trial_->Finish();
  EXPECT_EQ(trial_->Figure("host_version_reversions"), 0);
}

TEST_F(Handover, AMovedHostWaitsUntilItsPredecessorsWorkIsPaidFor) {
  Begin(5s, 400);
  ListIn(0);
  RestartIn(0);
  for (int step = 0; step < 30; ++step) {
    Wait(10ms);
    ASSERT_FALSE(trial_->Serving(host())) << step;
  }
}

TEST_F(Handover, AHostThatIsListedAgainAtOnceWaitsToo) {
  Begin(5s, 400);
  ListIn(0);
  ListIn(1);
  RestartIn(1);
  while (trial_->run().now() < 3350ms) {
    Wait(10ms);
    ASSERT_FALSE(trial_->Serving(host()));
  }
}

TEST_F(Handover, TheHostsOfADeadCellServeInAnother) {
  Begin(12s);
  trial_->Kill(trial_->cell(1).matchers);
  trial_->Edit([](wire::Policy& policy) {
    policy.mutable_cells()->RemoveLast();
    FirstPool(policy, 0).set_count(4);
  });
  RestartIn(0);
  trial_->run().Finish();
  EXPECT_GT(trial_->Answers(host(), 6s, 7s), 0);
}

TEST_F(Handover, HostsComeBackFromACellThatNeverStarted) {
  Begin(12s);
  const wire::Policy first = trial_->newest().policy();
  trial_->Edit([](wire::Policy& policy) {
    wire::Policy::Cell& cell = *policy.mutable_cells(1);
    cell.set_name("unborn");
    cell.set_matchers(0, "nowhere:1");
    cell.set_matchers(1, "nowhere:2");
    FirstPool(policy, 1).set_count(3);
  });
  Wait(3s);
  trial_->Edit([&](wire::Policy& policy) { policy = first; });
  RestartIn(1);
  trial_->run().Finish();
  EXPECT_GT(trial_->Answers(host(), 9s, 12s), 0);
}

TEST_F(Handover, ACellsConfirmationOutlastsThatCellAndEveryCoordinator) {
  Begin(28s);
  trial_->Edit([](wire::Policy& policy) {
    wire::Policy::Cell& cell = *policy.mutable_cells(1);
    // Only a cut needs a confirmation.
    policy.set_host_budget(0.29);
    cell.set_name("late");
    cell.set_matchers(0, "nowhere:1");
    cell.set_matchers(1, "nowhere:2");
  });
  Wait(13s);
  trial_->KillCell(1);
  trial_->Restart(trial_->All(Kind::kCoordinator));
  Wait(7s);
  EXPECT_TRUE(trial_->Status().in_force());
}

TEST_F(Handover, ARemovedCellThatRunsSoonConfirmsThat) {
  Begin(18s);
  trial_->Edit([](wire::Policy& policy) { policy.mutable_cells()->RemoveLast(); });
  Wait(3s);
  EXPECT_EQ(trial_->Status().laggard_count(), 0);
  Wait(10s);
  EXPECT_EQ(trial_->Status().laggard_count(), 0);
}

}  // namespace
}  // namespace tariff::lab
