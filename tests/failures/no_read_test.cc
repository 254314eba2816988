// Nodes restart while no read can be had. Those that ran on are their witnesses.
#include <gtest/gtest-spi.h>

#include <deque>

#include "failures/liar.h"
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

TEST(Assurances, AreNotNeededFromHostsThatAreExpectedAndNeverStarted) {
  Reshaping trial(Script(8s, kOneRegion, kNoCoordinator),
                  WithFirstPolicy([](wire::Policy& policy) { ExpectHosts(policy, kEast, 12); }));
  trial.Until(3s);
  RestartMatchers(trial, 1s);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(2s, 2700ms), 0);
  EXPECT_EQ(trial.Unanswered(6s), 0);
}

// A region's hosts and a gateway miss a cut that its matchers take. Those then restart on the hosts' side.
// Returns whether the hosts work there, on an allowance that nobody makes up for.
bool SpendsWhatWasGivenAway(
    Duration cut_off_for, bool restarted_before, const Edit& lie = [](auto&) {}) {
  std::deque<Liar> liars;
  sim::Options options;
  options.parts.host = [&](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                           Ledger* ledger) {
    return MakeHost(std::move(config), liars.emplace_back(network, lie), ranker, lanes, ledger);
  };
  Reshaping trial(Script(cut_off_for + 9s, R"(
      regions.east = { hosts = { gen2 = 3 }, rate = 100, rtt_ms = { west = 1 } }
      regions.west = { hosts = { gen2 = 3 }, rate = 100 })"),
                  options);
  trial.Until(3s);
  const Cell& cell = trial.cell(0);
  std::set<sim::MachineId> island(cell.hosts.begin(), cell.hosts.end());
  island.insert(trial.Find(Kind::kGateway));
  trial.Partition(island);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(0.3); });
  if (restarted_before) RestartMatchers(trial, 100ms);
  trial.Until(3s + cut_off_for);
  const auto held = [&] { return trial.Status().regions(kEast).stranded() > 1.5; };
  EXPECT_TRUE(!held() || cut_off_for < 12s);
  trial.Kill(cell.matchers);
  trial.CutOffCell(0);
  RestartMatchers(trial, 100ms);
  trial.run().Finish();
  return !held() && trial.Answers(cell.hosts[0], 4s + cut_off_for, 1h) > 0;
}

TEST(Assurances, KeepTheAllowanceOfSilentHostsUntilTheyHaveRunOutAndNoLonger) {
  for (const bool restarted : {false, true}) {
    for (const Duration cut_off_for : {2s, 5s, 8s, 9s, 10s, 11s, 13s})
      EXPECT_FALSE(SpendsWhatWasGivenAway(cut_off_for, restarted)) << Seconds(cut_off_for) << restarted;
  }
}

TEST(WeakenedAssurances, AreCaughtIfTheyNeverAgeOrIfAnyHostVouches) {
  EXPECT_TRUE(SpendsWhatWasGivenAway(13s, false, [](wire::Message& message) {
    if (message.beat().has_uncapped()) message.mutable_beat()->mutable_uncapped()->set_age_us(1);
  }));
  EXPECT_TRUE(SpendsWhatWasGivenAway(13s, false, [](wire::Message& message) {
    if (message.has_beat()) message.mutable_beat()->set_trusted(true);
  }));
}

int64_t UnansweredAfterARestart(std::string_view fleet, Duration down) {
  Reshaping trial(Script(down + 7s, fleet, kNoCoordinator));
  trial.Until(3s);
  RestartMatchers(trial, down);
  trial.run().Finish();
  return trial.Unanswered(down + 5s);
}

TEST(Escrows, LetAllMatchersRestartUnderACapWithoutARead) {
  EXPECT_EQ(UnansweredAfterARestart("fleet_budget = 0.6" + std::string(kOneRegion), 1s), 0);
}

// Their predecessors may only have been cut off from the hosts, and have confirmed a first cut.
TEST(KnownBug, MatchersThatAreAllDownForOverTenSecondsNeedARead) {
  const int64_t late = UnansweredAfterARestart(kOneRegion, 11s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "late");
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
