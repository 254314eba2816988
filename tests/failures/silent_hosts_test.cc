// All hosts of a region fall silent while its routers go on speaking.
#include "absl/strings/str_format.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(SilentHosts, RequestsDoNotTryCellAfterCellUntilTheNextRegionIsOutOfReach) {
  for (const int trip : {40, 60, 75, 90}) {
    for (int moment = 0; moment < 4; ++moment) {
      SCOPED_TRACE(absl::StrFormat("%d ms, moment %d", trip, moment));
      Trial trial(
          Script(4s,
                 absl::StrFormat(R"(
          cell_hosts = 3
          min_entry_routers = 4
          regions.east = { hosts = { gen2 = 24 }, rate = 1200, rtt_ms = { west = %d } }
          regions.west = { hosts = { gen2 = 18 }, rate = 900 })",
                                 trip),
                 absl::StrFormat(R"({ at_s = 3.%d, do = "pause", role = "host", region = "west" })", moment)),
          {{.noise = {.stalls_per_second = 0}}});
      trial.run().Finish();
      EXPECT_EQ(trial.Unanswered(), 0);
    }
  }
}

// There is time for many cells, but few other requests show that their hosts had stopped before.
TEST(SilentHosts, RequestsDoNotUseUpTheirTriesBeforeANearRegionIsAsked) {
  for (int moment = 0; moment < 8; ++moment) {
    Trial trial(
        Script(4s, R"(
        cell_hosts = 3
        regions.east = { hosts = { gen2 = 9 }, rate = 200, rtt_ms = { west = 10 } }
        regions.west = { hosts = { gen2 = 9 }, rate = 1 })",
               absl::StrFormat(R"({ at_s = 2.%d, do = "pause", role = "host", region = "east" })", moment)));
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(), 0) << moment;
  }
}

}  // namespace
}  // namespace tariff::lab
