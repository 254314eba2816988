// Promises that no design can keep together with the others. The journal has each argument.
#include <gtest/gtest-spi.h>

#include "failures/trial.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kCallsThatCannotBeStopped = R"(
  host_budget = 0.3
  classes.remote = { call_us = 1000, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
)";

TEST(KnownBug, ACallThatCannotBeStoppedAndTurnsFarSlowerOverspendsItsHost) {
  Trial trial(Script(
      6s, std::string(kCallsThatCannotBeStopped) + "regions.east = { hosts = { remote = 8 }, rate = 160 }",
      R"({ at_s = 3, for_s = 1, do = "slow", factor = 0.01 })"));
  trial.Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(trial.Figure("host_spend_peak"), 1.05), "host_spend_peak");
}

TEST(KnownBug, ABaselineThatTurnsTenfoldSlowerInOverloadOverspendsItsHost) {
  Trial trial(Script(
      7s, std::string(kCallsThatCannotBeStopped) + "regions.east = { hosts = { remote = 8 }, rate = 750 }",
      R"({ at_s = 2, for_s = 0.3, do = "slow", factor = 0.1 }, { at_s = 3.5, for_s = 0.3, do = "slow", factor = 0.1 },
         { at_s = 5, for_s = 0.3, do = "slow", factor = 0.1 })"));
  trial.Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(trial.Figure("host_spend_peak"), 1.05), "host_spend_peak");
}

// Depth that was bought before the baselines came cannot be taken back.
TEST(KnownBug, ARegionBesideStrandedAllowancePassesItsTenSecondMean) {
  Trial trial(
      Script(20s, R"(
      regions.east = { hosts = { gen2 = 12 }, budget = 0.4, rate = 1400, rtt_ms = { west = 30 } }
      regions.west = { hosts = { gen2 = 4 }, rate = 800 })",
             R"({ at_s = 6, for_s = 12, do = "kill", region = "east", fraction = 0.5, role = "all" })"));
  trial.Finish();
  EXPECT_LE(trial.Figure("region_spend_peak"), 1.05);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(trial.Figure("spend_peak_over_10s"), 1.01), "spend_peak_over_10s");
}

}  // namespace
}  // namespace tariff::lab
