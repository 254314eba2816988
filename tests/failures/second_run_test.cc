// Copies of a request that have only one host to go to.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// The host's queue is long when its matcher falls silent, so the standby sends it all again.
TEST(OnlyHost, RunsARequestOnceForAllItsCopies) {
  constexpr std::string_view kFleet = R"(
    deadline_ms = 500
    regions.east = { hosts = { gen2 = 1 }, rate = [[3, 50], [3.01, 500], [3.2, 500], [3.21, 50]] }
  )";
  for (const std::string fault : {R"("pause")", R"("isolate", from = "everyone")"}) {
    SCOPED_TRACE(fault);
    Trial trial(Script(6s, kFleet,
                       R"({ at_s = 3.2, for_s = 2, role = "router", fraction = 0.5, do = )" + fault + " }"));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Figure("optional_work_called_baseline"), 0);
    EXPECT_EQ(trial.Unanswered(), 0);
  }
}

}  // namespace
}  // namespace tariff::lab
