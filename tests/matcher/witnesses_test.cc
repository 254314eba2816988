#include "tariff/matcher/witnesses.h"

#include <gtest/gtest.h>

#include "policy/sample_policy.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

// A matcher of a cell of ten hosts, with two coordinators.
class Witnessing : public ::testing::Test {
 protected:
  void SetUp() override {
    state_.mutable_change()->set_version(1);
    Plan();
  }

  void Plan() {
    state_.set_version(state_.version() + 1);
    witnesses_.Adopt(now_, *Snapshot::Make(state_).value());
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
  void HearHosts(int first, int end) {
    for (int number = first; number < end; ++number) {
      Peer host;
      host.hello.set_kind(wire::Hello::HOST);
      host.hello.set_name(HostName("east", "old", number));
      host.version = Version{state_.version()};
      witnesses_.OnBeatFrom(host);
    }
  }
  void HearCoordinator(const std::string& address) {
    Peer coordinator;
    coordinator.address = address;
    coordinator.version = Version{state_.version()};
    witnesses_.OnBeatFrom(coordinator);
  }
  bool Confirms(Duration later = {}) {
    return witnesses_.Confirmable(now_ += later) == Version{state_.version()};
  }

  Time now_;
  wire::State state_ = FirstState(SamplePolicy());
  Witnesses witnesses_{"east-0", {"x:1", "y:1"}};
};

TEST_F(Witnessing, OverThreeQuartersOfTheHostsAreEnough) {
  HearHosts(0, 7);
  HearCoordinator("x:1");
  EXPECT_FALSE(Confirms(1h));
  HearHosts(7, 8);
  EXPECT_TRUE(Confirms());
}

TEST_F(Witnessing, SoAreTheCoordinatorsWithOverAQuarterOfTheHosts) {
  HearCoordinator("x:1");
  HearCoordinator("y:1");
  HearHosts(0, 2);
  EXPECT_FALSE(Confirms());
  HearHosts(2, 3);
  EXPECT_TRUE(Confirms());
}

TEST_F(Witnessing, AndTheCoordinatorsAloneOnceTheHostsAreOutOfTouch) {
  HearCoordinator("x:1");
  HearCoordinator("y:1");
  EXPECT_FALSE(Confirms(kInTouch));
  EXPECT_TRUE(Confirms(100ms));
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
  EXPECT_FALSE(Confirms(1h));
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
  EXPECT_FALSE(Confirms(1h));
}

}  // namespace
}  // namespace tariff
