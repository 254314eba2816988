// More cells than a gateway links to, and more gateways than a caller does.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// Callers are given the first 8 of the 24 gateways.
Scenario Wide(std::string_view events = "") {
  return Script(12s, R"(
      cell_hosts = 2
      min_entry_routers = 24
      regions.east = { hosts = { gen2 = 64 }, rate = 2400 })",
                events);
}

double SpendShare(const Trial& trial, Duration from, Duration to) {
  return Seconds(trial.Sum(from, to).spend) / Seconds(to - from) / (64 * 0.9);
}

TEST(ManyCells, TheGatewaysThatAreLeftTakeOverAllCallersAndCells) {
  Trial trial(Wide(R"({ at_s = 4, do = "kill", role = "router", fraction = 0.5 })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(SpendShare(trial, 6s, 12s), 0.95);
}

TEST(ManyCells, WithoutCoordinatorsTheyStillReachMostOfBoth) {
  Trial trial(Wide(R"({ at_s = 3, do = "kill", role = "control" },
                      { at_s = 4, do = "kill", role = "router", fraction = 0.5 })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(SpendShare(trial, 6s, 12s), 0.85);
}

TEST(ManyCells, GatewaysThatRunShortDoNotWaitForCellsWithNoHosts) {
  Trial trial(Script(7s, R"(
      cell_hosts = 4
      min_entry_routers = 16
      regions.east = { hosts = { gen1 = 16, gen2 = 32, gen3 = 16 }, budget = 0.54, rate = 3600 })",
                     R"({ at_s = 4, do = "kill", fraction = 0.5 })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(4500ms), 0);
}

TEST(ManyCells, GatewaysReplaceTheCellsThatTheyLose) {
  Trial trial(Wide());
  trial.run().RunUntil(4s);
  const Layout& layout = trial.run().fleet().layout();
  for (size_t cell = 0; cell < 22; ++cell) {
    for (const NodeId matcher : layout.cells[cell].matchers) trial.engine().Kill(matcher);
  }
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(7s), 0);
  for (const NodeId gateway : layout.Find(Kind::kGateway)) EXPECT_TRUE(trial.Serving(gateway)) << gateway;
}

TEST(ManyCells, ARollingRestartOfTheGatewaysCostsNoAnswer) {
  Trial trial(Wide());
  for (const NodeId gateway : trial.run().fleet().layout().Find(Kind::kGateway)) {
    trial.run().RunUntil(trial.run().now() + 100ms);
    trial.engine().Kill(gateway);
    trial.run().RunUntil(trial.run().now() + 300ms);
    trial.engine().Start(gateway);
  }
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.95);
}

}  // namespace
}  // namespace tariff::lab
