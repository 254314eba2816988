// What the first host of a handoff runs, and answers at.
#include "host/scheduler_rig.h"
#include "tariff/host/handoff.h"

namespace tariff {
namespace {

class FirstLeg : public SchedulerRig {
 protected:
  void SellEveryHead(frame::Work& work) const {
    work.terms.handoff = {.worth = std::vector<float>(pipeline().splits().heads().size(), 0.5F)};
  }
};

TEST_F(FirstLeg, AnswersAtItsBestDepthThoughAShallowerHeadIsSoldForMore) {
  Start(1, R"(scorers = { light.item_cost_us = 50, heavy.item_cost_us = 500 }
              depths.base = { stages = [{ light = 100 }], quality = 1 }
              depths.wide = { stages = [{ light = 200 }], quality = 1.1 }
              depths.deep = { stages = [{ light = 100 }, { heavy = 20 }], quality = 1.6 }
              depths.both = { stages = [{ light = 200 }, { heavy = 20 }], quality = 9 })");
  on_batch_ = [](const Batch& batch, BatchResult& result) {
    if (batch.stage == 1) result = {.started = result.started, .failed = true};
  };
  EXPECT_EQ(Serve([this](frame::Work& work) { SellEveryHead(work); }), "wide");
}

// The baseline is expected to take 5 ms, and takes 125 of the 180.
TEST_F(FirstLeg, GivesASlowBaselineTheTimeThatWasKeptForTheSecondHost) {
  for (const bool interruptible : {true, false}) {
    interruptible_ = interruptible;
    Start(1);
    item_us_["light"] = 1250;
    const auto keep_half = [this](frame::Work& work) {
      SellEveryHead(work);
      work.terms.handoff->reserved = Duration(90'000);
    };
    const Time due = now_ + FromMillis(180);
    EXPECT_EQ(Serve(keep_half), "base");
    EXPECT_EQ(calls_.back().batches.front().due, due);
  }
}

TEST_F(FirstLeg, SellsNoHeadThatNeedsAnExcludedScorer) {
  Start(1, R"(scorers = { light.item_cost_us = 50, mid.item_cost_us = 100, heavy.item_cost_us = 500 }
              depths.base = { stages = [{ light = 100 }], quality = 1 }
              depths.other = { stages = [{ light = 400 }, { heavy = 20 }], quality = 2 }
              depths.full = { stages = [{ light = 400 }, { mid = 50 }, { heavy = 20 }], quality = 3 })");
  const int mid = pipeline().catalog().FindScorer("mid").value_or(0);
  frame::Work work;
  SellEveryHead(work);
  DepthsOfLeg(pipeline(), ~ScorerSet{0}, pipeline().catalog().Using(mid), FromMillis(180), work);
  ASSERT_EQ(work.terms.handoff.value().worth.size(), 2);
  for (int head = 0; head < 2; ++head)
    EXPECT_EQ(work.terms.handoff.value().worth[head] == 0,
              Has(pipeline().splits().heads()[head].scorers, mid));
}

}  // namespace
}  // namespace tariff
