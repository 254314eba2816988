// Goodput under an operator's cut to below the baselines' cost.
#include <gtest/gtest-spi.h>

#include <map>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "failures/other_seeds.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// A fraction of 0.99 takes every coordinator, and yet does not put off the time at which a cut is due.
constexpr std::string_view kNoPlanner = R"(, { at_s = 4.3, do = "kill", role = "control", fraction = 0.99 })";

std::string CutTo(double budget, std::string_view more = "") {
  return absl::StrFormat(R"({ at_s = 4, do = "budget", value = %f }%s)", budget, std::string(more));
}

// The baselines take 0.06 of the lanes. Spread evenly, a tenth of that is too little for any host to run one.
TEST(DeepCut, ATinyBudgetGoesToFewHostsWithOrWithoutThePlanner) {
  for (const double budget : {0.012, 0.006}) {
    for (const std::string_view fault : {std::string_view(), kNoPlanner}) {
      SCOPED_TRACE(CutTo(budget, fault));
      Trial trial(Script(12s, "regions.east = { hosts = { gen2 = 10 }, rate = 200 }", CutTo(budget, fault)));
      trial.FinishAndCheck();
      EXPECT_GT(trial.Figure("goodput"), 0.97);
    }
  }
}

// The class that is worth most for depth is the slowest at baselines, and the west has no other.
constexpr std::string_view kUnlike = R"(
  classes.deep = { lanes = 2, speed = { light = 0.6, medium = 3, large = 4, rerank = 4 } }
  classes.quick = { lanes = 1, speed = { light = 1.6, medium = 0.5, large = 0.4, rerank = 0.4 } }
  regions.east = { hosts = { deep = 2, quick = 5 }, rate = 900, rtt_ms = { west = 70 } }
  regions.west = { hosts = { deep = 2 }, rate = 400 }
)";

TEST(DeepCut, GoesToTheClassAndRegionThatAnswerTheMostWithOrWithoutThePlanner) {
  for (const std::string_view fault : {std::string_view(), kNoPlanner}) {
    SCOPED_TRACE(fault);
    Trial trial(Script(11s, kUnlike, CutTo(0.08, fault)));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(0s, 3800ms), 0);
    EXPECT_GT(trial.Figure("goodput"), 0.97);
  }
}

// The baselines would take 0.8 of an even cut. They outgrow it a second later, so the planner would have
// to move lane time to the quicker class just when none can be spared.
Scenario RiseAfterACutWithLittleToSpare(double cut = 0.074) {
  constexpr std::string_view kFleet = R"(
    deadline_ms = 90
    host_budget = 0.6
    classes.cpu = { lanes = 2, speed = { light = 1.1, medium = 2, large = 3.2, rerank = 5.4 } }
    classes.tpu = { lanes = 4, speed = { light = 1.5, medium = 2.4, large = 3.9, rerank = 6.7 } }
    regions.pune = { hosts = { cpu = 10, tpu = 3 }, rate = 720, rtt_ms = { oslo = 42, perth = 29, accra = 20 } }
    regions.oslo = { hosts = { cpu = 14 }, rate = [[5.2, 470], [5.7, 1100]], rtt_ms = { perth = 17, accra = 28 } }
    regions.perth = { hosts = { cpu = 6, tpu = 3 }, rate = 1100, rtt_ms = { accra = 16 } }
    regions.accra = { hosts = { cpu = 13, tpu = 3 }, rate = 1100 }
  )";
  return Script(8s, kFleet,
                absl::StrCat(R"({ at_s = 3.1, do = "budget", value = 0.089 },
                                            { at_s = 4.3, do = "budget", value = )",
                             cut, " }"));
}

TEST(DeepCut, OneThatLeavesLittleToSpareHasRoomForARiseInDemand) {
  Trial trial(RiseAfterACutWithLittleToSpare());
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
}

// After the rise, baselines take 0.96 of that cut, and one seed in thirty refuses. They take 0.98 of this
// one, and one in five does. A run counts only if the cut would pay for each request's baseline once.
TEST(KnownBugOfChance, BaselinesThatAlmostFillADividedBudgetAreRefusedNowAndThen) {
  constexpr double kCut = 0.072;
  constexpr double kLanes = 43 * 2 + 9 * 4;
  Scenario first = RiseAfterACutWithLittleToSpare(kCut);
  first.seed += 100;
  const double tighter = FirstAbove(0, first, 60, [&](const Scenario& scenario) {
    Trial trial(scenario);
    std::map<std::pair<uint64_t, HostId>, Duration> baselines;
    trial.on_grant = [&](const GrantRow& grant) {
      if (!grant.optional) baselines[{grant.request_id, grant.host}] += grant.duration;
    };
    trial.Finish();
    EXPECT_EQ(trial.Figure("late"), 0);
    Duration answered{};
    for (const RecordRow& row : trial.records()) {
      if (row.request.due >= 6s) answered += baselines[{row.request.id, row.host}];
    }
    const auto offered = static_cast<double>(trial.Sum(6s, 8s).offered);
    const double lanes =
        Seconds(answered) / 2 * offered / (offered - static_cast<double>(trial.Unanswered(6s)));
    return lanes <= kCut * kLanes ? static_cast<double>(trial.Unanswered(6s)) : 0;
  });
  const double refused = RefusedOnOtherSeeds(RiseAfterACutWithLittleToSpare()) + tighter;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

// The hosts that the cut leaves working could not serve the baselines, even at the host budget.
TEST(DeepCut, ARaiseBringsRestingHostsBackWithoutThePlanner) {
  for (const double raised : {0.6, 0.9}) {
    SCOPED_TRACE(raised);
    Trial trial(Script(11s, "regions.east = { hosts = { gen1 = 6, gen2 = 4 }, rate = 1200 }",
                       CutTo(0.03, absl::StrFormat(R"(, { at_s = 8, do = "budget", value = %f },
                         { at_s = 8.02, do = "kill", role = "control", fraction = 0.99 })",
                                                   raised))));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(8100ms), 0);
  }
}

// A batch that ran across the cut's arrival would be paid for at the old pace, and unknown to the successor.
TEST(DeepCut, AHostThatRestartsJustAfterItKeepsToItsAllowance) {
  for (int step = 0; step < 30; ++step) {
    const std::string kill =
        absl::StrFormat(R"(, { at_s = %f, for_s = 0.24, do = "kill" })", 4.05 + 0.008 * step);
    Scenario scenario =
        Script(5500ms, "regions.east = { hosts = { gen1 = 1 }, rate = 180 }", CutTo(0.01, kill));
    scenario.seed = step;
    Trial trial(std::move(scenario));
    trial.FinishAndCheck({"goodput"});
  }
}

// With a fraction of 1 the checker lets the cut wait for the fault's end. The run is the very same as with
// 0.99, where to wait would be to overspend.
TEST(DeepCut, BindsOnTimeThoughTheStoreOrAllCoordinatorsFailOrAllRoutersLoseThem) {
  for (const char* fault : {R"(do = "kill", role = "control")", R"(do = "kill", role = "store")",
                            R"(do = "isolate", role = "router", from = "control")"}) {
    SCOPED_TRACE(fault);
    const auto script = [&](double fraction) {
      return Script(
          13s, "regions.east = { hosts = { gen2 = 6 }, rate = 900 }",
          CutTo(0.27, absl::StrFormat(", { at_s = 4.2, for_s = 4, fraction = %f, %s }", fraction, fault)));
    };
    Trial all(script(1));
    Trial nearly(script(0.99));
    all.FinishAndCheck();
    nearly.FinishAndCheck();
    EXPECT_EQ(all.Unanswered(0s, 3800ms), 0);
    EXPECT_GT(all.Figure("goodput"), 0.97);
    for (Duration from = 0s; from < 13s; from += 250ms) {
      EXPECT_EQ(all.Unanswered(from, from + 250ms), nearly.Unanswered(from, from + 250ms));
      EXPECT_EQ(all.Sum(from, from + 250ms).spend, nearly.Sum(from, from + 250ms).spend);
    }
  }
}

// Each host gets a request a second, as at ten times Fennel, and baselines need a tenth of the budget.
// One valuable request can move a seed's share by 0.02, so seeds are averaged. journal/review-of-tests.md has
// the limit.
TEST(DeepCut, LeavesASparselyUsedFleetItsShare) {
  constexpr int kSeeds = 24;
  Scenario scenario = Script(5s, "regions.east = { hosts = { gen1 = 80, gen2 = 80, gen3 = 40 }, rate = 200 }",
                             R"({ at_s = 2, do = "budget", value = 0.03 })");
  double mean = 0;
  for (scenario.seed = 1; scenario.seed <= kSeeds; ++scenario.seed) {
    Trial trial(scenario);
    trial.Finish();
    mean += trial.Figure("share_of_optimum") / kSeeds;
  }
  EXPECT_GE(mean, 0.937);
}

}  // namespace
}  // namespace tariff::lab
