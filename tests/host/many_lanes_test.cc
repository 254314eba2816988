// A host's allowance is divided evenly among its lanes.
#include <gtest/gtest-spi.h>

#include "host/scheduler_rig.h"

namespace tariff {
namespace {

class KnownBugOfManyLanes : public SchedulerRig {
 protected:
  // One whole stage of 30 ms, on a host that may spend one lane.
  std::string ServeOn(int lanes) {
    interruptible_ = false;
    listwise_ = "heavy";
    Start(lanes, "scorers.heavy.item_cost_us = 500\ndepths.base.stages = [{ heavy = 60 }]");
    scheduler_->lanes().SetAllowance(now_, 1.0 / lanes);
    RunFor(kWindow);
    return Serve();
  }
};

TEST_F(KnownBugOfManyLanes, NoLaneHasRoomForAWholeStageThoughTheHostHas) {
  EXPECT_EQ(ServeOn(4), "base");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ServeOn(64), "base"), "ServeOn(64)");
}

}  // namespace
}  // namespace tariff
