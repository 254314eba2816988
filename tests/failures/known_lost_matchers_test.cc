// Known bugs of hosts that lose their matchers.
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

// A host links to two matchers, and dials a third only once it has given both up.
TEST(KnownBugOfLostMatchers, TwoOfFourThatPauseTogetherCostRequests) {
  int64_t most = 0;
  for (const size_t other : {1, 2, 3}) {
    Reshaping trial(Script(9s, "cell_hosts = 6\nregions.east = { hosts = { gen2 = 12 }, rate = 300 }"));
    trial.Until(7s);
    std::vector<NodeId> matchers = trial.run().fleet().layout().Find(Kind::kMatcher);
    std::ranges::stable_sort(matchers, {},
                             [&](NodeId id) { return -trial.Metric(id, "tariff_matcher_attached_hosts"); });
    for (const NodeId matcher : {matchers[0], matchers[other]}) trial.engine().Pause(matcher);
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(8s), 0);
    most = std::max(most, trial.Unanswered(6s));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(most, 2), "most");
}

// Its vow keeps the change from it. See journal/limits-of-floors.md.
TEST(KnownBugOfLostMatchers, AHostThatLosesAllThatItKnowsStopsIfAChangeComes) {
  Reshaping trial(Script(11s, "cell_hosts = 3\nregions.east = { hosts = { gen2 = 6 }, rate = 200 }"));
  const NodeId host = trial.cell(0).hosts[0];
  for (const NodeId matcher : trial.cell(1).matchers) trial.engine().Kill(matcher);
  trial.Until(3s);
  trial.Partition({trial.cell(0).matchers[0], trial.cell(0).matchers[1]});
  for (const NodeId matcher : trial.cell(1).matchers) trial.engine().Start(matcher);
  trial.Edit([](wire::Policy& policy) { policy.set_host_budget(0.8); });
  trial.Until(6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(trial.Serving(host)), "Serving");
  trial.Until(10s);
  EXPECT_TRUE(trial.Serving(host));
}

// The matcher may be serving the other half.
TEST(KnownBugOfLostMatchers, WithoutAPlannerOneThatDiesWithHalfOfItsHostsLeavesTheOthersNothing) {
  Reshaping trial(
      Script(12s, "regions.east = { hosts = { gen2 = 6 }, rate = 100, budget = 0.5 }",
             R"({ at_s = 5, do = "kill", role = "control" }, { at_s = 7, do = "kill", fraction = 0.5 })"));
  trial.Until(6900ms);
  const bool first = trial.Metric(trial.Find(Kind::kMatcher), "tariff_matcher_attached_hosts") > 0;
  trial.Until(7s);
  trial.engine().Kill(trial.Find(Kind::kMatcher, first ? 0 : 1));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(2s, 6500ms), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Unanswered(10s), 0), "Unanswered");
}

int64_t UnansweredIfTheNewMatcherDiesWithThePlanner(Duration after) {
  Reshaping trial(
      Script(14s, "cell_hosts = 6\nregions.east = { hosts = { gen2 = 12 }, rate = 100, budget = 0.5 }"));
  std::vector<NodeId> matchers = trial.All(Kind::kMatcher);
  const auto take_working = [&] {
    const NodeId working = std::ranges::max(
        matchers, {}, [&](NodeId id) { return trial.Metric(id, "tariff_matcher_attached_hosts"); });
    std::erase(matchers, working);
    return working;
  };
  trial.Until(6s);
  trial.Stop({take_working()});
  trial.Until(6500ms + after);
  trial.Kill(trial.All(Kind::kCoordinator));
  trial.Kill({take_working()});
  trial.run().Finish();
  return trial.Unanswered(12s);
}

// Hosts that have just moved hold no will of their new matcher's to take to an heir (rule 14).
TEST(KnownBugOfLostMatchers, OneThatDiesWithThePlannerJustAfterItsHostsCameLeavesThemNothing) {
  EXPECT_EQ(UnansweredIfTheNewMatcherDiesWithThePlanner(2s), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(UnansweredIfTheNewMatcherDiesWithThePlanner(250ms), 0), "Unanswered");
}

// The census may have dropped them with the host that was replaced (budget/fence.h).
TEST(KnownBugOfLostMatchers, HostsThatWereCutOffBeforeANodeWasReplacedAreFencedOut) {
  Reshaping trial(Script(81s, "regions.east = { hosts = { gen2 = 6 }, rate = 20 }",
                         R"({ at_s = 75, do = "kill", role = "control" })"));
  const NodeId spare = trial.Find(Kind::kHost);
  trial.Until(3s);
  trial.Partition({trial.cell(0).hosts.begin() + 1, trial.cell(0).hosts.end()});
  trial.Restart({spare});
  trial.Until(75s);
  trial.Kill({spare});
  trial.Until(77s);
  trial.Partition({});
  trial.run().Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Unanswered(80s), 0), "Unanswered");
}

// The new planner finds no rolls, so the dead matcher may have a lease on the whole cap.
TEST(KnownBugOfLostMatchers, NewHostsWaitOutALeaseIfOneStaysDownWhileTheCoordinatorsRestart) {
  Reshaping trial(Script(15s, "regions.east = { hosts = { gen2 = 6 }, rate = 300, budget = 0.8 }"));
  const NodeId host = trial.Find(Kind::kHost);
  trial.Until(3s);
  trial.Stop({host});
  trial.Until(5s);
  trial.Kill({trial.Find(Kind::kMatcher, trial.WorkingMatcher() == trial.Find(Kind::kMatcher) ? 1 : 0)});
  trial.Restart(trial.All(Kind::kCoordinator));
  trial.Start({host});
  trial.run().Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(trial.Answers(host, 9s, 11s), 0), "Answers");
  EXPECT_GT(trial.Answers(host, 14s, 15s), 0);
}

}  // namespace
}  // namespace tariff::lab
