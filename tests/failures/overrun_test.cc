// Work that cannot be stopped, when hosts suddenly turn slow or lose their allowance.
#include "absl/strings/str_format.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(Overrun, OfEveryBusyLaneKeepsAWideHostWithinItsBudget) {
  for (const std::string budget : {"0.3", "0.5", "0.9"}) {
    SCOPED_TRACE(budget);
    Trial trial(Script(7s, "host_budget = " + budget + R"(
      classes.wide = { lanes = 8, speed = { light = 0.7, medium = 0.55, large = 0.4, rerank = 0.35 } }
      surfaces.feed = { share = 1, value_median = 1, value_sigma = 0.9, history_sigma = 0 }
      regions.east = { hosts = { wide = 4 }, rate = 300 })",
                       R"({ at_s = 2, for_s = 0.5, do = "slow", factor = 0.03 },
                          { at_s = 5, for_s = 0.5, do = "slow", factor = 0.03 })"));
    trial.Finish();
    EXPECT_LE(trial.Figure("host_spend_peak"), 1.05);
  }
}

TEST(Overrun, OfCallsThatCannotBeStoppedByTenfoldKeepsAHostWithinItsBudget) {
  const std::string plain = "call_us = 1000, speed = { light = 1, medium = 1, large = 1, rerank = 1 }";
  const std::string shared =
      "call_us = 2000, batch_items = 16384, speed = { light = 10, medium = 18, large = 30, rerank = 35 }";
  for (const auto& [hardware, hosts] :
       {std::pair(plain, 16), std::pair("lanes = 8, " + plain, 2), std::pair(shared, 2)}) {
    for (const double budget : {0.3, 0.5, 0.9}) {
      const std::string fleet = absl::StrFormat(
          "host_budget = %g\nclasses.remote = { %s }\nregions.east = { hosts = { remote = %d }, rate = %g }",
          budget, hardware, hosts, 700 * budget);
      SCOPED_TRACE(fleet);
      Trial trial(Script(7s, fleet, R"({ at_s = 2, for_s = 0.3, do = "slow", factor = 0.1 },
                                       { at_s = 5, for_s = 0.3, do = "slow", factor = 0.1 })"));
      trial.Finish();
      EXPECT_LE(trial.Figure("host_allowance_peak"), 1.05);
    }
  }
}

TEST(Overrun, OfADeepCutByACallThatCannotBeStoppedStaysWithinTheLedgersAllowance) {
  Trial trial(Script(7s, R"(
      classes.remote = { call_us = 1000, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
      regions.east = { hosts = { remote = 32 }, rate = 200 })",
                     R"({ at_s = 3, do = "budget", value = 0.02 })"));
  trial.Finish();
  EXPECT_LE(trial.Figure("host_allowance_peak"), 1.05);
  EXPECT_LE(trial.Figure("region_spend_peak"), 1.05);
}

}  // namespace
}  // namespace tariff::lab
