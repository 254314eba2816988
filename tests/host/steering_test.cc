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
  EXPECT_EQ(Serve([&](wire::Work& work) {
              work.mutable_study()->set_partial(true);
              work.set_gain(find("widest"), work.gain(find("wide")));
            }),
            "wide");
}

TEST_F(Steering, AnExplanationNamesTheExperiment) {
  Start(1);
  EXPECT_EQ(Serve([](wire::Work& work) {
              work.mutable_study()->set_holdout(true);
              std::ranges::fill(*work.mutable_gain(), 0);
            }),
            "base");
  EXPECT_EQ(stop_, v1::Explanation::HOLDOUT);
  EXPECT_EQ(Serve([](wire::Work& work) { work.mutable_study()->set_explored_depth(2); }), "widest");
  EXPECT_EQ(stop_, v1::Explanation::EXPLORED);
}

}  // namespace
}  // namespace tariff
