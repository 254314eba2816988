// Nodes restart while no read can be had. Those that ran on are their witnesses.
#include <gtest/gtest-spi.h>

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
TEST(Assurances, RoutersThatRestartAfterOneOfTwoRegionsIsLostServeAgain) {
  Trial trial(Script(7s, kTwoRegions, R"({ at_s = 2, do = "kill", role = "all", region = "east" },
      { at_s = 4, for_s = 0.2, do = "kill", role = "router", region = "west" })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(3s, 3700ms), 0);
  EXPECT_EQ(trial.Unanswered(6s), 0);
}

TEST(Assurances, MatchersThatKeepRestartingWhileNoCoordinatorRunsServeAgainThoughSomeHostsAreDead) {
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

TEST(Assurances, HalfOfTheHostsAreTooFew) {
  Reshaping trial(Script(8s, kOneRegion, kNoCoordinator));
  trial.Until(3s);
  for (const int host : {0, 1, 2}) trial.engine().Kill(trial.Find(Kind::kHost, host));
  RestartMatchers(trial, 100ms);
  trial.Until(7s);
  EXPECT_FALSE(trial.Serving(trial.cell(0).matchers[0]));
}

TEST(Assurances, AllMatchersCanRestartAtOnce) {
  Reshaping trial(Script(8s, kOneRegion, kNoCoordinator));
  trial.Until(3s);
  RestartMatchers(trial, 0s);
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(2s, 2700ms), 0);
  EXPECT_EQ(trial.Unanswered(4500ms), 0);
}

TEST(Vows, AllHostsCanRestartAgainAndAgain) {
  Trial trial(Script(14s, kOneRegion, std::string(kNoCoordinator) + R"(
      { at_s = 3, for_s = 0.2, do = "kill" }, { at_s = 6, for_s = 4, do = "kill" })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(4s, 5700ms), 0);
  EXPECT_EQ(trial.Unanswered(11s), 0);
}

// Its contacts miss a change that it takes from other matchers, and are all that its successor can reach.
TEST(Vows, AHostThatHasGoneElsewhereServesOnNoEarlierVersion) {
  for (const bool restarts_before : {false, true}) {
    for (const Duration apart : {1500ms, 3000ms, 7000ms}) {
      SCOPED_TRACE(testing::Message() << restarts_before << " " << Seconds(apart));
      Reshaping trial(
          Script(apart + 7s, "cell_hosts = 3\nregions.east = { hosts = { gen2 = 6 }, rate = 200 }"));
      const NodeId host = trial.cell(0).hosts[0];
      const auto restart = [&] {
        trial.engine().Kill(host);
        trial.engine().Start(host);
      };
      for (const NodeId matcher : trial.cell(1).matchers) trial.engine().Kill(matcher);
      trial.Until(3s);
      std::set<sim::MachineId> island(trial.cell(0).matchers.begin(), trial.cell(0).matchers.end());
      trial.Partition(island);
      for (const NodeId matcher : trial.cell(1).matchers) trial.engine().Start(matcher);
      if (restarts_before) restart();
      trial.Edit([](wire::Policy& policy) { policy.set_host_budget(0.8); });
      trial.Until(3s + apart);
      const double before = trial.Metric(host, "tariff_version");
      const bool has_it = before >= static_cast<double>(trial.newest().change().version());
      EXPECT_EQ(has_it, apart > 5s);
      EXPECT_TRUE(has_it || apart < 2s || !trial.Serving(host));
      island.insert(host);
      trial.Partition(island);
      restart();
      trial.Until(6s + apart);
      EXPECT_TRUE(!trial.Serving(host) || trial.Metric(host, "tariff_version") >= before);
    }
  }
}

// Its predecessor may have been free to go to a matcher that these have never heard of.
TEST(KnownBug, AHostThatIsAwayForLongerThanItsVowNeedsARead) {
  Trial trial(Script(12s, kOneRegion, std::string(kNoCoordinator) + R"(
      { at_s = 3, for_s = 6, do = "kill", fraction = 0.17 })"));
  trial.FinishAndCheck();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(trial.Answers(trial.Find(Kind::kHost), 10s, 12s), 0), "Answers");
}

}  // namespace
}  // namespace tariff::lab
