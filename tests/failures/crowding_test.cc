// Hosts that baselines nearly fill, since others have stopped.
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

// Near's users fill next, where queues and stalls make hosts late for their baselines.
TEST(Crowding, LateHostsDoNotLieIdleWhileTheOthersRefuse) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Scenario scenario = Script(9s, R"(
        deadline_ms = 60
        cell_hosts = 6
        regions.near = { hosts = { gen2 = 12 }, rate = 1000, rtt_ms = { next = 8 } }
        regions.next = { hosts = { gen1 = 6, gen2 = 6 }, budget = 0.54, rate = 500 })",
                               R"({ at_s = 4, do = "pause", role = "host", region = "near" })");
    scenario.seed = seed;
    Trial trial(std::move(scenario));
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(5s), 0) << seed;
  }
}

// Half of east's allowance is stranded for five seconds, in which west's baselines overdraw its 3.6 lanes.
TEST(Crowding, DepthRepaysWhatBaselinesOverdrewBesideStrandedAllowance) {
  Reshaping trial(
      Script(16s, R"(
      regions.east = { hosts = { gen2 = 12 }, budget = 0.4, rate = 1400, rtt_ms = { west = 30 } }
      regions.west = { hosts = { gen2 = 4 }, rate = 800 })",
             R"({ at_s = 4, for_s = 5, do = "pause", region = "east", fraction = 0.5, role = "all" })"));
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(4s, 9s, kWest), 1.03 * 3.6);
  EXPECT_LE(trial.Lanes(4s, 14s, kWest), 1.01 * 3.6);
  EXPECT_GT(trial.Lift(12s, 16s), 0.8 * trial.Lift(2s, 4s));
}

}  // namespace
}  // namespace tariff::lab
