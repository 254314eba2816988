// Faults beside a first cap, and others after which no roll says which hosts a silent matcher had.
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

constexpr double kCap = 3;

void Cap(wire::Policy& policy) { policy.set_fleet_budget_lanes(kCap); }

NodeId Standby(Reshaping& trial) {
  return trial.Find(Kind::kMatcher, trial.WorkingMatcher() == trial.Find(Kind::kMatcher) ? 1 : 0);
}

TEST(FirstCap, ThatIsSetWhileAllMatchersAreDownGoesToWhicheverReturns) {
  for (const bool working : {true, false}) {
    SCOPED_TRACE(working);
    Reshaping trial(Script(16s, kOneRegion));
    trial.Until(5s);
    const NodeId returns = working ? trial.WorkingMatcher() : Standby(trial);
    trial.Kill(trial.All(Kind::kMatcher));
    trial.Until(7s);
    trial.Edit(Cap);
    trial.Start({returns});
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(11s), 0);
    EXPECT_GT(trial.Lanes(13s, 16s), 0.9 * kCap);
    EXPECT_LE(trial.MostLanes(8s, 16s), 1.05 * kCap);
  }
}

TEST(FirstCap, ThatGoesToAMatcherWhichHasJustDiedIsFreedOnceItsHostsAreFound) {
  Reshaping trial(Script(14s, kOneRegion));
  trial.Until(5s);
  trial.Kill({trial.WorkingMatcher()});
  trial.Edit(Cap);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(9s), 0);
  EXPECT_GT(trial.Lanes(11s, 14s), 0.9 * kCap);
  EXPECT_LE(trial.MostLanes(6s, 14s), 1.05 * kCap);
}

TEST(FirstCap, IsMadeUpForThoughThePlannerRestartsJustAfterIt) {
  for (const bool working : {true, false}) {
    for (const Duration gap : {200ms, 500ms}) {
      SCOPED_TRACE(testing::Message() << working << " " << gap.count());
      Reshaping trial(Script(28s, kOneRegion));
      trial.Until(5s);
      trial.Partition({working ? trial.WorkingMatcher() : Standby(trial), trial.Find(Kind::kHost),
                       trial.Find(Kind::kGateway)});
      trial.Until(9s);
      trial.Edit(Cap);
      trial.Until(trial.run().now() + gap);
      for (const NodeId node : trial.All(Kind::kCoordinator)) {
        if (trial.run().fleet().Leads(node)) trial.Restart({node});
      }
      trial.run().Finish();
      EXPECT_LE(trial.MostLanes(13s, 28s), 1.05 * kCap);
      EXPECT_GT(trial.Lanes(24s, 28s), 0.9 * (kCap - 1));
    }
  }
}

// The matcher and one host are dead, or go on spending behind a partition.
TEST(FirstCap, KeepsOnlyItsSilentHostsLanesForAMatcherThatIsLostWithThePlanner) {
  for (const bool dead : {true, false}) {
    SCOPED_TRACE(dead);
    Reshaping trial(Script(22s, kOneRegion));
    trial.Until(5s);
    const NodeId matcher = trial.WorkingMatcher();
    const NodeId host = trial.Find(Kind::kHost);
    trial.Kill({Standby(trial)});
    trial.Until(8s);
    trial.Edit(Cap);
    dead ? trial.Kill({matcher, host}) : trial.Partition({matcher, host, trial.Find(Kind::kGateway)});
    trial.Restart(trial.All(Kind::kCoordinator));
    trial.Start({trial.Find(Kind::kMatcher, matcher == trial.Find(Kind::kMatcher) ? 1 : 0)});
    trial.run().Finish();
    EXPECT_GT(trial.Lanes(19s, 22s), 0.9 * (kCap - 1));
    EXPECT_LE(trial.MostLanes(10s, 22s), 1.05 * kCap);
    EXPECT_TRUE(!dead || trial.Unanswered(17s) == 0);
  }
}

// Baselines take most of the cap, so the working matcher's floor is all of it.
class LostRolls : public testing::Test {
 protected:
  static constexpr double kTightCap = 1;

  LostRolls() { trial_.Until(8s); }
  void ExpectService() {
    trial_.run().Finish();
    EXPECT_GT(trial_.Lanes(21s, 24s), 0.7 * kTightCap);
    EXPECT_LT(trial_.Unanswered(21s), 45) << "of 900";
    EXPECT_LE(trial_.MostLanes(2s, 24s), 1.05 * kTightCap);
  }

  Reshaping trial_{Script(24s, "regions.east = { hosts = { gen2 = 6 }, rate = 300 }"),
                   WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(kTightCap); })};
};

TEST_F(LostRolls, HostsOfADeadMatcherServeAtAnother) {
  trial_.Kill(trial_.All(Kind::kCoordinator));
  const std::vector<NodeId> restarted = {Standby(trial_)};
  trial_.Kill({trial_.WorkingMatcher()});
  trial_.Restart(restarted);
  trial_.Start(trial_.All(Kind::kCoordinator));
  ExpectService();
}

TEST_F(LostRolls, AMatcherThatRestartsWithAllItsHostsLeavesNothingToADeadHeir) {
  const NodeId working = trial_.WorkingMatcher();
  trial_.Kill(trial_.All(Kind::kCoordinator));
  trial_.Kill(trial_.All(Kind::kMatcher));
  trial_.Until(14s);
  trial_.Start(trial_.All(Kind::kCoordinator));
  trial_.Start({working});
  ExpectService();
}

}  // namespace
}  // namespace tariff::lab
