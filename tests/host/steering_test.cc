// What a host makes of a depth that an estimate leaves out, and of an experiment's made-up gains.
#include "host/scheduler_rig.h"

namespace tariff {
namespace {

using Steering = SchedulerRig;

TEST_F(Steering, AFailureLeavesTheAnswerAtADepthThatTheEstimateLists) {
  Start(1, std::string(kCatalog) + R"(
      depths.best = { stages = [{ light = 1600 }, { heavy = 10 }], quality = 9 })");
  const auto find = [&](const char* name) {
    return snapshot_->pipelines().first().catalog().FindDepth(name).value();
  };
  // One batch completes both the listed depth and the other.
  interruptible_ = false;
  batch_items_ = 10'000;
  on_batch_ = [](const Batch& batch, BatchResult& result) {
    if (batch.stage == 1) result = {.started = result.started, .failed = true};
  };
  EXPECT_EQ(Serve([&](frame::Work& work) {
              work.bid.study.Edit().set_partial(true);
              work.bid.gain[find("widest")] = work.bid.gain[find("wide")];
            }),
            "wide");
}

TEST_F(Steering, AnExplanationNamesTheExperiment) {
  Start(1);
  EXPECT_EQ(Serve([](frame::Work& work) {
              work.bid.study.Edit().set_holdout(true);
              std::ranges::fill(work.bid.gain, 0);
            }),
            "base");
  EXPECT_EQ(stop_, v1::Explanation::HOLDOUT);
  EXPECT_EQ(Serve([](frame::Work& work) { work.bid.study.Edit().set_explored_depth(2); }), "widest");
  EXPECT_EQ(stop_, v1::Explanation::EXPLORED);
}

}  // namespace
}  // namespace tariff
