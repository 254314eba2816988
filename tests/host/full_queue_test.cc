// What a host holds is bounded, and never at the cost of a baseline.
#include <gmock/gmock.h>

#include "host/scheduler_rig.h"

namespace tariff {
namespace {

using FullQueue = SchedulerRig;

TEST_F(FullQueue, TheLeastValuableDepthGivesWayToABaseline) {
  deadline_ms_ = 60'000;
  item_us_ = {{"light", 1}, {"heavy", 1000}};
  Start(1, R"(scorers = { light.item_cost_us = 1, heavy.item_cost_us = 1000 }
              depths.base = { stages = [{ light = 10 }], quality = 1 }
              depths.deep = { stages = [{ light = 10 }, { heavy = 5 }], quality = 2 })");
  const auto cheap = [](uint64_t id) { return id % 2 == 0; };
  for (uint64_t id = 1; id <= 5300; ++id, RunFor(Duration(500)))
    Admit([&](frame::Work& work) { work.bid.value = cheap(id) ? 1 : 1000; });
  EXPECT_THAT(recorded_, testing::IsEmpty());
  int cut = 0;
  for (const auto& [id, depth] : outcomes_) {
    cut += depth == "base" ? 1 : 0;
    ASSERT_TRUE(depth == "deep" || cheap(id)) << id << " " << depth;
  }
  EXPECT_GT(cut, 500);
  EXPECT_GT(scheduler_->size(), 4000);
}

TEST_F(FullQueue, APatientBaselineGivesWayToAnUrgentOne) {
  deadline_ms_ = 60'000;
  item_us_ = {{"light", 300}};
  Start(1, R"(scorers.light.item_cost_us = 300
              depths.base = { stages = [{ light = 10 }], quality = 1 })");
  for (int request = 0; request < 4096; ++request) Admit();
  const uint64_t patient = Admit();
  const uint64_t urgent = Admit([](frame::Work& work) { work.attempt.time_left = Duration(180'000); });
  RunFor(FromMillis(20));
  EXPECT_EQ(outcomes_[urgent], "base");
  EXPECT_EQ(outcomes_[patient], "TOO_MANY_REQUESTS");
  EXPECT_THAT(recorded_, testing::SizeIs(2));
}

}  // namespace
}  // namespace tariff
