// Open bug: depth is bought while a shortage of processor time refuses baselines.
#include <gtest/gtest-spi.h>

#include "failures/trial.h"

namespace tariff::lab {
namespace {

// The fleet uses about 1.1 cores, and refuses in every tenth of the seconds that count.
TEST(KnownBug, DepthIsBoughtWhileAShortageOfProcessorTimeRefusesBaselines) {
  Trial trial(Script(9s, "regions.east = { hosts = { gen1 = 24, gen2 = 24, gen3 = 12 }, rate = 3000 }",
                     R"({ at_s = 3, do = "squeeze", cores = 0.45 })"),
              {{.machines = sim::Machines::kOne}});
  trial.Finish();
  const double optional = trial.Figure("optional_share_under_pressure");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(optional, 0.02), "optional");
}

}  // namespace
}  // namespace tariff::lab
