// A busy host plans once for each read, and still puts baselines first.
#include <gtest/gtest.h>

#include <algorithm>

#include "host/scheduler_rig.h"

namespace tariff {
namespace {

class BusyHost : public SchedulerRig {
 protected:
  static constexpr const char* kShortBaselines = R"(
      scorers.light.item_cost_us = 1
      scorers.heavy.item_cost_us = 500
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.deep = { stages = [{ light = 100 }, { heavy = 40 }], quality = 2 })";

  void SetUp() override {
    item_us_["light"] = 1;
    Start(2, kShortBaselines);
    scheduler_->SetCellPrice({0.01F}, 1);
    for (int request = 0; request < 1000; ++request) {
      Admit(Worthless);
      RunFor(Duration(500));
    }
  }

  void Interrupt(Time now, int lane) override {
    ++interrupts_;
    CutShort(now, lane);
  }
  static void Worthless(frame::Work& work) { work.bid.value = 1e-6F; }

  int interrupts_ = 0;
};

TEST_F(BusyHost, MakesWayForTheBaselinesOfOneReadTogetherAndAtOnce) {
  const uint64_t first = Admit();
  const uint64_t second = Admit();
  RunFor(FromMillis(6));
  ASSERT_FALSE(scheduler_->lanes().AnyIdle());
  interrupts_ = 0;
  const auto calls_before = std::ssize(calls_);

  for (int request = 0; request < 2; ++request) Admit(Worthless);
  EXPECT_EQ(interrupts_, 0);
  EXPECT_EQ(scheduler_->NextWake(), now_);
  RunFor(FromMillis(4.5));
  EXPECT_GT(interrupts_, 0);
  const auto is_baseline = [](const Call& call) { return call.batches.front().stage == 0; };
  EXPECT_EQ(std::count_if(calls_.begin() + calls_before, calls_.end(), is_baseline), 2);

  RunFor(FromMillis(180));
  EXPECT_EQ(outcomes_[first], "deep");
  EXPECT_EQ(outcomes_[second], "deep");
  EXPECT_EQ(outcomes_[second + 2], "base");
}

TEST_F(BusyHost, ARequestThatUpsetsTheStandingSolutionStillGetsItsDepth) {
  scheduler_->SetCellPrice({1000}, 1);
  RunFor(FromMillis(20));
  const uint64_t priced_out = Admit();
  RunFor(FromMillis(5));
  scheduler_->SetCellPrice({0.01F}, 1);
  const uint64_t bought = Admit();
  RunFor(FromMillis(40));
  EXPECT_EQ(outcomes_[priced_out], "base");
  EXPECT_EQ(outcomes_[bought], "deep");
}

}  // namespace
}  // namespace tariff
