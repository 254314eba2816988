#include "tariff/matcher/witnesses.h"

#include <gtest/gtest.h>

#include "policy/sample_policy.h"

namespace tariff {
namespace {

// A matcher of a cell of ten hosts, with two coordinators.
class Witnessing : public ::testing::Test {
 protected:
  void SetUp() override {
    state_.mutable_change()->set_version(1);
    Plan();
  }

  void Plan() {
    state_.set_version(state_.version() + 1);
    witnesses_.Adopt(*Snapshot::Make(state_).value());
  }
  // An operator's change, which the matcher does not get before the next plan.
  void Change(int hosts) {
    wire::Policy policy = state_.policy();
    std::ranges::find(*policy.mutable_cells(), "east-0", &wire::Policy::Cell::name)
        ->mutable_pools(0)
        ->set_count(hosts);
    state_ = WithPolicy(state_, policy);
    state_.mutable_change()->set_previous_version(state_.change().version());
    state_.mutable_change()->set_version(state_.version());
  }
  // A host or a coordinator that vouches for the newest version.
  Peer Voucher(wire::Hello::Kind kind) const {
    Peer peer;
    peer.hello.set_kind(kind);
    peer.beat.set_vouches(true);
    peer.version = Version{state_.version()};
    return peer;
  }
  Peer Host(int number) const {
    Peer host = Voucher(wire::Hello::HOST);
    host.hello.set_name(HostName("east", "old", number));
    return host;
  }
  Peer Coordinator(const std::string& address) const {
    Peer coordinator = Voucher(wire::Hello::COORDINATOR);
    coordinator.address = address;
    return coordinator;
  }
  void HearHosts(int first, int end) {
    for (int number = first; number < end; ++number) witnesses_.OnBeatFrom(Host(number));
  }
  void HearCoordinator(const std::string& address) { witnesses_.OnBeatFrom(Coordinator(address)); }
  bool Confirms() { return witnesses_.Confirmable() == Version{state_.version()}; }

  wire::State state_ = FirstState(SamplePolicy());
  Witnesses witnesses_{"east-0", {"x:1", "y:1"}};
};

TEST_F(Witnessing, OverThreeQuartersOfTheHostsAreEnough) {
  HearHosts(0, 7);
  HearCoordinator("x:1");
  EXPECT_FALSE(Confirms());
  HearHosts(7, 8);
  EXPECT_TRUE(Confirms());
}

TEST_F(Witnessing, SoAreAllTheCoordinators) {
  HearCoordinator("x:1");
  EXPECT_FALSE(Confirms());
  HearCoordinator("y:1");
  EXPECT_TRUE(Confirms());
}

TEST_F(Witnessing, AChangeThatLeavesTheHostsAloneChangesNothing) {
  Change(10);
  Plan();
  HearHosts(0, 8);
  EXPECT_TRUE(Confirms());
}

TEST_F(Witnessing, NewHostsCannotOutvoteThoseOfAnOlderVersion) {
  Change(100);
  Plan();
  HearHosts(10, 100);
  HearCoordinator("x:1");
  EXPECT_FALSE(Confirms());
  HearCoordinator("y:1");
  EXPECT_TRUE(Confirms());
  Plan();
  HearHosts(10, 100);
  EXPECT_TRUE(Confirms());
}

TEST_F(Witnessing, AChangeThatWasMissedMayHaveHadOtherHosts) {
  Change(2);
  Change(10);
  Plan();
  HearHosts(2, 10);
  EXPECT_FALSE(Confirms());
}

TEST_F(Witnessing, AGroupVouchesOnlyIfNoneOfItIsNewer) {
  std::vector<Peer> group = {Coordinator("x:1"), Host(0), Host(1), Host(2)};
  std::vector<Peer*> peers;
  for (Peer& peer : group) {
    peer.beat.mutable_memo()->add_coordinators("x:1");
    peers.push_back(&peer);
  }
  EXPECT_TRUE(witnesses_.Vouch(peers));
  for (Peer& peer : group) {
    const Version own = std::exchange(peer.version, Version{state_.version() + 1});
    EXPECT_FALSE(witnesses_.Vouch(peers));
    peer.version = own;
  }
}

TEST_F(Witnessing, ACoordinatorIsNamedOnceItHasCaughtUp) {
  Peer coordinator = Coordinator("x:1");
  const auto named = [&](uint64_t id) {
    witnesses_.Review(id, {&coordinator});
    wire::Beat beat;
    witnesses_.OnBeatTo(Host(0), beat);
    return beat.memo().coordinators_size();
  };
  HearCoordinator("x:1");
  Plan();
  EXPECT_EQ(named(1), 0);
  HearCoordinator("x:1");
  EXPECT_EQ(named(2), 1);
}

TEST_F(Witnessing, AHostThatWasNewerIsNotVouchedFor) {
  Peer host = Host(0);
  host.version = Version{state_.version() + 1};
  witnesses_.OnBeatFrom(host);
  EXPECT_FALSE(witnesses_.KnowsPastOf(host));
  Plan();
  EXPECT_TRUE(witnesses_.KnowsPastOf(host));
}

}  // namespace
}  // namespace tariff
