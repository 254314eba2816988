// An empty store is no proof that the fleet is new.
#include "control/small_fleet.h"

namespace tariff {
namespace {

class EmptiedStore : public SmallFleet {
 protected:
  void KillAll(std::initializer_list<Kind> kinds) {
    for (const Kind kind : kinds) {
      for (const NodeId node : All(kind)) engine().Kill(node);
    }
  }

  void ExpectRefilled() {
    ASSERT_NE(store().newest(), nullptr);
    EXPECT_EQ(store().newest()->state().fleet(), fleet_);
    EXPECT_EQ(store().newest()->policy().fleet_budget(), 0.5);
    EXPECT_NE(SetBudget(0.6), 0);
  }

  const uint64_t fleet_ = store().newest()->state().fleet();
  const std::span<const NodeId> others_ = std::span(coordinators_).subspan(1);
};

TEST_F(EmptiedStore, GetsNoFirstPolicyFromARestartedCoordinatorThatHearsOnlyRouters) {
  SetBudget(0.5);
  for (const NodeId node : others_) engine().Pause(node);
  store().Rewind(0);
  Restart({coordinators_[0]});
  RunFor(10s);
  EXPECT_EQ(store().newest(), nullptr);
  for (const NodeId node : others_) engine().Resume(node);
  RunFor(4s);
  ExpectRefilled();
}

TEST_F(EmptiedStore, GetsThePolicyOfTheOnlySurvivorThoughTheOthersHearItLate) {
  SetBudget(0.5);
  KillAll({Kind::kMatcher, Kind::kGateway});
  for (const NodeId node : others_) engine().Kill(node);
  store().Rewind(0);
  RunFor(4s);
  Cut([&](NodeId a, NodeId b) { return a == coordinators_[0] && Is(b, Kind::kCoordinator); });
  for (const NodeId node : others_) engine().Start(node);
  RunFor(1s);
  Heal();
  RunFor(8s);
  ExpectRefilled();
}

TEST_F(EmptiedStore, GetsThePolicyOfTheOnlySurvivorThoughItIsPausedOrCutOffForLong) {
  SetBudget(0.5);
  KillAll({Kind::kMatcher, Kind::kGateway});
  for (const bool paused : {true, false}) {
    if (paused) engine().Pause(coordinators_[0]);
    if (!paused) Cut([&](NodeId a, NodeId) { return a == coordinators_[0]; });
    for (const NodeId node : others_) engine().Kill(node);
    store().Rewind(0);
    for (const NodeId node : others_) engine().Start(node);
    RunFor(30s);
    ASSERT_EQ(store().newest(), nullptr) << paused;
    paused ? engine().Resume(coordinators_[0]) : Heal();
    RunFor(8s);
    ASSERT_NE(store().newest(), nullptr) << paused;
  }
  ExpectRefilled();
}

TEST_F(EmptiedStore, GetsAFirstPolicyAtOnceIfNoCoordinatorHasAVersion) {
  KillAll({Kind::kCoordinator, Kind::kMatcher, Kind::kGateway});
  store().Rewind(0);
  Restart(coordinators_);
  RunFor(1s);
  ASSERT_NE(store().newest(), nullptr);
  EXPECT_NE(store().newest()->state().fleet(), fleet_);
}

// All coordinators race to write the first version, and a loser's write may be sent again.
TEST_F(EmptiedStore, IsRefilledOverASecondFirstVersionWhileTheFleetIsAtItsOwnFirst) {
  KillAll({Kind::kCoordinator, Kind::kMatcher, Kind::kGateway});
  store().Rewind(0);
  Restart(coordinators_);
  RunFor(1s);
  wire::State second = store().newest()->state();
  const uint64_t fleet = second.fleet();
  ASSERT_EQ(second.version(), 1);
  second.set_fleet(fleet + 1);
  store().Rewind(0);
  store().Restore(Snapshot::Make(second).value());
  RunFor(4s);
  EXPECT_EQ(store().newest()->state().fleet(), fleet);
}

// A firewall that rejects connections, or a name that is gone, hides a survivor in just this way.
TEST_F(EmptiedStore, GetsAFirstPolicyOnlyOnceTheLastCoordinatorHasStarted) {
  KillAll({Kind::kCoordinator, Kind::kMatcher, Kind::kGateway});
  store().Rewind(0);
  for (const NodeId node : coordinators_) {
    ASSERT_EQ(store().newest(), nullptr);
    engine().Start(node);
    RunFor(node == coordinators_.back() ? 1s : 10s);
  }
  EXPECT_NE(store().newest(), nullptr);
}

}  // namespace
}  // namespace tariff
