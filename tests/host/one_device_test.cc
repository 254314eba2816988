// Lanes whose calls take turns on one device, and are charged their waits for it too.
#include <gtest/gtest-spi.h>

#include "host/scheduler_rig.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

class KnownBugOfOneDevice : public SchedulerRig {
 protected:
  // The share of 150 requests a second that get the heavy model.
  double Play(int lanes) {
    interruptible_ = false;
    batch_items_ = 4096;
    call_ = FromMillis(3);
    item_us_ = {{"light", 5}, {"heavy", 200}};
    on_batch_ = [this](const Batch& /*batch*/, BatchResult& result) {
      result.took += std::max(free_at_ - result.started, Duration::zero());
      free_at_ = result.started + result.took;
    };
    Start(lanes, R"(scorers = { light.item_cost_us = 5, heavy.item_cost_us = 200 }
        depths.quick = { stages = [{ light = 200 }], quality = 1 }
        depths.deep = { stages = [{ light = 200 }, { heavy = 100 }], quality = 2 })");
    outcomes_.clear();
    Random random(2);
    for (int request = 0; request < 3000; ++request) {
      Admit([&](frame::Work& work) { work.bid.value = static_cast<float>(1 + random.Uniform()); });
      RunFor(FromSeconds(-std::log(1 - random.Uniform()) / 150));
    }
    RunFor(kWindow);
    const auto deep = [](const auto& outcome) { return outcome.second == "deep"; };
    return static_cast<double>(std::ranges::count_if(outcomes_, deep)) / 3000;
  }

  Time free_at_;
};

TEST_F(KnownBugOfOneDevice, TwoLanesThatDoNotReportTheirWaitsServeLessDepthThanOne) {
  const double one = Play(1);
  ASSERT_GT(one, 0.15);
  const double two = Play(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(two, 0.9 * one), "two");
}

}  // namespace
}  // namespace tariff
