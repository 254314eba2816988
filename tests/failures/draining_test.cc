// Drained hosts hand their part of a divided budget over before they stop.
#include <gtest/gtest-spi.h>

#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

// All of the budget goes to the fast class. On the slow one, baselines take 0.8 of it at 450 a second.
Scenario TwoClasses(Duration duration, int rate) {
  return Script(duration, R"(
    classes.slow = { lanes = 1, speed = { light = 0.7, medium = 0.7, large = 0.7, rerank = 0.7 } }
    classes.fast = { lanes = 2, speed = { light = 1.4, medium = 1.4, large = 1.4, rerank = 1.4 } }
    cell_hosts = 3
    regions.east = { hosts = { slow = 4, fast = 2 }, budget = 0.3, rate = )" +
                              std::to_string(rate) + " }");
}

void DrainTheFast(wire::Policy& policy) {
  for (const uint32_t number : {0, 1}) policy.add_drained(HostName("east", "fast", number));
}

int FastAnswers(Reshaping& trial, Duration from, Duration to) {
  return trial.Answers(trial.cell(0).hosts.back(), from, to) +
         trial.Answers(trial.cell(1).hosts.back(), from, to);
}

TEST(Draining, TheClassThatHoldsTheBudgetRefusesNothing) {
  for (const int rate : {450, 500}) {
    Reshaping trial(TwoClasses(20s, rate));
    for (const Duration at : {5s, 13s}) {
      trial.Until(at);
      trial.Edit(DrainTheFast);
      trial.Until(at + 1500ms);
      trial.Edit([](wire::Policy& policy) { policy.clear_drained(); });
    }
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(), 0) << rate;
    EXPECT_LE(trial.MostLanes(1s, 20s), 1.05 * 2.4) << rate;
  }
}

TEST(Draining, IsInForceOnlyOnceTheHostsGetNoWork) {
  Reshaping trial(TwoClasses(14s, 450));
  trial.Until(5s);
  trial.Edit(DrainTheFast);
  const uint64_t drain = trial.newest().change().version();
  while (trial.Status().regions(0).version_in_force() < drain && trial.run().now() < 8s)
    trial.Until(trial.run().now() + 20ms);
  const Duration in_force = trial.run().now();
  trial.run().Finish();
  EXPECT_LT(in_force, 7500ms);
  EXPECT_GT(FastAnswers(trial, 5100ms, in_force), 50);
  EXPECT_EQ(FastAnswers(trial, in_force, 14s), 0);
  EXPECT_EQ(trial.Unanswered(), 0);
}

TEST(Draining, EndsThoughTheOthersCannotTakeOver) {
  Reshaping trial(TwoClasses(10s, 1000));
  trial.Until(5s);
  trial.Edit(DrainTheFast);
  trial.run().Finish();
  EXPECT_EQ(FastAnswers(trial, 6s, 10s), 0);
  EXPECT_GT(trial.Lanes(8s, 10s), 0.9 * 2.4);
  EXPECT_LE(trial.MostLanes(1s, 10s), 1.05 * 2.4);
}

Scenario WithAFarRegion(int rate) {
  const std::string busy = "hosts = { gen2 = 6 }, rate = " + std::to_string(rate);
  return Script(20s, "fleet_budget = 0.2\nregions.a = { " + busy + ", rtt_ms = { b = 20, c = 260 } }\n" +
                         "regions.b = { " + busy + ", rtt_ms = { c = 260 } }\n" +
                         "regions.c = { hosts = { gen2 = 6 }, rate = 100 }");
}

// Returns when its end was acknowledged.
Duration DrainTheFarRegionForAWhile(Reshaping& trial) {
  trial.Until(5s);
  trial.Edit([](wire::Policy& policy) { policy.add_drained("c"); });
  trial.Until(11s);
  trial.Edit([](wire::Policy& policy) { policy.clear_drained(); });
  const Duration acknowledged = trial.run().now();
  trial.run().Finish();
  return acknowledged;
}

// Nobody counts the far region's users until it has some allowance, and the others' reserves fill the budget.
TEST(Draining, AFarRegionGetsItsAllowanceBackFromABusyFleet) {
  for (const int rate : {400, 450}) {
    Reshaping trial(WithAFarRegion(rate));
    DrainTheFarRegionForAWhile(trial);
    EXPECT_GT(trial.Lanes(14s, 15s, 2), 0) << rate;
    EXPECT_LE(trial.Unanswered(16s), 4) << rate;
  }
}

// Its allowance comes in steps, each of which is stored, confirmed and stored again over the long way.
TEST(KnownBug, AnUndrainedFarRegionRefusesItsUsersForSecondsInABusyFleet) {
  Reshaping trial(WithAFarRegion(400));
  const Duration in_force = DrainTheFarRegionForAWhile(trial) + 1s;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Sum(in_force, 20s, 2).refused, 0), "refused");
}

TEST(Draining, IsPromptWhereLittleHasToMove) {
  Reshaping trial(Script(6s, "regions.east = { hosts = { gen2 = 12 }, budget = 0.6, rate = 600 }"));
  trial.Until(4s);
  trial.Edit([](wire::Policy& policy) { policy.add_drained("east/gen2/0"); });
  trial.run().Finish();
  EXPECT_GT(trial.Answers(trial.Find(Kind::kHost), 3s, 4s), 10);
  EXPECT_EQ(trial.Answers(trial.Find(Kind::kHost), 4050ms, 6s), 0);
  EXPECT_EQ(trial.Unanswered(), 0);
}

int64_t RefusedByADrainAndItsEnd(int rate, uint64_t seed) {
  Scenario scenario = TwoClasses(9s, rate);
  scenario.seed = seed;
  Reshaping trial(scenario);
  trial.Until(5s);
  trial.Edit(DrainTheFast);
  trial.Until(6500ms);
  trial.Edit([](wire::Policy& policy) { policy.clear_drained(); });
  trial.run().Finish();
  return trial.Unanswered(5s);
}

// Baselines take 0.93 of the budget on the slow class.
TEST(Draining, TheClassThatHoldsTheBudgetRefusesNothingThoughTheOthersHaveLittleToSpare) {
  for (uint64_t seed = 1; seed <= 40; ++seed) EXPECT_EQ(RefusedByADrainAndItsEnd(525, seed), 0) << seed;
}

// It shows on about one seed in twenty, so this plays them until one does.
TEST(KnownBug, ADrainCanRefuseIfTheOthersHaveLittleToSpare) {
  int64_t refused = 0;
  for (uint64_t seed = 1; seed <= 200 && refused == 0; ++seed) refused = RefusedByADrainAndItsEnd(525, seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

// Each step still idles a twentieth of the budget, and baselines take 0.98 of it. It shows on some seeds
// only, so this plays them until one does.
TEST(KnownBug, DrainingTheClassThatHoldsTheBudgetRefusesIfTheOthersBarelySuffice) {
  int64_t refused = 0;
  for (uint64_t seed = 1; seed <= 40 && refused == 0; ++seed) refused = RefusedByADrainAndItsEnd(550, seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

// At 4 s, west is drained. East's baselines then need most of west's share. Returns the refusals from `from`.
int64_t RefusedAsANearRegionDrains(uint64_t seed, Duration from) {
  Scenario scenario = Script(8s, R"(
      regions.east = { hosts = { gen2 = 5 }, rate = 400, rtt_ms = { west = 20 } }
      regions.west = { hosts = { gen2 = 5 }, rate = 450 })");
  scenario.seed = seed;
  Reshaping trial(scenario, WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(3); }));
  trial.Until(4s);
  trial.Edit([](wire::Policy& policy) { policy.add_drained("west"); });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(0s, 4s) + trial.Unanswered(5s), 0) << seed;
  return trial.Unanswered(from);
}

TEST(Draining, ARegionsShareDoesNotWaitForItsIdleHostsToBeat) {
  for (uint64_t seed = 1; seed <= 8; ++seed) EXPECT_EQ(RefusedAsANearRegionDrains(seed, 4600ms), 0) << seed;
}

// Allowance is idle while the planner moves it between cells, and gateways leave a drained one at once. It
// shows on some seeds only, so this plays them until one does.
TEST(KnownBug, DrainingABusyRegionNearAnotherRefusesForAMoment) {
  int64_t refused = 0;
  for (uint64_t seed = 1; seed <= 40 && refused == 0; ++seed) refused = RefusedAsANearRegionDrains(seed, 0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

// Allowance is idle while the planner moves it between cells, and gateways leave a drained one at once.
TEST(KnownBug, DrainingABusyRegionRefusesForAMoment) {
  Reshaping trial(Script(8s, R"(
    regions.east = { hosts = { gen2 = 5 }, rate = 400, rtt_ms = { west = 120 } }
    regions.west = { hosts = { gen2 = 5 }, rate = 400 })"),
                  WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget_lanes(3); }));
  trial.Until(4s);
  trial.Edit([](wire::Policy& policy) { policy.add_drained("west"); });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(0s, 4s), 0);
  EXPECT_LT(trial.Unanswered(5s), 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Unanswered(4s, 5s), 0), "Unanswered");
}

}  // namespace
}  // namespace tariff::lab
