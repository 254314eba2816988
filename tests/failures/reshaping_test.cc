// Hosts, cells and regions are added, moved and removed while some of the fleet cannot hear of it.
#include "failures/reshaping.h"

#include <gtest/gtest-spi.h>

namespace tariff::lab {
namespace {

TEST(KnownBugOfFloors, ALostRegionTakesMoreWhenTheBudgetIsLiftedAndPutBack) {
  Reshaping trial(Script(20s, kThreeRegions, R"({ at_s = 3, do = "kill", role = "all", region = "north" })"),
                  WithFirstPolicy([](wire::Policy& policy) { policy.set_fleet_budget(0.5); }));
  for (const auto& [at, budget] : {std::pair(9s, 1.0), std::pair(12s, 0.5)}) {
    trial.Until(at);
    trial.Edit([share = budget](wire::Policy& policy) { policy.set_fleet_budget(share); });
  }
  trial.run().Finish();
  // The north may have heard the lift and missed the cut, so the others leave it all that its hosts can
  // spend.
  EXPECT_NEAR(trial.Lanes(17s, 20s), 9 - 5.4, 0.05 * 3.6);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(trial.Lanes(17s, 20s), 0.95 * trial.Lanes(7s, 9s)), "Lanes");
}

constexpr int kNorth = 2;
constexpr std::string_view kLight = R"(
  regions.east = { hosts = { gen2 = 4 }, rate = 150, rtt_ms = { west = 40, north = 30 } }
  regions.west = { hosts = { gen2 = 4 }, rate = 150, rtt_ms = { north = 50 } }
  regions.north = { hosts = { gen2 = 4 }, rate = 150 }
)";
constexpr std::string_view kNorthCutOff =
    R"({ at_s = 3, for_s = 10, do = "isolate", role = "all", region = "north", from = "other_regions" },)";

TEST(MissedCut, IsMadeUpForFromDepthWhichReturnsAfterwards) {
  Reshaping trial(
      Script(19s, kLight, std::string(kNorthCutOff) + R"({ at_s = 5, do = "budget", value = 0.5 })"));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Lanes(8s, 13s, kNorth), 2.5) << "it has not heard of the cut";
  EXPECT_LE(trial.MostLanes(7s, 19s), 1.05 * 6);
  EXPECT_EQ(trial.Unanswered(4s), 0);
  EXPECT_GT(trial.Lanes(16s, 19s), 0.93 * 6);
}

TEST(MissedCut, LeavesTheOthersRoomForThatRegionsUsersWithoutAPlanner) {
  Reshaping trial(Script(16s, kLight, R"(
    { at_s = 3, for_s = 6, do = "isolate", role = "all", region = "north", from = "other_regions" },
    { at_s = 5, do = "budget", value = 0.3 },
    { at_s = 8, do = "kill", role = "control" },
    { at_s = 8.9, do = "kill", role = "all", region = "north" })"));
  trial.Finish();
  EXPECT_LT(trial.Lanes(7s, 8s, kEast), 0.7);
  EXPECT_EQ(trial.Unanswered(4s, 8s), 0);
  EXPECT_EQ(trial.Unanswered(11s), 0);
}

// West is out of the others' reach, and its baselines take half of its one host.
TEST(MissedCut, IsNotMadeUpForFromASmallRegionsBaselines) {
  Reshaping trial(Script(13s, R"(
      regions.east = { hosts = { gen2 = 10 }, rate = 400, rtt_ms = { west = 200, north = 30 } }
      regions.west = { hosts = { gen2 = 1 }, rate = 150, rtt_ms = { north = 200 } }
      regions.north = { hosts = { gen2 = 7 }, rate = 150 })",
                         std::string(kNorthCutOff) + R"({ at_s = 5, do = "budget", value = 0.55 })"));
  trial.run().Finish();
  EXPECT_LT(trial.Sum(8s, 13s, kWest).refused, 10);
  EXPECT_LE(trial.Lanes(8s, 13s, kEast) + trial.Lanes(8s, 13s, kWest), 1.05 * (0.55 * 18 - 0.9 * 7));
}

}  // namespace
}  // namespace tariff::lab
