// Regions that are out of each other's reach, or nearly so.
#include "absl/strings/str_cat.h"
#include "failures/trial.h"
#include "tariff/policy/planned_routes.h"

namespace tariff::lab {
namespace {

// The baselines take about 0.6 of the budget, and nearly all of them enter in the east.
TEST(Reach, AFarQuietRegionKeepsNoBudgetThatABusyOnesBaselinesNeed) {
  for (const int round_trip_ms : {140, 155, 170, 200}) {
    SCOPED_TRACE(round_trip_ms);
    Trial trial(Script(12s, absl::StrCat(R"(
        fleet_budget = 0.4
        regions.west = { hosts = { gen2 = 6 }, rate = 50 }
        regions.east = { hosts = { gen2 = 6 }, rate = 900, rtt_ms = { west = )",
                                         round_trip_ms, " } }")));
    trial.Finish();
    EXPECT_EQ(trial.Unanswered(7s), 0);
    EXPECT_LE(trial.Figure("fleet_spend_peak"), 1.05);
  }
}

TEST(Reach, ThePlanExportsOnlyWhereGatewaysSend) {
  for (int round_trip_ms = 100; round_trip_ms <= 124; round_trip_ms += 6) {
    SCOPED_TRACE(round_trip_ms);
    Trial trial(
        Script(8s, absl::StrCat("regions.east = { hosts = { gen2 = 4 }, rate = 600, rtt_ms = { west = ",
                                round_trip_ms, " } }\nregions.west = { hosts = { gen2 = 4 }, rate = 1 }")));
    trial.run().RunUntil(7s);
    const wire::ProductRoutes routes = trial.run().fleet().store().newest()->plan().products(0);
    trial.Finish();
    const bool exports = std::ranges::any_of(routes.keys(), [&](uint32_t key) {
      return DemandKey{key}.entry_region() == kEast && SharesOf(routes, {key})[kWest] > 0.2 * kWholeShare;
    });
    const auto abroad = std::ranges::count_if(trial.records(), [](const RecordRow& row) {
      return row.request.due >= 6s && row.request.origin == kEast && row.host.region == kWest;
    });
    EXPECT_EQ(abroad > 30, exports) << abroad << " went abroad";
  }
}

}  // namespace
}  // namespace tariff::lab
