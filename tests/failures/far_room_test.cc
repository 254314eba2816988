// Crowded cells whose only relief is nearly a deadline away.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// East's traffic doubles to more than its baselines allow. The way west leaves them 19 ms.
TEST(FarRoom, IsUsedThoughItLeavesLessThanAPatience) {
  Trial trial(Script(8s, R"(
      deadline_ms = 120
      regions.east = { hosts = { gen2 = 2 }, rate = [[3, 350], [3.1, 750]], rtt_ms = { west = 97 } }
      regions.west = { hosts = { gen2 = 8 }, rate = 200 })"),
              {{.noise = {.stalls_per_second = 0}}});
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
}

// Near's users are left with next, which their baselines overfill. Through its gateways, far is 58 ms away.
constexpr std::string_view kBeyondTheNextRegion = R"(
    deadline_ms = 60
    cell_hosts = 6
    regions.near = { hosts = { gen2 = 1 }, rate = 1000, rtt_ms = { next = 8, far = 45 } }
    regions.next = { hosts = { gen2 = 3 }, rate = 500, rtt_ms = { far = 50 } }
    regions.far = { hosts = { gen2 = 12 }, rate = 300 })";
constexpr std::string_view kNearIsLost = R"({ at_s = 2, do = "kill", role = "router", region = "near" })";

TEST(FarRoom, ThatOnlyTheCallerCanReachIsUsed) {
  Trial trial(Script(8s, kBeyondTheNextRegion, kNearIsLost), {{.noise = {.stalls_per_second = 0}}});
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(4s), 0);
  EXPECT_LE(trial.Figure("optional_share_while_refusing"), 0.02);
}

TEST(FarRoom, IsLeftOnceTheNearerHasRoomAgain) {
  Trial trial(Script(16s, R"(
      deadline_ms = 60
      regions.near = { hosts = { gen2 = 1 }, rate = [[4, 1000], [4.1, 200]], rtt_ms = { next = 8, far = 45 } }
      regions.next = { hosts = { gen2 = 3 }, rate = 300, rtt_ms = { far = 50 } }
      regions.far = { hosts = { gen2 = 12 }, rate = 300 })",
                     kNearIsLost));
  trial.run().Finish();
  constexpr int kFar = 2;
  EXPECT_GT(trial.Sum(3s, 4s, kFar).inflow, 500);
  EXPECT_LT(trial.Sum(15s, 16s, kFar).inflow, 380);
}

}  // namespace
}  // namespace tariff::lab
