// Both matchers of a cell restart, and no read can be had. Hosts that ran on are their witnesses.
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

// The hosts of a cell and a gateway miss a cut that its matchers take. Those then restart on the hosts' side.
// Returns whether the hosts work there on an allowance that the plan no longer counts.
bool SpendsWhatWasGivenAway(
    Duration cut_off_for, bool restarted_before, const Edit& lie = [](auto&) {}) {
  std::deque<Liar> liars;
  sim::Options options;
  options.parts.host = [&](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                           Ledger* ledger) {
    return MakeHost(std::move(config), liars.emplace_back(network, lie), ranker, lanes, ledger);
  };
  Reshaping trial(
      Script(cut_off_for + 9s, "cell_hosts = 3\nregions.east = { hosts = { gen2 = 6 }, rate = 200 }"),
      options);
  trial.Until(3s);
  const Cell& cell = trial.cell(0);
  std::set<sim::MachineId> island(cell.hosts.begin(), cell.hosts.end());
  island.insert(trial.Find(Kind::kGateway));
  trial.Partition(island);
  trial.Edit([](wire::Policy& policy) { policy.set_fleet_budget(0.3); });
  if (restarted_before) RestartMatchers(trial, 100ms);
  trial.Until(3s + cut_off_for);
  const bool held = std::ranges::any_of(trial.newest().plan().holds(), [&](const wire::Plan::Hold& hold) {
    return hold.cell() == cell.name && hold.granted().allowance() == trial.newest().policy().host_budget();
  });
  EXPECT_TRUE(!held || cut_off_for < 12s);
  for (const NodeId matcher : cell.matchers) trial.engine().Kill(matcher);
  island.insert(cell.matchers.begin(), cell.matchers.end());
  trial.Partition(island);
  RestartMatchers(trial, 100ms);
  trial.run().Finish();
  return !held && trial.Answers(cell.hosts[0], 4s + cut_off_for, 1h) > 0;
}

TEST(Pledges, KeepTheAllowanceOfSilentHostsUntilTheyHaveRunOutAndNoLonger) {
  for (const bool restarted : {false, true}) {
    for (const Duration cut_off_for : {2s, 5s, 8s, 9s, 10s, 11s, 13s})
      EXPECT_FALSE(SpendsWhatWasGivenAway(cut_off_for, restarted)) << Seconds(cut_off_for) << restarted;
  }
  EXPECT_TRUE(SpendsWhatWasGivenAway(13s, false, [](wire::Message& message) {
    if (message.beat().has_pledge()) message.mutable_beat()->mutable_pledge()->set_lasts_us(1);
  }));
}

int64_t UnansweredAfterARestart(std::string_view fleet, Duration down) {
  Reshaping trial(Script(down + 7s, fleet, kNoCoordinator));
  trial.Until(3s);
  RestartMatchers(trial, down);
  trial.run().Finish();
  return trial.Unanswered(down + 5s);
}

// As in an autoscaled cell. A restarted matcher cannot tell a vacant number from a host that is cut off.
TEST(KnownBug, MatchersThatRestartWithoutAReadServeNothingInACellThatIsHalfEmpty) {
  Reshaping trial(Script(8s, kOneRegion, kNoCoordinator),
                  WithFirstPolicy([](wire::Policy& policy) { FirstPool(policy, 0).set_count(12); }));
  trial.Until(3s);
  RestartMatchers(trial, 1s);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(2s, 2700ms), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Unanswered(6s), 0), "Unanswered");
}

// Their predecessors may only have been cut off from the hosts, and have given their allowance away.
TEST(KnownBug, MatchersThatRestartWithoutAReadServeNothingUnderADividedBudgetOrAfterTenSeconds) {
  const int64_t divided = UnansweredAfterARestart("fleet_budget = 0.6" + std::string(kOneRegion), 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(divided, 0), "divided");
  const int64_t late = UnansweredAfterARestart(kOneRegion, 11s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "late");
}

}  // namespace
}  // namespace tariff::lab
