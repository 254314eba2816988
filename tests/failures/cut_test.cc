// Operators' changes of a budget that is too small for the baselines.
#include <array>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "failures/trial.h"
#include "tariff/economy/random.h"

namespace tariff::lab {
namespace {

// The baselines take 0.45 of its lanes.
constexpr std::string_view kBusy = "regions.east = { hosts = { gen2 = 6 }, rate = 900 }";

// The share of those lanes that was spent in the second from then.
double SpendFrom(const Trial& trial, Duration from) { return Seconds(trial.Sum(from, from + 1s).spend) / 6; }

TEST(Cut, BindsAsItArrivesWhateverChangeFollows) {
  for (const std::string later :
       {R"("budget", value = 0.15)", R"("budget", value = 0.1)", R"("policy", disabled = ["large"])"}) {
    SCOPED_TRACE(later);
    Trial trial(Script(7s, kBusy,
                       R"({ at_s = 3.3, do = "budget", value = 0.15 }, { at_s = 3.9, do = )" + later + " }"));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(0s, 3100ms), 0);
    for (Duration from = 3500ms; from < 6s; from += 250ms) EXPECT_LT(SpendFrom(trial, from), 1.05 * 0.15);
  }
}

TEST(Cut, AHostThatGetsItLateKeepsToItInTime) {
  for (const std::string late : {"0.4", "0.5", "0.7"}) {
    SCOPED_TRACE(late);
    Trial trial(Script(7s, kBusy, R"({ at_s = 3.99, do = "pause", fraction = 0.5, for_s = )" + late + R"( },
                          { at_s = 4, do = "budget", value = 0.15 },
                          { at_s = 4.3, do = "kill", role = "control" })"));
    trial.run().Finish();
    EXPECT_LT(SpendFrom(trial, 5s), 1.05 * 0.15);
  }
}

TEST(Cut, OneThatMatchersGetLateIsKeptInTimeWithoutThePlanner) {
  for (const std::string fault : {R"("isolate", from = "control")", R"("pause")"}) {
    for (const std::string late : {"0.2", "0.3", "0.6"}) {
      SCOPED_TRACE(fault + late);
      std::string events = R"({ at_s = 3.99, role = "router", do = )" + fault;
      events += ", for_s = " + late + R"( }, { at_s = 4, do = "budget", value = 0.15 },
                                            { at_s = 4.95, do = "kill", role = "control" })";
      Trial trial(Script(7s, kBusy, events));
      trial.run().Finish();
      EXPECT_LT(SpendFrom(trial, 5s), 1.05 * 0.15);
    }
  }
}

// A fraction below 1 keeps the checker from letting the cut's second wait.
constexpr std::string_view kThreeBusy = R"(
  regions.east = { hosts = { gen2 = 3 }, rate = 450, rtt_ms = { west = 60, north = 60 } }
  regions.west = { hosts = { gen2 = 3 }, rate = 450, rtt_ms = { north = 20 } }
  regions.north = { hosts = { gen2 = 3 }, rate = 450 }
)";

TEST(Cut, ARegionThatIsCutOffAcrossACutKeepsToItInTimeWithoutThePlanner) {
  // The operator is in the east.
  for (const char* region : {"west", "north"}) {
    SCOPED_TRACE(region);
    Trial trial(Script(8s, kThreeBusy,
                       absl::StrFormat(R"(
        { at_s = 3.99, do = "isolate", role = "all", region = "%s", fraction = 0.99, for_s = 0.45, from = "other_regions" },
        { at_s = 4, do = "budget", value = 0.15 },
        { at_s = 4.9, do = "kill", role = "control", fraction = 0.99 })",
                                       region)));
    trial.FinishAndCheck();
  }
}

TEST(Cut, OneAtTheEndOfAnOutageBindsInTime) {
  for (const char* outage :
       {R"("isolate", role = "router", from = "control")", R"("pause", role = "control")",
        R"("pause", role = "store")", R"("kill", role = "control")"}) {
    for (const double ends : {4.7, 4.95, 5.3}) {
      SCOPED_TRACE(absl::StrCat(outage, ends));
      Trial trial(Script(9s, kBusy,
                         absl::StrFormat(R"({ at_s = %.2f, for_s = 2, fraction = 0.99, do = %s },
                                                       { at_s = 5, do = "budget", value = 0.15 })",
                                         ends - 2, outage)));
      trial.FinishAndCheck();
    }
  }
}

TEST(Cut, OneThatIsSlowToStoreBindsOnlyOnceItIsStored) {
  Trial trial(Script(10s, kBusy, R"({ at_s = 3.99, do = "pause", role = "store", fraction = 0.3 },
                                    { at_s = 4, do = "budget", value = 0.15 })"));
  trial.FinishAndCheck();
  // The store needs at least 0.6 s for a new leader.
  EXPECT_EQ(trial.Unanswered(0s, 4400ms), 0);
}

TEST(Cut, OneStoredAfterAnOutageBindsInFarRegionsInTime) {
  constexpr std::string_view kFarApart = R"(
    regions.east = { hosts = { gen2 = 4 }, rate = 200, rtt_ms = { west = 94, north = 82 } }
    regions.west = { hosts = { gen2 = 4 }, rate = 200, rtt_ms = { north = 90 } }
    regions.north = { hosts = { gen2 = 4 }, rate = 200 }
  )";
  Scenario scenario = Script(13s, kFarApart, R"({ at_s = 4, do = "budget", value = 0.05 },
    { at_s = 3.17, for_s = 3.92, do = "kill", role = "store", fraction = 0.3 })");
  for (scenario.seed = 0; scenario.seed < 8; ++scenario.seed) {
    SCOPED_TRACE(scenario.seed);
    Trial(scenario).FinishAndCheck();
  }
}

TEST(Cut, BindsWithinItsSecondWhoeverHearsLate) {
  constexpr std::array kRoles = {"host", "router", "control", "store", "all"};
  constexpr std::array kRegions = {"east", "west", "north"};
  constexpr std::array kFaults = {R"("pause")", R"("kill")", R"("isolate", from = "everyone")",
                                  R"("isolate", from = "control")", R"("isolate", from = "other_regions")"};
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Random random(Random::Mix(seed));
    const auto pick = [&](const auto& list) { return list[random.Next() % list.size()]; };
    std::string events;
    for (int fault = 0; fault < 2; ++fault) {
      const char* role = pick(kRoles);
      const char* region = pick(kRegions);
      const char* kind = pick(kFaults);
      absl::StrAppendFormat(
          &events, R"({ at_s = 3.99, role = "%s", region = "%s", fraction = 0.99, for_s = %.2f, do = %s },)",
          role, region, 0.1 + 0.45 * random.Uniform(), kind);
    }
    events += R"({ at_s = 4, do = "budget", value = 0.15 },
                 { at_s = 4.95, do = "kill", role = "control", fraction = 0.99, for_s = 2 })";
    SCOPED_TRACE(events);
    Trial trial(Script(9s, kThreeBusy, events));
    // The faults may take most hosts away. Only the ceiling is in question.
    trial.FinishAndCheck({"refused_without_cause", "refused_by_worst_fault", "goodput"});
  }
}

TEST(Cut, StatusShowsItInForceWithinASecond) {
  Trial trial(Script(9s, kBusy, R"({ at_s = 3, do = "budget", value = 0.15 })"));
  trial.run().RunUntil(3900ms);
  EXPECT_TRUE(trial.Status().in_force());
}

TEST(Cut, StatusShowsItNotYetInForceWhileItCannotArrive) {
  Trial trial(Script(9s, kBusy, R"(
      { at_s = 2.9, for_s = 3, do = "isolate", role = "router", from = "control" },
      { at_s = 3, do = "budget", value = 0.15 })"));
  trial.run().RunUntil(5s);
  EXPECT_FALSE(trial.Status().in_force());
  trial.run().RunUntil(8s);
  EXPECT_TRUE(trial.Status().in_force());
}

TEST(Cut, ARaiseEndsAnOverloadWithoutThePlanner) {
  Trial trial(Script(7s, "fleet_budget = 0.15\n" + std::string(kBusy),
                     R"({ at_s = 4, do = "budget", value = 0.9 })"));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Unanswered(3s, 4s), 0);
  EXPECT_EQ(trial.Unanswered(4010ms), 0);
}

}  // namespace
}  // namespace tariff::lab
