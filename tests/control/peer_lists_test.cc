// The members change only when a majority of them are given another list.
#include <numeric>

#include "control/small_fleet.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

class PeerLists : public SmallFleet {
 protected:
  static constexpr const char* kAll = "*";
  using Lists = std::map<std::string, std::vector<std::string>>;

  explicit PeerLists(const std::shared_ptr<Lists>& lists = std::make_shared<Lists>(),
                     const std::shared_ptr<std::string>& renamed = std::make_shared<std::string>())
      : SmallFleet("", With(lists, renamed)), lists_(lists), renamed_(renamed) {}

  static lab::sim::Options With(const std::shared_ptr<Lists>& lists,
                                const std::shared_ptr<std::string>& renamed) {
    lab::sim::Options options = Options();
    options.folders_last = true;
    options.parts.coordinator = [lists, renamed](CoordinatorConfig config, Network& network, Store& store) {
      if (lists->contains(config.name)) config.peers = lists->at(config.name);
      if (config.name == *renamed) config.name = "renamed";
      if (*renamed == kAll) config.name += "-renamed";
      return MakeCoordinator(std::move(config), network, store);
    };
    return options;
  }

  // Restarts a coordinator with addresses that lead to `reached`.
  void Reach(size_t coordinator, const std::vector<size_t>& reached) {
    const auto node = [&](size_t index) { return run_.fleet().layout().nodes[coordinators_[index]]; };
    (*lists_)[node(coordinator).name].clear();
    for (const size_t index : reached) (*lists_)[node(coordinator).name].push_back(node(index).address);
    Restart({coordinators_[coordinator]});
  }

  // Whether the first coordinator would bring a change into force without these.
  bool ReleasesWithout(const std::vector<size_t>& dead) {
    RunFor(3s);
    for (const size_t index : dead) engine().Kill(coordinators_[index]);
    RunFor(3s);
    return !StatusAt(coordinators_[0]).hears_too_few();
  }

  void RestoreTheNewest() {
    store().Restore(
        Snapshot::Make(RestoredState(store().newest()->state(), Version{uint64_t{1} << 40})).value());
  }

  size_t CountMembers() { return store().newest()->state().coordinators().size(); }

  // Gives the first few coordinators a list of just those, one after another.
  void KeepFirst(size_t count) {
    std::vector<size_t> kept(count);
    std::iota(kept.begin(), kept.end(), 0);
    for (const size_t index : kept) {
      Reach(index, kept);
      RunFor(2s);
    }
    RunFor(3s);
  }

  std::shared_ptr<Lists> lists_;
  std::shared_ptr<std::string> renamed_;
};

TEST_F(PeerLists, AColleaguesAddressThatLeadsToItselfLeavesTheQuorumAsItIs) {
  engine().Kill(coordinators_[3]);
  Reach(0, {0, 2, 4});
  Reach(1, {0, 2, 3, 4});
  EXPECT_FALSE(ReleasesWithout({1, 2}));
}

TEST_F(PeerLists, AListThatAllShareCountsEachCoordinatorOnce) {
  for (size_t index = 0; index < 5; ++index) Reach(index, {0, 1, 2, 3, 4});
  EXPECT_TRUE(ReleasesWithout({2, 3}));
  EXPECT_FALSE(ReleasesWithout({1}));
}

TEST_F(PeerLists, OneThatRestartsWithASharedListStillMakesAMajorityOfThreeWithOneOther) {
  for (const size_t index : {3, 4}) engine().Kill(coordinators_[index]);
  KeepFirst(3);
  EXPECT_EQ(CountMembers(), 3);
  EXPECT_TRUE(ReleasesWithout({1}));
  Restart({coordinators_[0]});
  EXPECT_TRUE(ReleasesWithout({}));
  EXPECT_FALSE(ReleasesWithout({2}));
}

TEST_F(PeerLists, ALoneCoordinatorThatListsItselfStartsAFleet) {
  for (const NodeId node : coordinators_) engine().Kill(node);
  store().Rewind(0);
  run_.fleet().folder(coordinators_[0]).saved = nullptr;
  Reach(0, {0});
  RunFor(10s);
  ASSERT_NE(store().newest(), nullptr);
  EXPECT_EQ(CountMembers(), 1);
}

TEST_F(PeerLists, AShortListIsNotSharedForBeingAlike) {
  for (const size_t index : {2, 3, 4}) engine().Kill(coordinators_[index]);
  for (size_t index = 0; index < 2; ++index) Reach(index, {0});
  RunFor(3s);
  engine().Kill(coordinators_[1]);
  RunFor(3s);
  store().Rewind(0);
  RunFor(10s);
  EXPECT_EQ(store().newest(), nullptr);
}

TEST_F(PeerLists, OneWithoutPeersNeitherChangesTheMembersNorAnswersAlone) {
  Reach(0, {});
  RunFor(5s);
  EXPECT_EQ(CountMembers(), 5);
  EXPECT_FALSE(ReleasesWithout({1, 2, 3, 4}));
  run_.fleet().folder(coordinators_[0]).saved = nullptr;
  Restart({coordinators_[0]});
  const Version before = store().newest()->version();
  EXPECT_FALSE(ReleasesWithout({}));
  EXPECT_EQ(store().newest()->version(), before);
  EXPECT_THAT(StatusAt(coordinators_[0]).majority_awaits(), testing::HasSubstr("3 of the fleet's 5"));
}

TEST_F(PeerLists, NorDoesOneOfTwo) {
  KeepFirst(3);
  KeepFirst(2);
  Reach(0, {});
  RunFor(5s);
  EXPECT_EQ(CountMembers(), 2);
}

TEST_F(PeerLists, AnEmptyFolderDoesNotTrustTheMembersOfAStoreThatHasGoneBack) {
  for (const size_t count : {3, 2, 1}) KeepFirst(count);
  const size_t while_alone = store().versions().size();
  KeepFirst(3);
  ASSERT_NE(SetBudget(0.5), 0);
  for (const NodeId node : coordinators_) engine().Kill(node);
  for (const auto kind : {Kind::kMatcher, Kind::kGateway}) {
    for (const NodeId node : All(kind)) engine().Kill(node);
  }
  store().Rewind(while_alone);
  ASSERT_EQ(CountMembers(), 1);
  run_.fleet().folder(coordinators_[0]).saved = nullptr;
  Restart({coordinators_[0]});
  EXPECT_FALSE(ReleasesWithout({}));
  Restart({coordinators_[1], coordinators_[2]});
  RunFor(10s);
  EXPECT_EQ(store().newest()->policy().fleet_budget(), 0.5);
}

// The routers hand back a version that names the old members.
TEST_F(PeerLists, NewNamesTakeUpARestoreWhileRoutersRun) {
  ASSERT_NE(SetBudget(0.5), 0);
  RunFor(2s);
  for (const NodeId node : coordinators_) engine().Kill(node);
  RestoreTheNewest();
  *renamed_ = kAll;
  for (const NodeId node : coordinators_) run_.fleet().folder(node).saved = nullptr;
  Restart(coordinators_);
  RunFor(10s);
  EXPECT_EQ(CountMembers(), 5);
  for (const auto& [name, region] : store().newest()->state().coordinators())
    EXPECT_THAT(name, testing::EndsWith("-renamed"));
  EXPECT_EQ(store().newest()->policy().fleet_budget(), 0.5);
  EXPECT_NE(SetBudget(0.6), 0);
  RunFor(10s);
  EXPECT_EQ(Metric(Kind::kHost, "tariff_serving"), 6);
  EXPECT_NEAR(Metric(Kind::kHost, "tariff_host_allowance") / 6, 0.6, 0.01);
}

TEST_F(PeerLists, AStrayThatHasSeenTheOldMembersInTheStoreTakesUpNoRestore) {
  const NodeId stray = coordinators_[4];
  *renamed_ = run_.fleet().layout().nodes[stray].name;
  run_.fleet().folder(stray).saved = nullptr;
  Cut([&](NodeId a, NodeId b) { return a == stray && Is(b, Kind::kCoordinator); });
  Reach(4, {});
  RunFor(3s);
  for (const size_t index : {0, 1, 2, 3}) engine().Kill(coordinators_[index]);
  RestoreTheNewest();
  RunFor(10s);
  EXPECT_FALSE(store().newest()->state().coordinators().contains("renamed"));
}

TEST_F(PeerLists, HalfOfAnEvenNumberIsNoMajority) {
  engine().Kill(coordinators_[4]);
  KeepFirst(4);
  ASSERT_EQ(CountMembers(), 4);
  EXPECT_FALSE(ReleasesWithout({2, 3}));
}

TEST_F(PeerLists, MembersLeaveAndJoinOneAtATime) {
  const size_t first = store().versions().size();
  KeepFirst(1);
  EXPECT_EQ(CountMembers(), 5);
  KeepFirst(3);
  KeepFirst(2);
  KeepFirst(1);
  EXPECT_EQ(CountMembers(), 1);
  EXPECT_NE(SetBudget(0.5), 0);
  KeepFirst(5);
  EXPECT_EQ(CountMembers(), 5);
  const std::vector<SnapshotPtr> versions = store().versions();
  for (size_t index = first; index < versions.size(); ++index) {
    const auto count = [&](size_t at) { return versions[at]->state().coordinators_size(); };
    EXPECT_LE(std::abs(count(index) - count(index - 1)), 1);
  }
}

TEST_F(PeerLists, OneWithANewNameTakesThePlaceOfTheOneThatHadItsAddress) {
  *renamed_ = run_.fleet().layout().nodes[coordinators_[4]].name;
  run_.fleet().folder(coordinators_[4]).saved = nullptr;
  Restart({coordinators_[4]});
  RunFor(5s);
  EXPECT_EQ(CountMembers(), 5);
  EXPECT_TRUE(store().newest()->state().coordinators().contains("renamed"));
  EXPECT_TRUE(ReleasesWithout({2, 3}));
}

}  // namespace
}  // namespace tariff
