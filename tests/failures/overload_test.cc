// Prices and learned figures through overload, idleness and slowness.
#include <algorithm>

#include "failures/trial.h"

namespace tariff::lab {
namespace {

// Six hosts fit 1,800 baselines a second.
TEST(Overload, DepthGoesBeforeTheFirstRefusalAndIsBackWithinTwoSeconds) {
  Trial trial(Script(
      20s,
      R"(regions.east = { hosts = { gen2 = 6 }, rate = [[4, 300], [9, 2500], [13, 2500], [13.01, 300]] })"));
  trial.FinishAndCheck();
  EXPECT_GE(trial.Figure("goodput"), 0.97);
  Duration first_refusal = Duration::max();
  for (const RecordRow& row : trial.records()) {
    if (row.outcome == RecordRow::Outcome::kRefused) first_refusal = std::min(first_refusal, row.request.due);
  }
  ASSERT_LT(first_refusal, 9s);
  EXPECT_EQ(std::ranges::count_if(trial.records(),
                                  [&](const RecordRow& row) {
                                    return row.request.due >= first_refusal && row.request.due < 12500ms &&
                                           (row.candidates > 200 || row.model != 0);
                                  }),
            0);
  EXPECT_LE(trial.Figure("depth_back_after_overload_s"), 2);
  EXPECT_LT(trial.Sum(15s, 16s).MeanPrice(), 1.5 * trial.Sum(2s, 4s).MeanPrice());
}

TEST(Overload, DepthIsBoughtWhileTheLastBaselinesStillQueue) {
  Trial trial(Script(7s, "regions.east = { hosts = { gen2 = 12 }, rate = [[5, 4500], [5.001, 600]] }"));
  trial.run().Finish();
  EXPECT_GT(Seconds(trial.Sum(5s, 6s).spend), 0.93 * 12 * 0.9);
}

// Queues reach to the deadline here, so one baseline that runs over could make the next late.
TEST(Overload, ACappedRegionFinishesTheBaselinesThatItBegins) {
  Trial trial(Script(10s, "regions.east = { hosts = { gen2 = 6 }, budget = 0.3, rate = 900 }"));
  trial.FinishAndCheck();
  const auto expired = [](const RecordRow& row) {
    return row.outcome == RecordRow::Outcome::kRefused && row.received - row.request.due > 170ms;
  };
  EXPECT_GT(trial.Unanswered(), 2000);
  EXPECT_LT(std::ranges::count_if(trial.records(), expired), 20);
}

// A baseline that waits for a fuller call must not be taken for a failure.
TEST(Overload, BusyAcceleratorsAreNotEjected) {
  Trial trial(Script(4s, R"(
      classes.cpu = { lanes = 16, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, call_us = 100 }
      classes.gpu = { speed = { light = 10, medium = 18, large = 30, rerank = 35 }, call_us = 2000, batch_items = 16384 }
      regions.east = { hosts = { cpu = 1, gpu = 2 }, rate = 4500 })"));
  trial.FinishAndCheck();
  EXPECT_GT(Seconds(trial.Sum(1s, 4s).spend), 0.99 * 3 * 18 * 0.9);
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.85);
}

TEST(Overload, AFleetBudgetGoesWhereBaselinesAreCheapest) {
  Trial trial(Script(12s, R"(
      fleet_budget = 0.1
      classes.slow = { speed = { light = 0.5, medium = 1, large = 1, rerank = 1 } }
      classes.fast = { speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
      regions.east = { hosts = { slow = 6 }, rate = 300, rtt_ms = { west = 20 } }
      regions.west = { hosts = { fast = 6 }, rate = 300 })"));
  trial.run().Finish();
  // Even shares fit 300 baselines a second, and the best division 400.
  EXPECT_GT(trial.Sum(6s, 11s).inflow, 5 * 0.9 * 400);
}

// Hardware a twentieth as fast, with ten times the deadline, keeps the run short.
TEST(Overload, NothingDriftsInHalfAnHour) {
  Trial trial(Script(2100s, R"(
      deadline_ms = 1800
      classes.old = { speed = { light = 0.05, medium = 0.05, large = 0.05, rerank = 0.05 } }
      regions.east = { hosts = { old = 2 }, rate = [[150, 5], [151, 40], [1950, 40], [1951, 5]] })"));
  for (Duration at = 240s; at <= 1940s; at += 100s) {
    trial.run().RunUntil(at);
    EXPECT_NEAR(trial.Status().scorers(0).cost_ratio(), 1, 0.1) << Seconds(at);
  }
  trial.FinishAndCheck();
  EXPECT_GE(trial.Figure("goodput"), 0.97);
  // The hosts' budget fits 30 baselines a second.
  const auto answers = [&](Duration from) {
    return static_cast<double>(trial.Sum(from, from + 100s).inflow);
  };
  for (Duration from = 160s; from <= 1840s; from += 80s) {
    EXPECT_GT(answers(from), 0.97 * 3000) << Seconds(from);
    EXPECT_NEAR(answers(from) / answers(160s), 1, 0.02) << Seconds(from);
  }
  EXPECT_EQ(trial.Unanswered(1955s), 0);
  EXPECT_NEAR(Seconds(trial.Sum(1960s, 2100s).spend) / Seconds(trial.Sum(10s, 150s).spend), 1, 0.05);
}

TEST(Idleness, ThePriceRisesAtOnceAfterALongLull) {
  for (const std::string lull : {"0", "2"}) {
    SCOPED_TRACE(lull);
    Trial trial(Script(312s, "regions.east = { hosts = { gen2 = 6 }, rate = [[6, 300], [6.01, " + lull +
                                 "], [306, " + lull + "], [306.01, 300]] }"));
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(), 0);
    EXPECT_NEAR(trial.Sum(307s, 309s).MeanPrice() / trial.Sum(2s, 6s).MeanPrice(), 1, 0.3);
    EXPECT_GT(trial.Lift(307s, 312s), 0.9 * trial.Lift(2s, 6s));
  }
}

// At a hundredth of its speed it fits no baseline, so nothing would ever show that it has recovered.
TEST(SlowHost, CostsNoAnswerAndWinsBackItsShare) {
  for (const std::string factor : {"0.3", "0.01"}) {
    SCOPED_TRACE(factor);
    Trial trial(Script(16s, kOneRegion,
                       R"({ at_s = 3, for_s = 6, do = "slow", fraction = 0.1, factor = )" + factor + "}"));
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(), 0);
    const NodeId host = trial.Find(Kind::kHost);
    EXPECT_GT(trial.Answers(host, 12s, 16s), 0.75 * 4 * 50);
  }
}

TEST(SlowHost, IsSparedBaselinesThatItWouldOnlyJustFit) {
  Trial trial(Script(16s, std::string(kOneRegion) + "deadline_ms = 50\ncost_jitter = 0.35",
                     R"({ at_s = 3, for_s = 8, do = "slow", fraction = 0.1, factor = 0.1 })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(4s), 0);
  EXPECT_GT(trial.Answers(trial.Find(Kind::kHost), 13s, 16s), 0.75 * 3 * 50);
}

TEST(SlowHost, AWholeCellRecoversFromACrawl) {
  Trial trial(Script(14s, kOneRegion, R"({ at_s = 3, for_s = 5, do = "slow", factor = 0.01 })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Sum(0s, 14s).late, 0);
  EXPECT_EQ(trial.Unanswered(11s), 0);
}

// A baseline there takes most of the deadline, and some take more.
TEST(SlowHost, HandsBackABaselineInTimeUnderAShortDeadline) {
  Trial trial(Script(14s, R"(
      deadline_ms = 60
      cost_jitter = 0.35
      regions.east = { hosts = { gen2 = 12 }, rate = 600 })",
                     R"({ at_s = 3, for_s = 10, do = "slow", fraction = 0.3, factor = 0.07 })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
}

// Until it speaks, the matcher has only its own count of what it sent.
TEST(SlowHost, OneThatIsSlowToReadDoesNotLookIdle) {
  Trial trial(Script(4s, "regions.east = { hosts = { gen2 = 24 }, rate = 1200 }"));
  const NodeId host = trial.Find(Kind::kHost);
  trial.run().RunUntil(2s);
  trial.engine().Pause(host);
  trial.run().RunUntil(3s);
  // Every request that it was given had to be sent again. 36 arrive in one patience.
  EXPECT_THAT(trial.Metric(Kind::kMatcher, "tariff_matcher_retries_total"),
              ::testing::AllOf(::testing::Ge(1), ::testing::Le(8)));
  EXPECT_EQ(trial.Unanswered(), 0);
}

}  // namespace
}  // namespace tariff::lab
