// Regions whose own baselines cost several times their budgets, with room only far away.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kTwoFullRegions = R"(
  deadline_ms = 120
  regions.east = { hosts = { gen2 = 10 }, rate = 300, rtt_ms = { west = 82, north = 96 } }
  regions.west = { hosts = { gen2 = 8 }, rate = 300, budget = 0.036, rtt_ms = { north = 26 } }
  regions.north = { hosts = { gen2 = 8 }, rate = 300, budget = 0.036 }
)";

TEST(FullRegion, KeepsItsTenSecondMeanOnATinyAllowance) {
  Trial trial(Script(14s, kTwoFullRegions));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
}

// The hosts' windows first fill before there is a plan. Stalls are left out, since the way east leaves no
// time for one.
TEST(FullRegion, SeldomRefusesAsItFills) {
  int64_t unanswered = 0;
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Scenario scenario = Script(2100ms, kTwoFullRegions);
    scenario.seed = seed;
    Trial trial(std::move(scenario), {{.noise = {.stalls_per_second = 0}}});
    trial.run().Finish();
    unanswered += trial.Unanswered();
  }
  EXPECT_LE(unanswered, 2);
}

}  // namespace
}  // namespace tariff::lab
