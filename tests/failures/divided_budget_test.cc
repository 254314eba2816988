// Budgets below what the hosts could spend, which have to move when hosts fall silent or return.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// The baselines take 56% of the budget, so they do not fit in the survivors' own part of it.
TEST(DividedBudget, ASilentHostsAllowanceIsLentOnWithinASecond) {
  for (const std::string fault : {R"("isolate", from = "everyone")", R"("pause")", R"("kill")"}) {
    SCOPED_TRACE(fault);
    Trial trial(Script(11s, "regions.east = { hosts = { gen2 = 10 }, budget = 0.4, rate = 750 }",
                       "{ at_s = 3, for_s = 4, fraction = 0.5, do = " + fault + " }"));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(4s), 0);
    EXPECT_GT(Seconds(trial.Sum(4s, 5s).spend), 0.95 * 4);
    EXPECT_GT(Seconds(trial.Sum(7s, 11s).spend), 0.9 * 4 * 4);
  }
}

TEST(DividedBudget, LendingNeedsNeitherTheStoreNorTheCoordinators) {
  for (const std::string fault : {"kill", "pause"}) {
    SCOPED_TRACE(fault);
    Trial trial(
        Script(7s, "regions.east = { hosts = { gen2 = 10 }, budget = 0.4, rate = 500 }",
               R"({ at_s = 3, do = "pause", role = "store" }, { at_s = 3, do = "kill", role = "control" },
                          { at_s = 5, fraction = 0.5, do = ")" +
                   fault + R"(" })"));
    trial.FinishAndCheck();
    EXPECT_GT(Seconds(trial.Sum(5250ms, 6250ms).spend), 0.95 * 4);
  }
}

TEST(DividedBudget, RequestsAreCountedOnceWhileGatewaysChangeMatchers) {
  for (const uint64_t seed : {201, 701, 901, 1001, 1401, 1701}) {
    Scenario scenario = Script(16s, "regions.east = { hosts = { gen2 = 20 }, budget = 0.4, rate = 1000 }", R"(
        { at_s = 10, for_s = 3, fraction = 0.3, do = "kill", pick = 2 },
        { at_s = 14, fraction = 0.5, do = "kill", pick = 3 })");
    scenario.seed = seed;
    Trial trial(scenario);
    for (Duration time = 9s; time < 16s; time += 50ms) {
      trial.run().RunUntil(time);
      ASSERT_NEAR(trial.run().fleet().store().newest()->plan().regions(0).demand(), 1000, 300) << seed;
    }
  }
}

TEST(DividedBudget, HostsThatComeAndGoCauseNoWriteToTheStore) {
  Trial trial(Script(18s, "regions.east = { hosts = { gen2 = 20 }, budget = 0.4, rate = 1000 }", R"(
      { at_s = 8, for_s = 1, fraction = 0.1, do = "kill", pick = 1 },
      { at_s = 10, for_s = 3, fraction = 0.3, do = "kill", pick = 2 },
      { at_s = 14, fraction = 0.5, do = "kill", pick = 3 })"));
  trial.run().RunUntil(7900ms);
  const Version before = trial.run().fleet().store().newest()->version();
  trial.run().RunUntil(17s);
  EXPECT_EQ(Number(trial.run().fleet().store().newest()->version()), Number(before));
  trial.FinishAndCheck();
  EXPECT_GT(Seconds(trial.Sum(15s, 17s).spend), 2 * 0.95 * 8);
}

// The survivor cannot tell whether its partner still feeds the silent hosts.
TEST(DividedBudget, LoansEndWhenAMatcherFallsSilentAndResumeWhenItIsBack) {
  for (const int seat : {0, 1}) {
    SCOPED_TRACE(seat);
    Trial trial(Script(11s, "regions.east = { hosts = { gen2 = 10 }, budget = 0.4, rate = 400 }",
                       R"({ at_s = 2, fraction = 0.3, do = "kill" })"));
    trial.run().RunUntil(4s);
    trial.engine().Kill(trial.Find(Kind::kMatcher, seat));
    trial.run().RunUntil(7s);
    trial.engine().Start(trial.Find(Kind::kMatcher, seat));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(), 0);
    EXPECT_GT(Seconds(trial.Sum(9s, 11s).spend), 2 * 0.95 * 4);
  }
}

// On this seed it meets its standby before most of the hosts.
TEST(DividedBudget, ARestartedOwnerTakesNoShareFromHostsThatItHasYetToMeet) {
  Scenario scenario = Script(9s, "regions.east = { hosts = { gen2 = 10 }, budget = 0.4, rate = 400 }",
                             R"({ at_s = 2, fraction = 0.3, do = "kill" })");
  scenario.seed = 501;
  Trial trial(scenario);
  trial.run().RunUntil(4s);
  trial.engine().Kill(trial.Find(Kind::kMatcher));
  trial.run().RunUntil(7s);
  trial.engine().Start(trial.Find(Kind::kMatcher));
  trial.FinishAndCheck();
  EXPECT_GT(Seconds(trial.Sum(7s, 7500ms).spend), 0.85 * 0.5 * 7 * 0.4);
}

// Hosts that are cut off have work in hand for much longer than that.
TEST(DividedBudget, LendingDoesNotWaitForALongDeadline) {
  Trial trial(Script(8s,
                     "deadline_ms = 2000\nregions.east = { hosts = { gen2 = 10 }, budget = 0.4, rate = 400 }",
                     R"({ at_s = 4, fraction = 0.5, do = "isolate", from = "everyone" })"));
  trial.FinishAndCheck();
  EXPECT_GT(Seconds(trial.Sum(5s, 6s).spend), 0.9 * 4);
}

// They hear that they were excluded only after their leases have ended, and cannot spend what accrued
// between.
TEST(DividedBudget, HostsThatReturnRefuseOnlyWhatTheirLedgersHaveNoRoomFor) {
  Trial trial(Script(6s,
                     "deadline_ms = 500\nregions.east = { hosts = { gen2 = 6 }, budget = 0.1, rate = 400 }",
                     R"({ at_s = 2.75, for_s = 0.3, fraction = 0.5, do = "isolate", from = "everyone" })"));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Figure("host_refusals_checked"), 100);
}

// Each request takes several leases' worth of the allowance, and no other comes meanwhile.
TEST(DividedBudget, AHostAsksForTheLeaseThatLongWorkNeeds) {
  Trial trial(
      Script(20s, "deadline_ms = 3000\nregions.east = { hosts = { gen1 = 4 }, budget = 0.2, rate = 1 }"));
  trial.FinishAndCheck();
  EXPECT_THAT(trial.Figure("latency_p99_ms"), ::testing::AllOf(::testing::Gt(1000), ::testing::Lt(2000)));
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.8);
}

TEST(DividedBudget, ReturnedHostsRestUntilTheyAreNeeded) {
  Trial trial(Script(12s,
                     "regions.east = { hosts = { gen2 = 10 }, budget = 0.3, rate = [[8, 900], [8.1, 300]] }",
                     R"({ at_s = 3, for_s = 2, fraction = 0.3, do = "kill" },
                        { at_s = 9, do = "budget", region = "east", value = 0.85 })"));
  trial.FinishAndCheck();
  const NodeId returned = trial.Find(Kind::kHost);
  EXPECT_EQ(trial.Unanswered(4s), 0);
  EXPECT_EQ(trial.Answers(returned, 5s, 8s), 0);
  EXPECT_GT(trial.Answers(returned, 10s, 11s), 0);
}

TEST(DividedBudget, SilentHostsKeepWhatNobodyElseCanSpend) {
  Trial trial(Script(9s, "regions.east = { hosts = { gen2 = 10 }, budget = 0.7, rate = 500 }",
                     R"({ at_s = 3, for_s = 3, fraction = 0.6, do = "pause" },
                        { at_s = 5, do = "kill", role = "control" })"));
  trial.FinishAndCheck();
  EXPECT_GT(Seconds(trial.Sum(7s, 9s).spend), 2 * 0.85 * 7);
}

// The old hosts serve a baseline at 0.7 of the others' speed, and all else at less.
constexpr std::string_view kMixed = R"(
  fleet_budget = 0.3
  regions.east = { hosts = { gen1 = 8, gen2 = 8, gen3 = 4 }, rate = 1000 }
)";

TEST(DividedBudget, AClassThatIsWorthLeastGetsNothingAndStaysReady) {
  Trial trial(Script(12s, kMixed));
  trial.run().RunUntil(11s);
  const NodeId old = trial.Find(Kind::kHost);
  EXPECT_TRUE(trial.Serving(old));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Answers(old, 0s, 1s), 0);
  EXPECT_EQ(trial.Answers(old, 3s, 12s), 0);
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.95);
}

TEST(DividedBudget, AClosedClassTakesOverWhenTheOthersDie) {
  Trial trial(Script(
      9s, kMixed, R"({ at_s = 4, do = "kill", class = "gen2" }, { at_s = 4, do = "kill", class = "gen3" })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Answers(trial.Find(Kind::kHost), 3s, 3800ms), 0);
  EXPECT_EQ(trial.Unanswered(5s), 0);
}

TEST(DividedBudget, ACellThatWasWhollySilentServesAgainWithoutThePlanner) {
  for (const std::string fleet : {"regions.east = { hosts = { gen2 = 6 }, budget = 0.5, rate = 300 }",
                                  R"(fleet_budget = 0.5
      regions.east = { hosts = { gen2 = 6 }, rate = 300, rtt_ms = { west = 200 } }
      regions.west = { hosts = { gen2 = 6 }, rate = 300 })"}) {
    SCOPED_TRACE(fleet);
    Trial trial(Script(10s, fleet, R"({ at_s = 3, for_s = 3, do = "pause", region = "east" },
                                      { at_s = 5.5, do = "kill", role = "control" })"));
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(6500ms), 0);
  }
}

// The cut leaves room for 60% of the baselines. A fraction of 0.99 takes all of a kind here, and yet does not
// put off the time at which the checker holds the fleet to the cut.
TEST(DividedBudget, ACutStopsDepthAndBindsBaselinesAtOnce) {
  for (
      const std::string fault :
      {"", R"(, { at_s = 4.2, for_s = 4, do = "kill", role = "control" })",
       R"(, { at_s = 4.2, for_s = 4, fraction = 0.99, do = "kill", role = "control" })",
       R"(, { at_s = 4.2, for_s = 4, fraction = 0.99, do = "isolate", role = "router", from = "control" })"}) {
    SCOPED_TRACE(fault);
    Trial trial(Script(10s, "regions.east = { hosts = { gen2 = 6 }, rate = 900 }",
                       R"({ at_s = 4, do = "budget", value = 0.27 })" + fault));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(0s, 4s), 0);
    EXPECT_TRUE(std::ranges::none_of(trial.records(), [](const RecordRow& row) {
      return row.request.due >= 5s && row.request.due < 6s &&
             (row.candidates > 200 || row.model > 0 || row.rerank);
    }));
    EXPECT_LT(Seconds(trial.Sum(4250ms, 5250ms).spend), 1.05 * 0.27 * 6);
  }
}

// Work that the owner hands back goes to the standby, which must not renew the silent hosts' leases with it.
TEST(DividedBudget, GoodputHoldsThoughHalfOfTheHostsFailEverySecond) {
  std::string events;
  for (int turn = 0; turn < 20; ++turn) {
    events += "{ at_s = " + std::to_string(2 + turn) + ", pick = " + std::to_string(turn) +
              R"(, for_s = 0.5, fraction = 0.5, do = "pause" },)";
  }
  Trial trial(Script(22s, "regions.east = { hosts = { gen2 = 8 }, budget = 0.2, rate = 570 }", events));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Figure("goodput"), 0.95);
}

// They run for too little of the time to spend their shares, and their queues are long for that reason.
TEST(DividedBudget, HostsThatStallAreSeldomSaidToBeAtTheirLimit) {
  Trial trial(Script(8s,
                     R"(
      deadline_ms = 60
      cell_hosts = 4
      regions.east = { hosts = { gen1 = 4, gen2 = 8, gen3 = 4 }, budget = 0.4, rate = 1000 })",
                     R"({ at_s = 3, do = "stall", length_ms = [10, 40], share = 0.7 })"));
  trial.Finish();
  EXPECT_GT(trial.Figure("refused"), 200);
  EXPECT_LT(trial.Figure("hard_limit_falsely_named"), 0.05 * trial.Figure("refused"));
}

// Silences of about the time that lending takes, so that hosts return at every stage of it.
TEST(DividedBudget, HoldsInEveryWindowWhileFullHostsComeAndGo) {
  std::string events;
  for (int turn = 0; turn < 10; ++turn) {
    events += "{ at_s = " + std::to_string(2 + 1.9 * turn) +
              ", for_s = " + std::to_string(0.5 + 0.08 * turn) +
              (turn % 2 == 0 ? R"(, do = "pause")" : R"(, do = "isolate", from = "everyone")") +
              ", fraction = 0.5 },";
  }
  Trial trial(Script(22s, "regions.east = { hosts = { gen2 = 6 }, budget = 0.3, rate = 900 }", events));
  trial.FinishAndCheck();
  EXPECT_THAT(trial.Figure("region_spend_peak"), ::testing::AllOf(::testing::Gt(1), ::testing::Le(1.05)));
}

}  // namespace
}  // namespace tariff::lab
