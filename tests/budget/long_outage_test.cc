#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "budget/fleet.h"

namespace tariff::budget {
namespace {

using namespace std::chrono_literals;

TEST(KnownBugOfLongOutages, ACappedFleetStopsAfterAQuarterOfAnHourWithoutCoordinators) {
  Fleet fleet({.matchers = 1, .hosts = 4, .region_cap = 3, .need = 0.5});
  fleet.Run(12s);
  fleet.Kill(fleet.All(Fleet::Kind::kCoordinator));
  EXPECT_GT(fleet.Run(14min).baselines, 0.9995);
  fleet.Run(2min);
  const double baselines = fleet.Run(5s).baselines;
  EXPECT_LE(fleet.peak_spend(), 1.05);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(baselines, 0.9995), "baselines");
}

}  // namespace
}  // namespace tariff::budget
