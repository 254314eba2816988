// A standby that gets a few retries asks next to nothing, which must not become its hosts' price.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// The lost region's callers are far from the other, so some of their requests are hedged.
TEST(StandbysPrice, DoesNotFloodTheHostsThatTakeALostRegionsUsers) {
  Scenario scenario =
      Script(12s, R"(
      classes.cpu = { lanes = 16, call_us = 100, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
      classes.gpu = { call_us = 2000, batch_items = 16384, speed = { light = 10, medium = 18, large = 30, rerank = 35 } }
      regions.east = { hosts = { cpu = 2, gpu = 4 }, rate = 5000, rtt_ms = { west = 40 } }
      regions.west = { hosts = { cpu = 2, gpu = 4 }, rate = 4500 })",
             R"({ at_s = 2, do = "isolate", role = "all", region = "west", from = "everyone" })");
  double share = 0;
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
    Trial trial(scenario);
    trial.Finish();
    share += trial.Figure("share_of_optimum") / 3;
  }
  EXPECT_GT(share, 0.895);
}

}  // namespace
}  // namespace tariff::lab
