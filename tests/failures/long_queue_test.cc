// A wide host under a long deadline holds far more than the 16 requests up to which it solves after each
// call.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(LongQueue, CostsNoWorth) {
  Trial trial(Script(6s, R"(
    deadline_ms = 2000
    classes.wide = { lanes = 48, speed = { light = 2, medium = 2, large = 2, rerank = 2 } }
    regions.east = { hosts = { wide = 1 }, rate = 4800 }
  )"));
  trial.run().RunUntil(4s);
  EXPECT_GT(trial.Metric(Kind::kHost, "tariff_open_requests"), 200);
  trial.FinishAndCheck();
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.99);
}

}  // namespace
}  // namespace tariff::lab
