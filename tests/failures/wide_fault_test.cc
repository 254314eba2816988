// One fault that takes a share of every role in every region, so that retries meet more of its victims.
#include "absl/strings/str_format.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(WideFault, CostsNoAnswerInAFarRegion) {
  for (int pick = 1; pick <= 24; ++pick) {
    SCOPED_TRACE(pick);
    Trial trial(Script(4s, R"(
        regions.east = { hosts = { gen2 = 10 }, rate = 500, rtt_ms = { europe = 75 } }
        regions.europe = { hosts = { gen2 = 10 }, rate = 500 })",
                       absl::StrFormat(
                           R"({ at_s = 3, do = "pause", role = "all", fraction = 0.3, pick = %d })", pick)),
                {{.noise = {.stalls_per_second = 0}}});
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(), 0);
  }
}

}  // namespace
}  // namespace tariff::lab
