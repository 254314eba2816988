// Hosts that turn so slow at once that an item on each busy lane takes about 100 ms, and cannot be stopped.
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

}  // namespace
}  // namespace tariff::lab
