// Where the control plane waits for longer than an operator would like.
#include <gtest/gtest-spi.h>

#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(KnownBug, AChangeWaitsWhileMostCoordinatorsAreDownThoughTheStoreIsUp) {
  Trial trial(Script(8s, kThreeRegions, R"({ at_s = 2, do = "kill", role = "control", region = "west" },
                                           { at_s = 2, do = "kill", role = "control", region = "north" })"));
  trial.run().RunUntil(4s);
  wire::AdminRequest request;
  request.mutable_change()->set_id(7);
  request.mutable_change()->mutable_budget()->set_share(0.3);
  bool acknowledged = false;
  trial.run().Ask(request,
                  [&](Time, const wire::AdminResponse& response) { acknowledged = response.has_changed(); });
  trial.run().RunUntil(7s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(acknowledged), "acknowledged");
}

}  // namespace
}  // namespace tariff::lab
