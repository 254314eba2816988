// Operators' changes of a budget that is too small for the baselines.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// The baselines take 0.45 of its lanes.
constexpr std::string_view kBusy = "regions.east = { hosts = { gen2 = 6 }, rate = 900 }";

TEST(Reprieve, ALaterChangeNeitherEndsNorExtendsIt) {
  for (const std::string later :
       {R"("budget", value = 0.15)", R"("budget", value = 0.1)", R"("policy", disabled = ["large"])"}) {
    SCOPED_TRACE(later);
    Trial trial(Script(9s, kBusy,
                       R"({ at_s = 3.3, do = "budget", value = 0.15 }, { at_s = 3.9, do = )" + later + " }"));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(0s, 5s), 0);
    EXPECT_GT(trial.Unanswered(5s, 5600ms), 0);
  }
}

TEST(Reprieve, AHostThatGetsTheCutLateKeepsToItInTime) {
  for (const std::string late : {"0.4", "0.5", "0.7"}) {
    SCOPED_TRACE(late);
    Trial trial(Script(8s, kBusy, R"({ at_s = 3.99, do = "pause", fraction = 0.5, for_s = )" + late + R"( },
                          { at_s = 4, do = "budget", value = 0.15 },
                          { at_s = 4.3, do = "kill", role = "control" })"));
    trial.run().Finish();
    EXPECT_LT(Seconds(trial.Sum(6s, 7s).spend), 1.05 * 0.15 * 6);
  }
}

TEST(Reprieve, ACutThatMatchersGetLateIsKeptInTimeWithoutThePlanner) {
  for (const std::string fault : {R"("isolate", from = "control")", R"("pause")"}) {
    for (const std::string late : {"0.2", "0.3", "0.6", "1", "1.3"}) {
      SCOPED_TRACE(fault + late);
      std::string events = R"({ at_s = 3.99, role = "router", do = )" + fault;
      events += ", for_s = " + late + R"( }, { at_s = 4, do = "budget", value = 0.15 },
                                            { at_s = 5.68, do = "kill", role = "control" })";
      Trial trial(Script(8s, kBusy, events));
      trial.run().Finish();
      EXPECT_LT(Seconds(trial.Sum(6s, 7s).spend), 1.05 * 0.15 * 6);
    }
  }
}

TEST(Reprieve, StatusShowsACutInForceOnlyOnceItIsOver) {
  Trial trial(Script(9s, kBusy, R"({ at_s = 3, do = "budget", value = 0.15 })"));
  trial.run().RunUntil(4200ms);
  EXPECT_FALSE(trial.Status().in_force());
  trial.run().RunUntil(5500ms);
  EXPECT_TRUE(trial.Status().in_force());
}

TEST(Reprieve, ARaiseEndsAnOverloadWithoutThePlanner) {
  Trial trial(Script(7s, "fleet_budget = 0.15\n" + std::string(kBusy),
                     R"({ at_s = 4, do = "budget", value = 0.9 })"));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Unanswered(3s, 4s), 0);
  EXPECT_EQ(trial.Unanswered(4010ms), 0);
}

}  // namespace
}  // namespace tariff::lab
