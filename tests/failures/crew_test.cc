// A divided budget goes to as few hosts as is safe, and not to slow ones.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// The baselines take 0.27 of the budget.
constexpr std::string_view kTight = "regions.east = { hosts = { gen2 = 48 }, budget = 0.1, rate = 400 }";
constexpr std::string_view kHalf = "regions.east = { hosts = { gen2 = 10 }, budget = 0.45, rate = 500 }";

// Of `count` hosts from `first`.
int Working(Trial& trial, int first, int count, Duration from, Duration to) {
  int working = 0;
  for (int host = first; host < first + count; ++host) {
    working += trial.Answers(trial.Find(Kind::kHost, host), from, to) > 0 ? 1 : 0;
  }
  return working;
}

TEST(Crew, TakesATightBudgetAndIsSpreadOverThePool) {
  Trial trial(Script(12s, kTight));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.93) << "0.74 on all hosts";
  for (const int first : {0, 16, 32}) {
    EXPECT_THAT(Working(trial, first, 16, 6s, 12s), ::testing::AllOf(::testing::Ge(3), ::testing::Le(6)));
  }
  EXPECT_EQ(trial.Unanswered(), 0);
}

// The baselines take 0.4 of it.
TEST(Crew, TakesATightBudgetThatTheBaselinesCouldNotSpareHalfOf) {
  Trial trial(Script(12s, "regions.east = { hosts = { gen2 = 24 }, budget = 0.16, rate = 500 }"));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.95);
  for (const int first : {0, 8, 16}) {
    EXPECT_THAT(Working(trial, first, 8, 6s, 12s), ::testing::AllOf(::testing::Ge(2), ::testing::Le(4)));
  }
  EXPECT_EQ(trial.Unanswered(), 0);
}

TEST(Crew, IsEveryHostWhereTheBaselinesCouldNotSpareOne) {
  Trial trial(Script(6s, "regions.east = { hosts = { gen2 = 10 }, budget = 0.2, rate = 500 }"));
  trial.FinishAndCheck();
  EXPECT_EQ(Working(trial, 0, 10, 5s, 6s), 10);
}

TEST(Crew, IsFilledUpFromThoseThatRest) {
  Trial trial(Script(9s, kTight, R"({ at_s = 6, fraction = 0.4, do = "kill" })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(Seconds(trial.Sum(7s, 9s).spend), 2 * 0.95 * 48 * 0.1);
}

TEST(Crew, CanLoseHalfOfThePoolWhileTheCoordinatorsAreDown) {
  for (int pick = 1; pick <= 6; ++pick) {
    Trial trial(Script(8s, "regions.east = { hosts = { gen2 = 24 }, budget = 0.16, rate = 500 }",
                       R"({ at_s = 4, do = "kill", role = "control" },
                          { at_s = 5, fraction = 0.5, do = "kill", pick = )" +
                           std::to_string(pick) + " }"));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(), 0) << pick;
  }
}

TEST(Crew, StatusShowsWhoRestsAndTheBacklogOfThoseThatWork) {
  Trial trial(Script(9s, kTight));
  trial.run().RunUntil(8s);
  const wire::FleetStatus status = trial.Status();
  const wire::FleetStatus::HardwareClass& pool = status.regions(0).classes(0);
  EXPECT_EQ(pool.resting_hosts(), 48 - Working(trial, 0, 48, 7s, 8s));
  EXPECT_GT(pool.resting_hosts(), 0);
  EXPECT_GT(pool.backlog_ms(), 45) << "prices aim at 76 ms";
  EXPECT_EQ(status.laggard_count(), 0);
}

// Hosts with no work speak only when asked, and a version shifts when that is.
TEST(Crew, HostsThatRestAreNeverTakenForSilent) {
  std::string changes;
  for (int turn = 0; turn < 8; ++turn) {
    changes += "{ at_s = " + std::to_string(4 + 1.07 * turn) + R"(, do = "policy", disabled = [] },)";
  }
  Trial trial(Script(14s, kTight, changes));
  for (Duration at = 4s; at < 13s; at += 50ms) {
    trial.run().RunUntil(at);
    ASSERT_EQ(trial.Metric(Kind::kCoordinator, "tariff_class_live_hosts"), 3 * 48) << Seconds(at);
  }
}

TEST(Crew, LeavesOutSlowHostsUntilTheyRecover) {
  Trial trial(Script(22s, kHalf, R"({ at_s = 4, for_s = 8, fraction = 0.6, do = "slow", factor = 0.3 })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  Trial healthy(Script(22s, kHalf));
  healthy.FinishAndCheck();
  // The four healthy hosts cannot spend all of the budget, so one slow host stays.
  EXPECT_GT(trial.Lift(7s, 12s), 0.8 * healthy.Lift(7s, 12s));
  EXPECT_GT(trial.Lift(19s, 22s), 0.97 * healthy.Lift(19s, 22s));
}

TEST(Crew, KeepsSlowHostsIfNobodyElseCouldSpendTheirPart) {
  Trial trial(Script(10s, "regions.east = { hosts = { gen2 = 10 }, budget = 0.85, rate = 500 }",
                     R"({ at_s = 3, fraction = 0.5, do = "slow", factor = 0.5 })"));
  trial.FinishAndCheck();
  EXPECT_GT(Seconds(trial.Sum(6s, 10s).spend), 4 * 0.93 * 8.5);
}

// Their matcher must not take them for busy long after they have paid.
TEST(Crew, OverdrawnHostsDoNotIdleUnderALongDeadline) {
  Trial trial(
      Script(16s, "deadline_ms = 800\nregions.east = { hosts = { gen2 = 10 }, budget = 0.2, rate = 500 }"));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.9);
}

}  // namespace
}  // namespace tariff::lab
