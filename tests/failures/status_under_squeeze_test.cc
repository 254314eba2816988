#include "failures/trial.h"

namespace tariff::lab {
namespace {

using Status = wire::FleetStatus;

TEST(BindingLimit, IsProcessorTimeWhileThatIsShortAndThenTheBudgetAgain) {
  sim::Options options;
  options.machines = sim::Machines::kOne;
  Trial trial(Script(14s, "regions.east = { hosts = { gen2 = 20 }, rate = 1000 }",
                     R"({ at_s = 3, for_s = 6, do = "squeeze", cores = 0.15 })"),
              options);
  for (Duration at = 6s; at < 8s; at += 500ms) {
    trial.run().RunUntil(at);
    const Status status = trial.Status();
    EXPECT_EQ(status.regions(kEast).limit(), Status::PROCESSOR_TIME) << status.DebugString();
  }
  trial.run().RunUntil(13s);
  EXPECT_EQ(trial.Status().regions(kEast).limit(), Status::HOST_BUDGET);
  trial.Finish();
  EXPECT_GT(trial.Figure("refused_under_pressure"), 100);
  EXPECT_EQ(trial.Figure("hard_limit_falsely_named"), 0);
}

}  // namespace
}  // namespace tariff::lab
