// A region fails soon after stalls have used up the budget for resends.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kTwoRegions = R"(
    regions.east = { hosts = { gen2 = 15 }, rate = 750, rtt_ms = { west = 60 } }
    regions.west = { hosts = { gen2 = 15 }, rate = 750 })";

TEST(ResendBudget, IsBackForAFaultThatFollowsAShortageOfProcessorTime) {
  Trial trial(Script(7s, kTwoRegions,
                     R"({ at_s = 3, for_s = 0.7, do = "squeeze", region = "east", cores = 0.06 },
                        { at_s = 5.5, do = "pause", region = "east", role = "host" })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(5s), 0);
}

}  // namespace
}  // namespace tariff::lab
