// What gateways count of requests that the library tries at several of them.
#include <gtest/gtest-spi.h>

#include "failures/trial.h"

namespace tariff::lab {
namespace {

// Of the refusals that callers got.
double ShareCounted(std::string_view fleet, std::string_view events = "") {
  Trial trial(Script(8s, fleet, events));
  trial.run().Finish();
  return trial.Metric(Kind::kGateway, "tariff_gateway_refusals_total") /
         static_cast<double>(trial.Unanswered());
}

TEST(ARefusedRequest, CountsOnceThoughItIsRetried) {
  EXPECT_NEAR(ShareCounted(kOneRegion, R"({ at_s = 1, do = "slow", factor = 0.005 })"), 1, 0.03);
}

TEST(ARefusedRequest, CountsOnceThoughItIsHedgedInOverload) {
  EXPECT_NEAR(ShareCounted("regions.east = { hosts = { gen2 = 6 }, rate = 3000 }"), 1, 0.03);
}

TEST(ARefusedRequest, CountsThoughTheLibraryFindsNoGatewayThatServes) {
  for (const char* events : {R"({ at_s = 1, do = "kill", role = "host", for_s = 4 })",
                             R"({ at_s = 1, do = "kill", role = "router", for_s = 4 })"})
    EXPECT_NEAR(ShareCounted(kOneRegion, events), 1, 0.03) << events;
}

TEST(KnownBugOfCounts, ARequestThatACutOffGatewayHandsBackCountsAsRefusedThoughTheNextAnswers) {
  const double counted = ShareCounted(
      R"(regions.east = { hosts = { gen2 = 2 }, rate = 1500, rtt_ms = { west = 40 } }
                      regions.west = { hosts = { gen2 = 2 }, rate = 100 })",
      R"({ at_s = 1, do = "isolate", role = "router", region = "east", from = "other_regions" })");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(counted, 1.03), "counted");
}

}  // namespace
}  // namespace tariff::lab
