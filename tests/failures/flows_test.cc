// What status says of where requests go.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(Flows, CountTheRegionFirstTriedAndNotThePlans) {
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) { policy.set_max_abroad_share(0); };
  Trial trial(Script(10s, R"(
      regions.east = { hosts = { gen2 = 2 }, rate = 300, rtt_ms = { west = 20 } }
      regions.west = { hosts = { gen2 = 6 }, rate = 1 })",
                     R"({ at_s = 2, do = "budget", region = "east", value = 0.1 })"),
              options);
  trial.run().RunUntil(9s);
  const wire::FleetStatus::Region east = trial.Status().regions(kEast);
  ASSERT_GT(trial.Sum(7s, 8s, kWest).inflow, 120);
  ASSERT_TRUE(east.flows().contains("west"));
  EXPECT_GT(east.flows().at("west"), 60);
}

}  // namespace
}  // namespace tariff::lab
