// Open bugs: processes that stall, and processors or lanes that run short.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "failures/trial.h"
#include "lab/rivals/allocators.h"

namespace tariff::lab {
namespace {

// Nothing can be handed over while the caller's thread stands still, and its margin covers only stalls like
// those that it has seen. This freeze is well under the deadline.
TEST(KnownBug, ACallerThatFreezesGetsLateAnswers) {
  Trial trial(Script(4s, "regions.east = { hosts = { gen2 = 6 }, rate = 2500 }"));
  trial.run().RunUntil(3s);
  const auto callers = trial.run().fleet().MachinesOf(Kind::kUsers);
  for (const sim::Machine* caller : callers) trial.engine().Pause(caller->id());
  trial.run().RunUntil(3100ms);
  for (const sim::Machine* caller : callers) trial.engine().Resume(caller->id());
  trial.run().Finish();
  const auto late = [&](Duration from, Duration to) {
    return std::ranges::count_if(trial.records(), [&](const RecordRow& row) {
      return row.received >= from && row.received < to && row.received - row.request.due > 180ms;
    });
  };
  EXPECT_EQ(late(0s, 3s) + late(3120ms, 1h), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late(3s, 3120ms), 0), "late");
}

// Replies bring the news as late as the delay itself. The cores would do for over a quarter of the requests.
TEST(KnownBug, ASuddenShortageOfProcessorTimeFirstRefusesTheMostValuableToo) {
  Trial trial(Script(4s, "regions.east = { hosts = { gen1 = 24, gen2 = 24, gen3 = 12 }, rate = 3000 }",
                     R"({ at_s = 3, do = "squeeze", cores = 0.3 })"),
              {{.machines = sim::Machines::kOne}});
  trial.run().Finish();
  double valuable = 0;
  double refused = 0;
  for (const RecordRow& row : trial.records()) {
    if (row.request.due < 3s || row.request.due > 3400ms || row.request.value < 4) continue;
    ++valuable;
    refused += row.outcome != RecordRow::Outcome::kAnswered ? 1 : 0;
  }
  ASSERT_GT(valuable, 50);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(refused / valuable, 0.1), "refused");
}

// Hosts have room for six times the baselines, and no stall lasts half of the deadline.
TEST(KnownBug, RoutersThatKeepStallingRefuseThoughHostsHaveRoom) {
  Trial trial(Script(6s, kOneRegion,
                     R"({ at_s = 2, do = "stall", role = "router", length_ms = [60, 85], share = 0.7 })"));
  trial.run().Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Unanswered(), 0), "Unanswered");
}

// A baseline takes five sixths of the deadline, and ten times as many come as before.
TEST(KnownBug, OverloadWastesLanesWhereABaselineTakesMuchOfTheDeadline) {
  Trial trial(Script(8s, R"(
      deadline_ms = 60
      classes.slow = { lanes = 1, speed = { light = 0.06, medium = 0.1, large = 0.1, rerank = 0.1 } }
      regions.east = { hosts = { slow = 12 }, rate = [[2, 50], [2.1, 500]] })"));
  trial.Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(trial.Figure("goodput"), 0.9), "goodput");
}

// West has imported from east while its own users were away. Gateways' plans and counts are 5 s old.
TEST(KnownBug, GatewaysWithOldNewsGoOnSendingToARegionWhoseUsersHaveReturned) {
  Trial trial(Script(26s, R"(
      regions.east = { hosts = { gen2 = 12 }, rate = 1000, rtt_ms = { west = 25 } }
      regions.west = { hosts = { gen2 = 12 }, rate = [[12, 100], [12.5, 1000]] })"),
              {{.parts = MakeParts("stale-everything").value()}});
  trial.run().Finish();
  const auto inflow = [&](Duration from) {
    return static_cast<double>(trial.Sum(from, from + 3s, kWest).inflow);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(inflow(13s) / inflow(23s), 1.1), "inflow");
}

}  // namespace
}  // namespace tariff::lab
