// The size of the quorum does not depend on where the addresses in `peers` lead.
#include <gtest/gtest-spi.h>

#include "control/small_fleet.h"

namespace tariff {
namespace {

class PeerLists : public SmallFleet {
 protected:
  using Lists = std::map<std::string, std::vector<std::string>>;

  explicit PeerLists(const std::shared_ptr<Lists>& lists = std::make_shared<Lists>())
      : SmallFleet("", With(lists)), lists_(lists) {}

  static lab::sim::Options With(const std::shared_ptr<Lists>& lists) {
    lab::sim::Options options = Options();
    options.parts.coordinator = [lists](CoordinatorConfig config, Network& network, Store& store) {
      if (lists->contains(config.name)) config.peers = lists->at(config.name);
      return MakeCoordinator(std::move(config), network, store);
    };
    return options;
  }

  // Restarts a coordinator with addresses that lead to `reached`.
  void Reach(size_t coordinator, const std::vector<size_t>& reached) {
    const auto node = [&](size_t index) { return run_.fleet().layout().nodes[coordinators_[index]]; };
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

  std::shared_ptr<Lists> lists_;
};

TEST_F(PeerLists, AColleaguesAddressThatLeadsToItselfLeavesTheQuorumAsItIs) {
  engine().Kill(coordinators_[3]);
  Reach(0, {0, 2});
  Reach(1, {0, 2, 3});
  EXPECT_FALSE(ReleasesWithout({1, 2}));
}

TEST_F(PeerLists, AListThatAllShareCountsEachCoordinatorOnce) {
  for (size_t index = 0; index < 4; ++index) Reach(index, {0, 1, 2, 3});
  EXPECT_TRUE(ReleasesWithout({2, 3}));
  EXPECT_FALSE(ReleasesWithout({1}));
}

TEST_F(PeerLists, OneThatRestartsAloneWithASharedListIsStillHalfOfTwo) {
  for (const size_t index : {2, 3}) engine().Kill(coordinators_[index]);
  for (size_t index = 0; index < 2; ++index) Reach(index, {0, 1});
  RunFor(10s);
  EXPECT_TRUE(ReleasesWithout({1}));
  Restart({coordinators_[0]});
  EXPECT_TRUE(ReleasesWithout({}));
}

using KnownBugOfPeerLists = PeerLists;

// It cannot tell that address from a colleague's that leads to it for now.
TEST_F(KnownBugOfPeerLists, ALoneCoordinatorThatListsItselfStartsNoFleet) {
  for (const NodeId node : coordinators_) engine().Kill(node);
  store().Rewind(0);
  Reach(0, {0});
  RunFor(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(store().newest(), nullptr), "newest");
}

TEST_F(PeerLists, AShortListIsNotSharedForBeingAlike) {
  engine().Kill(coordinators_[2]);
  engine().Kill(coordinators_[3]);
  for (size_t index = 0; index < 2; ++index) Reach(index, {0});
  RunFor(3s);
  engine().Kill(coordinators_[1]);
  RunFor(3s);
  store().Rewind(0);
  RunFor(10s);
  EXPECT_EQ(store().newest(), nullptr);
}

}  // namespace
}  // namespace tariff
