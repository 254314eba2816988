// Floors while the store takes writes that the coordinators cannot save, or has been refilled.
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

constexpr double kCap = 3;

void Cap(wire::Policy& policy) { policy.set_fleet_budget_lanes(kCap); }

TEST(UnreleasedFloors, FollowHostsThatMoveAndOutlastThePlanner) {
  Reshaping trial(Script(40s, kOneRegion), WithFirstPolicy(Cap));
  const std::vector<NodeId> coordinators = trial.All(Kind::kCoordinator);
  for (const NodeId node : coordinators) trial.run().fleet().folder(node).lasts = true;
  trial.Until(8s);
  for (const NodeId node : coordinators) trial.run().fleet().folder(node).full = true;
  wire::AdminRequest request;
  request.mutable_change()->mutable_floor()->set_price(0.001);
  trial.run().Ask(request, [](Time, const wire::AdminResponse& given) { EXPECT_FALSE(given.has_changed()); });
  trial.Until(12s);
  trial.Restart({trial.WorkingMatcher()});
  trial.Until(20s);
  trial.Restart(coordinators);
  trial.Until(40s);
  EXPECT_EQ(trial.Unanswered(14s, 39s), 0);
  EXPECT_LE(trial.MostLanes(2s, 39s), 1.05 * kCap);
}

TEST(Refill, DoubtsNoHostThatHasRestartedOnItsMachine) {
  Reshaping trial(Script(30s, kOneRegion), WithFirstPolicy(Cap));
  const std::vector<NodeId> coordinators = trial.All(Kind::kCoordinator);
  const std::vector<NodeId> hosts = trial.All(Kind::kHost);
  const std::vector<NodeId> restarted(hosts.begin(), hosts.begin() + 2);
  for (const NodeId node : coordinators) trial.run().fleet().folder(node).lasts = true;
  trial.Until(8s);
  trial.Kill(coordinators);
  trial.Kill(restarted);
  trial.run().fleet().store().Rewind(0);
  trial.Start(coordinators);
  trial.Until(14s);
  ASSERT_NE(trial.newest().plan().restored_version(), 0);
  trial.Start(restarted);
  trial.Until(30s);
  EXPECT_FALSE(trial.newest().census(0).has_doubted_lanes());
  EXPECT_GT(trial.Lanes(26s, 29s), 0.9 * kCap);
  EXPECT_LE(trial.MostLanes(2s, 29s), 1.05 * kCap);
}

}  // namespace
}  // namespace tariff::lab
