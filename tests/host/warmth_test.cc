#include "scheduler_rig.h"

namespace tariff {
namespace {

class Warmth : public SchedulerRig {
 protected:
  // A warm item of the heavy scorer takes a quarter of the time, and the host has measured that.
  void Begin() {
    Start(1, R"(
        scorers.light.item_cost_us = 50
        scorers.heavy.item_cost_us = 500
        depths.base = { stages = [{ light = 100 }], quality = 1 }
        depths.deep = { stages = [{ light = 100 }, { heavy = 40 }], quality = 2 })");
    for (int request = 0; request < 20; ++request) {
      SetWarm(request % 2 == 1);
      Serve();
    }
  }
  void SetWarm(bool warm) {
    warm_ = warm ? "heavy" : "";
    item_us_["heavy"] = warm ? 125 : 500;
  }
  int heavy() const { return snapshot_->pipelines().first().catalog().FindScorer("heavy").value(); }
  std::string ServeExpectingWarmth() {
    return Serve([&](frame::Work& work) {
      work.terms.warm_chance.resize(2);
      work.terms.warm_chance[heavy()] = 1;
    });
  }
};

TEST_F(Warmth, ADepthThatIsTooDearColdIsBoughtWarmOrForItsLaterWorth) {
  Begin();
  scheduler_->SetTerms(now_, snapshot_->deadline(), snapshot_->deadline(), Price{0.1F});
  EXPECT_EQ(Serve(), "base");
  EXPECT_EQ(ServeExpectingWarmth(), "deep");
  SetWarm(false);
  EXPECT_EQ(Serve([](frame::Work& work) { work.terms.later_worth = {0.F, 1.5F}; }), "deep");
}

TEST_F(Warmth, AFirstCallIsMeteredAsColdWhateverIsExpected) {
  interruptible_ = false;
  Begin();
  SetWarm(false);
  calls_.clear();
  EXPECT_EQ(ServeExpectingWarmth(), "deep");
  int checked = 0;
  for (const Call& call : calls_) {
    const Batch& batch = call.batches.front();
    if (batch.scorer != heavy()) continue;
    EXPECT_GT(batch.expected, batch.size() * Duration(400));
    ++checked;
  }
  EXPECT_GT(checked, 0);
}

TEST_F(Warmth, LearningIsToldTheColdCost) {
  Begin();
  Serve([](frame::Work& work) { work.bid.study.Edit().set_measure(true); });
  EXPECT_NEAR(measured_.item_cost_us(heavy()), 500, 25);
}

}  // namespace
}  // namespace tariff
