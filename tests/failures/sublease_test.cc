// A matcher lends its part of a cap to its hosts, while it, they or the planner come and go.

#include "failures/trial.h"

namespace tariff::lab {
namespace {

// The baselines take 1.5 lanes of a cap of 4.
constexpr std::string_view kCapped = "regions.east = { hosts = { gen2 = 10 }, budget = 0.4, rate = 500 }";
// A quarter of its hosts work.
constexpr std::string_view kTight = "regions.east = { hosts = { gen2 = 48 }, budget = 0.1, rate = 400 }";

NodeId BusiestMatcher(Trial& trial) {
  const auto answers = [&](NodeId matcher) { return trial.Metric(matcher, "tariff_matcher_answers_total"); };
  return std::ranges::max(trial.run().fleet().layout().Find(Kind::kMatcher), {}, answers);
}

TEST(Subleases, EveryBaselineIsServedForTenMinutesWithoutCoordinatorsOrTheStore) {
  Trial trial(Script(610s, "regions.east = { hosts = { gen2 = 6 }, budget = 0.3, rate = 100 }", R"(
      { at_s = 4, do = "kill", role = "store" }, { at_s = 4, do = "kill", role = "control" },
      { at_s = 100, for_s = 20, do = "pause", fraction = 0.5, pick = 1 },
      { at_s = 300, do = "kill", fraction = 0.3, pick = 2 })"));
  trial.run().RunUntil(400s);
  const std::vector<NodeId> matchers = trial.run().fleet().layout().Find(Kind::kMatcher);
  for (const NodeId matcher : matchers) trial.engine().Kill(matcher);
  trial.run().RunUntil(403s);
  for (const NodeId matcher : matchers) trial.engine().Start(matcher);
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(0s, 399500ms), 0);
  EXPECT_EQ(trial.Unanswered(404s), 0);
  EXPECT_LE(trial.Figure("region_spend_peak"), 1.05);
}

TEST(Subleases, AMatcherThatDiesOrStopsCostsNoBaseline) {
  for (const std::string_view fleet : {kCapped, kTight}) {
    for (uint64_t seed = 1; seed <= 6; ++seed) {
      Scenario scenario = Script(7s, fleet);
      scenario.seed = seed;
      Trial trial(scenario);
      trial.run().RunUntil(4s);
      seed % 2 == 0 ? trial.engine().Kill(BusiestMatcher(trial))
                    : trial.engine().Pause(BusiestMatcher(trial));
      trial.Finish();
      EXPECT_EQ(trial.Unanswered(), 0) << fleet << seed;
      EXPECT_GT(Seconds(trial.Sum(5s, 7s).spend), 2 * 0.95 * 4) << fleet << seed;
      EXPECT_LE(trial.Figure("region_spend_peak"), 1.05);
    }
  }
}

TEST(Subleases, AShardThatHasItsSecondMatcherToItselfStaysThere) {
  Trial trial(Script(11s, kCapped));
  trial.run().RunUntil(3s);
  const NodeId matcher = BusiestMatcher(trial);
  trial.engine().Kill(matcher);
  trial.run().RunUntil(5s);
  trial.engine().Start(matcher);
  trial.Finish();
  EXPECT_EQ(trial.Metric(matcher, "tariff_matcher_attached_hosts"), 0);
  EXPECT_EQ(trial.Metric(matcher, "tariff_serving"), 1);
  EXPECT_EQ(trial.Unanswered(), 0);
}

// They have been driven to their third.
TEST(Subleases, HostsThatGoBackToTheirMatcherOneByOneWorkAtOnce) {
  Trial trial(Script(11s, "cell_hosts = 5\n" + std::string(kCapped)));
  trial.run().RunUntil(3s);
  const NodeId matcher = BusiestMatcher(trial);
  trial.engine().Kill(matcher);
  trial.run().RunUntil(4s);
  for (const NodeId other : trial.run().fleet().layout().Find(Kind::kMatcher)) {
    if (other != matcher && trial.Metric(other, "tariff_matcher_attached_hosts") > 0)
      trial.engine().Kill(other);
  }
  trial.run().RunUntil(5s);
  trial.engine().Start(matcher);
  trial.Finish();
  EXPECT_GT(trial.Metric(matcher, "tariff_matcher_answers_total"), 0);
  EXPECT_EQ(trial.Unanswered(), 0);
  for (Duration from = 5s; from < 10s; from += 250ms)
    EXPECT_GT(Seconds(trial.Sum(from, from + 1s).spend), 0.85 * 4) << Seconds(from);
}

// The planner dies too late for the matchers to know of it.
TEST(Subleases, HostsThatWereAwayFindTheirFloorAndTheirMatcherWithoutAPlanner) {
  Trial trial(Script(
      10s, R"(fleet_budget = 0.5
      regions.east = { hosts = { gen2 = 6 }, rate = 300, rtt_ms = { west = 200 } }
      regions.west = { hosts = { gen2 = 6 }, rate = 300 })",
      R"({ at_s = 3, for_s = 3, do = "pause", region = "east" }, { at_s = 5.5, do = "kill", role = "control" })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(6500ms), 0);
}

TEST(Subleases, HostsDoNotLeaveAMatcherThatFailsJustAfterThePlannerHas) {
  for (const bool restarts : {false, true}) {
    for (const Duration at : {3200ms, 3600ms, 4000ms}) {
      Trial trial(Script(8s, kCapped, R"({ at_s = 3, do = "kill", role = "control" })"));
      trial.run().RunUntil(at);
      const NodeId matcher = BusiestMatcher(trial);
      restarts ? trial.engine().Kill(matcher) : trial.engine().Pause(matcher);
      trial.run().RunUntil(at + 400ms);
      restarts ? trial.engine().Start(matcher) : trial.engine().Resume(matcher);
      trial.run().Finish();
      EXPECT_EQ(trial.Unanswered(at + 1500ms), 0) << restarts << " " << Seconds(at);
    }
  }
}

TEST(Subleases, AMatcherThatDiesTwoSecondsAfterSomeOfItsHostsLeavesTheOthersTheirBaselines) {
  Trial trial(Script(8s, kCapped, R"({ at_s = 2, fraction = 0.3, do = "kill" })"));
  trial.run().RunUntil(4s);
  trial.engine().Kill(BusiestMatcher(trial));
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(5s), 0);
}

}  // namespace
}  // namespace tariff::lab
