// Open bugs: links that are long, lossy, slow or briefly cut.
#include <gtest/gtest-spi.h>

#include "failures/slow_link.h"

namespace tariff::lab {
namespace {

// TCP sends again only after a timeout, and holds back all that follows.
TEST(KnownBug, PacketLossOnEveryWayRefusesFarMoreThanItLoses) {
  Trial trial(
      Script(7s, kOneRegion,
             R"({ at_s = 2, for_s = 3, do = "isolate", from = "everyone", role = "router", loss = 0.15 })"));
  trial.Finish();
  EXPECT_EQ(trial.Figure("late") + trial.Figure("lost"), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(trial.Unanswered(2s, 5s), 0.015 * 900), "Unanswered");
}

// Near's users are left with next, which their baselines overfill, and far, which is 45 to 50 ms away. That
// leaves 4 ms to spare, and a process stalls for up to 20.
TEST(KnownBug, RoomThatTakesMostOfAShortDeadlineToReachLosesRequestsToEachStall) {
  Trial trial(Script(8s, R"(
      deadline_ms = 60
      cell_hosts = 6
      regions.near = { hosts = { gen2 = 1 }, rate = 1000, rtt_ms = { next = 8, far = 45 } }
      regions.next = { hosts = { gen2 = 3 }, rate = 500, rtt_ms = { far = 50 } }
      regions.far = { hosts = { gen2 = 12 }, rate = 300 })",
                     R"({ at_s = 2, do = "kill", role = "router", region = "near" })"));
  trial.Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Unanswered(4s), 0), "Unanswered");
  EXPECT_LT(trial.Unanswered(4s), 300);
  EXPECT_LE(trial.Figure("optional_share_while_refusing"), 0.02);
}

// West's users have time for one way to east. Half of the gateways there turn slow, and never silent.
TEST(KnownBug, ALinkThatTurnsSlowRefusesUsersWhoHaveNoTimeForASecondWay) {
  Trial trial(Script(5s, R"(
      regions.east = { hosts = { gen2 = 12 }, rate = 100, rtt_ms = { west = 120 } }
      regions.west = { hosts = { gen2 = 1 }, rate = 1500 })",
                     R"({ at_s = 0.5, do = "kill", role = "all", region = "west" })"));
  trial.run().RunUntil(3s);
  trial.engine().paths().SetDelay(RuleFor({.delay = 100ms}, {trial.Find(Kind::kGateway)}));
  trial.run().Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Unanswered(3s), 0), "Unanswered");
}

}  // namespace
}  // namespace tariff::lab
