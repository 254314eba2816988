// A ranker that does not time itself is charged for its stalls. They must not go on costing depth.
#include "host/scheduler_rig.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

class StalledCalls : public SchedulerRig {
 protected:
  StalledCalls() {
    deadline_ms_ = 300;
    interruptible_ = false;
    call_ = 3ms;
    item_us_ = {{"light", 3}, {"heavy", 15}};
    Start(1, R"(scorers.light.item_cost_us = 3
        scorers.heavy.item_cost_us = 15
        depths.base = { stages = [{ light = 400 }], quality = 1 }
        depths.deep = { stages = [{ light = 1700 }, { heavy = 200 }], quality = 2 })");
    scheduler_->lanes().SetAllowance(now_, 0.9);
  }

  void StallOnce(int stage, Duration length) {
    on_batch_ = [stage, length](const Batch& batch, BatchResult& result) mutable {
      if (batch.stage == stage) result.took += std::exchange(length, {});
    };
  }
};

TEST_F(StalledCalls, DoNotEndTheNextStagesInEverThinnerCalls) {
  for (int request = 0; request < 20; ++request) Serve();
  StallOnce(0, 400ms);
  Admit();
  RunFor(405ms);
  calls_.clear();
  EXPECT_EQ(Serve(), "deep");
  EXPECT_LE(calls_.size(), 5);
}

TEST_F(StalledCalls, HoldUpNoBaselineOfAnIdleHost) {
  for (const Duration stall : {100ms, 300ms, 500ms, 800ms}) {
    for (int request = 0; request < 50; ++request) Serve();
    StallOnce(0, stall);
    Admit();
    RunFor(stall + 20ms);
    EXPECT_EQ(Serve([](frame::Work& work) { work.bid.value = 0; }), "base") << Millis(stall);
  }
}

TEST_F(StalledCalls, AScorersFirstCostsItsDepthForUnderASecond) {
  StallOnce(1, 400ms);
  Admit();
  RunFor(420ms);
  for (int request = 0; request < 4; ++request) Serve();
  EXPECT_EQ(Serve(), "deep");
}

TEST_F(StalledCalls, AScorerThatIsTrulySoSlowIsSoonTriedOnlySeldom) {
  int tries = 0;
  on_batch_ = [&](const Batch& batch, BatchResult& result) {
    if (batch.stage == 0) return;
    result.took += 400ms;
    ++tries;
  };
  for (int request = 0; request < 100; ++request) Serve();
  EXPECT_LE(tries, 8);
}

}  // namespace
}  // namespace tariff
