// Where the control plane waits for longer than an operator would like.
#include <gtest/gtest-spi.h>

#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(KnownBug, AChangeWaitsWhileMostCoordinatorsAreDownThoughTheStoreIsUp) {
  Trial trial(Script(8s, kThreeRegions, R"({ at_s = 2, do = "kill", role = "control", region = "west" },
                                           { at_s = 2, do = "kill", role = "control", region = "north" })"));
  trial.run().RunUntil(4s);
  wire::AdminRequest request;
  request.mutable_change()->set_id(7);
  request.mutable_change()->mutable_budget()->set_share(0.3);
  bool acknowledged = false;
  trial.run().Ask(request,
                  [&](Time, const wire::AdminResponse& response) { acknowledged = response.has_changed(); });
  trial.run().RunUntil(7s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(acknowledged), "acknowledged");
}

TEST(KnownBug, APlannerThatDiesBeyondACutIsReplacedLate) {
  Trial trial(Script(70s, "regions.east = { hosts = { gen2 = 2 }, rate = 10 }"));
  const auto planner = [&] { return trial.run().fleet().store().newest()->plan().planner(); };
  trial.run().RunUntil(4s);
  const NodeId one = trial.Find(Kind::kCoordinator, 0), other = trial.Find(Kind::kCoordinator, 1);
  trial.engine().paths().SetLoss(
      [=](NodeId from, NodeId to) { return std::minmax(from, to) == std::minmax(one, other) ? 1.0 : 0.0; });
  // By then the one that does not plan has seen a plan arrive through the store alone.
  trial.run().RunUntil(30s);
  const std::string last = planner();
  trial.engine().Kill(trial.run().fleet().layout().nodes[one].name == last ? one : other);
  trial.run().RunUntil(35s);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(planner(), last), "planner()");
  trial.run().RunUntil(65s);
  EXPECT_NE(planner(), last);
}

}  // namespace
}  // namespace tariff::lab
