// Callers give far less time than the policy allows them.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

sim::Options Allowing(uint32_t deadline_ms) {
  return WithFirstPolicy([=](wire::Policy& policy) { policy.set_deadline_ms(deadline_ms); });
}

// The baselines are 1.4 times what the hosts can do.
TEST(ShortCallers, LoseTheLeastValuableRequestsInAnOverload) {
  for (const uint32_t allowed : {500, 2000}) {
    Trial trial(Script(10s, "regions.east = { hosts = { gen2 = 3 }, rate = 1270 }"), Allowing(allowed));
    trial.run().Finish();
    std::vector<RecordRow> rows = trial.records();
    std::erase_if(rows, [](const RecordRow& row) { return row.request.due < 4s; });
    std::ranges::sort(rows, std::greater(), [](const RecordRow& row) { return row.request.value; });
    rows.resize(rows.size() / 4);
    EXPECT_LT(std::ranges::count(rows, RecordRow::Outcome::kRefused, &RecordRow::outcome),
              std::ssize(rows) / 20)
        << allowed;
    EXPECT_GT(trial.Sum(4s, 10s).inflow, 0.95 * 6 * 900) << allowed;
  }
}

// East's baselines are 1.35 times what its hosts can do.
TEST(ShortCallers, OverflowToARegionThatHasRoom) {
  Trial trial(Script(14s, R"(
      deadline_ms = 140
      regions.east = { hosts = { gen2 = 3 }, rate = 1220, rtt_ms = { west = 50 } }
      regions.west = { hosts = { gen2 = 3 }, rate = 60 })"),
              Allowing(1000));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(4s), 0);
}

// Every node's pulses and timeouts go by the policy's deadline, so there is time to give up on one peer only.
TEST(KnownBug, ShortCallersFailOverTooLateToReachAnotherRegion) {
  const Scenario scenario = Script(6s, R"(
      regions.east = { hosts = { gen2 = 6 }, rate = 500, rtt_ms = { west = 20 } }
      regions.west = { hosts = { gen2 = 6 }, rate = 100 })",
                                   R"({ at_s = 4, do = "pause", role = "all", region = "east" })");
  const auto unanswered = [&](uint32_t allowed) {
    Trial trial(scenario, Allowing(allowed));
    trial.run().Finish();
    return trial.Unanswered();
  };
  EXPECT_EQ(unanswered(180), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unanswered(1000), 0), "unanswered");
}

}  // namespace
}  // namespace tariff::lab
