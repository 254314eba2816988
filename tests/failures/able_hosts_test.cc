// A divided budget goes to the hosts that can spend it, and not to those that the policy merely lists.
#include <array>

#include "failures/reshaping.h"
#include "failures/ward.h"

namespace tariff::lab {
namespace {

// The baselines take 2.1 lanes.
constexpr std::string_view kTwoRegions = R"(
  regions.east = { hosts = { gen2 = 5 }, rate = 400, rtt_ms = { west = 20 } }
  regions.west = { hosts = { gen2 = 5 }, rate = 300 }
)";

void CapAt3Lanes(wire::Policy& policy) { policy.set_fleet_budget_lanes(3); }

TEST(AbleHosts, ACellThatListsFarMoreHostsThanRunOutlivesEitherMatcher) {
  for (const int seat : {0, 1}) {
    Reshaping trial(Script(16s, "regions.east = { hosts = { gen2 = 4 }, rate = 100 }"),
                    WithFirstPolicy([](wire::Policy& policy) {
                      policy.set_fleet_budget_lanes(1.6);
                      ExpectHosts(policy, kEast, 40);
                    }));
    trial.Until(11s);
    trial.engine().Kill(trial.cell(0).matchers[seat]);
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(2s), 0);
    EXPECT_GT(trial.Lanes(13s, 16s), 0.85 * 1.6);
  }
}

TEST(AbleHosts, ThoseThatRestReplaceMembersOfTheCrewThatAreLongGone) {
  Reshaping trial(Script(28s, "regions.east = { hosts = { gen2 = 24 }, budget = 0.12, rate = 250 }",
                         R"({ at_s = 5, fraction = 0.5, do = "kill" })"));
  trial.Until(23s);
  trial.engine().Kill(trial.cell(0).matchers[1]);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(6s), 0);
  EXPECT_GT(trial.Lanes(25s, 28s), 0.9 * 24 * 0.12);
}

TEST(AbleHosts, ADrainedRegionOrCellKeepsNothingAndGetsItsPartBack) {
  for (const char* name : {"west", "west-0"}) {
    Reshaping trial(Script(20s, kTwoRegions), WithFirstPolicy(CapAt3Lanes));
    trial.Until(3s);
    trial.Edit([&](wire::Policy& policy) { policy.add_drained(name); });
    trial.Until(10s);
    trial.Edit([](wire::Policy& policy) { policy.clear_drained(); });
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(5s, 10s), 0);
    EXPECT_GT(trial.Lanes(6s, 10s), 0.95 * 3);
    EXPECT_GT(trial.Lanes(17s, 20s, kWest), 0.8);
  }
}

// The baselines take a little over 0.7 of the budget on these seeds.
TEST(AbleHosts, AnUndrainedRegionGetsItsPartBackInABusyFleet) {
  for (const uint64_t seed : {201, 501}) {
    Scenario scenario = Script(20s, kTwoRegions);
    scenario.seed = seed;
    Reshaping trial(scenario, WithFirstPolicy(CapAt3Lanes));
    trial.Until(3s);
    trial.Edit([](wire::Policy& policy) { policy.add_drained("west"); });
    trial.Until(10s);
    trial.Edit([](wire::Policy& policy) { policy.clear_drained(); });
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(5s), 0);
    EXPECT_GT(trial.Lanes(14s, 17s, kWest), 0.8);
  }
}

TEST(AbleHosts, DrainedHostsAmongAbsentOnesKeepNothing) {
  Reshaping trial(Script(12s, kTwoRegions), WithFirstPolicy([](wire::Policy& policy) {
                    CapAt3Lanes(policy);
                    for (const int region : {kEast, kWest}) ExpectHosts(policy, region, 12);
                  }));
  trial.Until(3s);
  trial.Edit([](wire::Policy& policy) {
    for (uint32_t number = 0; number < 5; ++number) policy.add_drained(HostName("west", "gen2", number));
  });
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(8s), 0);
  EXPECT_GT(trial.Lanes(9s, 12s), 0.95 * 3);
}

TEST(AbleHosts, PlansSettleOnceARegionWithoutAbleHostsHasNothing) {
  Reshaping trial(Script(12s, kTwoRegions), WithFirstPolicy([](wire::Policy& policy) {
                    CapAt3Lanes(policy);
                    for (const int region : {kEast, kWest}) ExpectHosts(policy, region, 12);
                  }));
  trial.Until(3s);
  trial.Edit([](wire::Policy& policy) {
    for (uint32_t number = 0; number < 5; ++number) policy.add_drained(HostName("west", "gen2", number));
  });
  trial.Until(8s);
  const uint64_t version = trial.newest().version();
  trial.run().Finish();
  const wire::Plan& plan = trial.newest().plan();
  EXPECT_EQ(plan.regions(kWest).wish(), 0);
  EXPECT_LT(trial.newest().version(), version + 10);
}

TEST(AbleHosts, ACellWhoseHostsAreDeadKeepsNothingThatBaselinesNeed) {
  Reshaping trial(Script(12s,
                         "cell_hosts = 5\nregions.east = { hosts = { gen2 = 10 }, budget = 0.2, rate = 520 }",
                         R"({ at_s = 3, fraction = 0.5, do = "kill" })"));
  trial.Until(3s);
  for (const NodeId host : trial.cell(0).hosts) trial.engine().Kill(host);
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(9s, 12s), 0.95 * 2);
}

TEST(AbleHosts, AHostWhoseRankerHasDiedLendsItsShareUntilThatIsBack) {
  std::array<std::unique_ptr<Patient>, 2> patients;
  Reshaping trial(Script(26s, "regions.east = { hosts = { gen2 = 2 }, budget = 0.45, rate = 190 }"),
                  Ward(patients));
  trial.Until(4s);
  const NodeId sick = trial.Find(Kind::kHost, 1);
  patients[1]->ailment = Ailment::kRefuses;
  trial.Until(14s);
  patients[1]->ailment = Ailment::kNone;
  trial.Until(25s);
  trial.engine().Kill(trial.Find(Kind::kHost, 0));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(6s, 24s), 0);
  EXPECT_GT(trial.Lanes(6s, 14s), 0.9 * 0.9);
  EXPECT_GT(trial.Answers(sick, 25s, 26s), 100);
}

// The others rest, so none can show that the requests are sound.
TEST(AbleHosts, RestingHostsTakeOverIfEveryWorkingRankerDies) {
  std::array<std::unique_ptr<Patient>, 8> patients;
  Reshaping trial(Script(12s, "regions.east = { hosts = { gen2 = 8 }, budget = 0.04, rate = 30 }"),
                  Ward(patients));
  trial.Until(4s);
  int resting = 0;
  for (int host = 0; host < std::ssize(patients); ++host) {
    const bool rests = trial.Answers(trial.Find(Kind::kHost, host), 2s, 4s) == 0;
    resting += rests ? 1 : 0;
    if (!rests) patients[host]->ailment = Ailment::kRefuses;
  }
  ASSERT_GT(resting, 0);
  trial.run().Finish();
  EXPECT_LT(trial.Unanswered(5s), trial.Sum(5s, 12s).offered / 30);
}

// It is lent a little now and then, to learn whether it has recovered. Baselines take 0.93 of the budget.
TEST(AbleHosts, TryingAHostWhoseRankerKeepsFailingRefusesNothingThoughTheOthersAreNearlyFull) {
  std::array<std::unique_ptr<Patient>, 3> patients;
  Reshaping trial(Script(24s, "regions.east = { hosts = { gen2 = 3 }, budget = 0.4, rate = 360 }"),
                  Ward(patients));
  trial.Until(4s);
  patients[2]->ailment = Ailment::kRefuses;
  trial.Until(8s);
  const int failures = patients[2]->failures;
  trial.run().Finish();
  EXPECT_GT(patients[2]->failures, failures);
  EXPECT_EQ(trial.Unanswered(8s), 0);
  EXPECT_GT(trial.Lanes(8s, 24s), 0.98 * 1.2);
}

TEST(AbleHosts, StatusLeavesOutTheAllowanceOfDrainedHosts) {
  Reshaping trial(Script(8s, kOneRegion));
  trial.Edit([](wire::Policy& policy) { policy.add_drained("east/gen2/0"); });
  trial.Until(6s);
  EXPECT_NEAR(trial.Status().regions(0).classes(0).allowance(), 5 * 0.9, 0.01);
}

}  // namespace
}  // namespace tariff::lab
