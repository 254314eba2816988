// A call that runs far past its forecast is paid for, by its host and by its tenant.
#include <gmock/gmock.h>

#include "host/scheduler_rig.h"

namespace tariff {
namespace {

class Overruns : public SchedulerRig {
 protected:
  Overruns() {
    interruptible_ = false;
    Start(1, R"(scorers.light.item_cost_us = 20
        scorers.heavy.item_cost_us = 500
        depths.base = { stages = [{ light = 100 }], quality = 1 }
        depths.deep = { stages = [{ light = 100 }, { heavy = 40 }], quality = 2 })");
    on_batch_ = [this](const Batch& batch, BatchResult& result) {
      if (batch.stage == slow_stage_) result.took += std::exchange(overrun_, {});
    };
  }

  uint64_t AdmitOfAds() {
    return Admit([](frame::Work& work) { work.entry.tenant = "surface/ads"; });
  }
  // In milliseconds: all of it, and the baselines' part.
  std::pair<uint64_t, uint64_t> Overage() {
    frame::Reply reply;
    scheduler_->MoveOveragesTo(0, reply);
    if (reply.tail->overages().empty()) return {};
    EXPECT_EQ(reply.tail->overages(0).tenant(), "surface/ads");
    return {reply.tail->overages(0).lane_us() / 1000, reply.tail->overages(0).baseline_us() / 1000};
  }

  int slow_stage_ = 0;
  Duration overrun_{};
};

TEST_F(Overruns, AreRepaidOutOfDepthWhichThenReturns) {
  scheduler_->lanes().SetAllowance(now_, 0.3);
  const Time start = now_;
  uint64_t last = 0;
  for (int request = 0; request < 1500; ++request) {
    if (request % 250 == 0) overrun_ = FromMillis(1200);
    last = Admit();
    RunFor(FromMillis(40));
  }
  const Scheduler::Totals& totals = scheduler_->totals();
  const double spent = Seconds(totals.baseline_spend + totals.optional_spend) / (0.3 * Seconds(now_ - start));
  EXPECT_LE(spent, 1.01);
  EXPECT_GT(spent, 0.8);
  RunFor(FromMillis(500));
  EXPECT_TRUE(outcomes_[last] == "base" || outcomes_[last] == "deep");
  EXPECT_EQ(Serve(), "deep");
}

TEST_F(Overruns, AreReportedOnceWithAllOtherLaneTime) {
  AdmitOfAds();
  RunFor(FromMillis(400));
  EXPECT_FALSE(scheduler_->HasOverages(1)) << "the other matcher did not send it";
  EXPECT_EQ(Overage(), std::pair(25UL, 5UL));
  EXPECT_EQ(Overage(), std::pair(0UL, 0UL));

  overrun_ = FromMillis(200);
  AdmitOfAds();
  RunFor(FromMillis(1400));
  EXPECT_THAT(Overage(), testing::Pair(testing::Ge(199), testing::Ge(199))) << "it was refused";
  EXPECT_EQ(Overage(), std::pair(0UL, 0UL));

  overrun_ = FromMillis(100);
  const uint64_t cancelled = AdmitOfAds();
  RunFor(FromMillis(50));
  scheduler_->Cancel(now_, {cancelled});
  RunFor(FromMillis(1400));
  EXPECT_THAT(Overage(), testing::Pair(testing::Ge(90), testing::Ge(90)));

  slow_stage_ = 1;
  overrun_ = FromMillis(200);
  const uint64_t answered = AdmitOfAds();
  RunFor(FromMillis(400));
  EXPECT_EQ(outcomes_[answered], "base");
  EXPECT_THAT(Overage(), testing::Pair(testing::Ge(205), 5));
}

TEST_F(Overruns, JustBeforeACutStopNoBaseline) {
  for (int request = 0; request < 150; ++request) {
    if (request == 135) overrun_ = FromMillis(20);
    Admit();
    RunFor(FromMillis(10));
  }
  RunFor(FromMillis(150));
  scheduler_->lanes().SetAllowance(now_, 0.2);
  const uint64_t next = Admit();
  RunFor(FromMillis(400));
  EXPECT_TRUE(outcomes_[next] == "base" || outcomes_[next] == "deep") << outcomes_[next];
}

TEST_F(Overruns, DepthLeavesWhatIsKeptForBaselines) {
  scheduler_->lanes().SetAllowance(now_, 0.8);
  scheduler_->lanes().KeepForBaselines(now_, 0.5);
  for (int request = 0; request < 500; ++request) {
    Admit();
    RunFor(FromMillis(20));
  }
  const Scheduler::Totals& totals = scheduler_->totals();
  EXPECT_LE(Seconds(totals.baseline_spend + totals.optional_spend), 1.02 * 0.4 * 10);
}

}  // namespace
}  // namespace tariff
