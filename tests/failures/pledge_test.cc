// Both matchers of a cell restart, and no read can be had. Hosts that ran on are their witnesses.

#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kTwoRegions = R"(
    regions.east = { hosts = { gen2 = 6 }, rate = 150, rtt_ms = { west = 30 } }
    regions.west = { hosts = { gen2 = 6 }, rate = 150 })";
constexpr std::string_view kNoCoordinator = R"({ at_s = 2, do = "kill", role = "control" },)";

void RestartMatchers(Reshaping& trial, Duration down) {
  for (const NodeId matcher : trial.cell(0).matchers) trial.engine().Kill(matcher);
  trial.Until(trial.run().now() + down);
  for (const NodeId matcher : trial.cell(0).matchers) trial.engine().Start(matcher);
}

// East takes the store's majority and half of the coordinators with it.
TEST(Pledges, RoutersThatRestartAfterOneOfTwoRegionsIsLostServeAgain) {
  Trial trial(Script(7s, kTwoRegions, R"({ at_s = 2, do = "kill", role = "all", region = "east" },
      { at_s = 4, for_s = 0.2, do = "kill", role = "router", region = "west" })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(3s, 3700ms), 0);
  EXPECT_EQ(trial.Unanswered(6s), 0);
}

TEST(Pledges, MatchersThatKeepRestartingWhileNoCoordinatorRunsServeAgainThoughSomeHostsAreDead) {
  Reshaping trial(Script(50s, kOneRegion, kNoCoordinator));
  trial.Until(1s);
  trial.Edit([](wire::Policy& policy) { policy.set_host_budget(0.9); });
  trial.Until(3s);
  for (const int host : {0, 1}) trial.engine().Kill(trial.Find(Kind::kHost, host));
  for (const Duration down : {Duration(100ms), Duration(8s), Duration(1s), Duration(5s)}) {
    RestartMatchers(trial, down);
    const Duration back = trial.run().now() + 1500ms;
    trial.Until(back + 3s);
    EXPECT_EQ(trial.Unanswered(back, back + 2500ms), 0) << Seconds(down);
  }
  trial.Finish();
  EXPECT_EQ(trial.Figure("host_version_reversions"), 0);
}

TEST(Pledges, HalfOfTheHostsAreTooFew) {
  Reshaping trial(Script(8s, kOneRegion, kNoCoordinator));
  trial.Until(3s);
  for (const int host : {0, 1, 2}) trial.engine().Kill(trial.Find(Kind::kHost, host));
  RestartMatchers(trial, 100ms);
  trial.Until(7s);
  EXPECT_FALSE(trial.Serving(trial.cell(0).matchers[0]));
}

}  // namespace
}  // namespace tariff::lab
