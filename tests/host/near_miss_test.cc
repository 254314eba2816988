// A request that aims deep, and is delayed, keeps the depth that it has reached.
#include <gtest/gtest-spi.h>

#include "host/scheduler_rig.h"

namespace tariff {
namespace {

class NearMiss : public SchedulerRig {
 protected:
  // The valuable request needs 160 ms of its 180. The others' baselines, of 5 ms each, interrupt it.
  uint64_t BeginAmong(int others) {
    Start(1, R"(scorers.light.item_cost_us = 50
        scorers.heavy.item_cost_us = 500
        depths.base = { stages = [{ light = 100 }], quality = 1 }
        depths.wide = { stages = [{ light = 2400 }], quality = 2 }
        depths.deep = { stages = [{ light = 2400 }, { heavy = 80 }], quality = 2.1 })");
    const uint64_t id = Admit();
    RunFor(FromMillis(130));
    for (int other = 0; other < others; ++other) Admit([](frame::Work& work) { work.bid.value = 0; });
    return id;
  }

  void Interrupt(Time now, int lane) override { CutShort(now, lane); }
  void OnAnswer(Time now, Job& job, bool provisional) override {
    frame::Answer answer;
    job.Answer(answer);
    sent_[job.origin().id] = answer.depth;
    SchedulerRig::OnAnswer(now, job, provisional);
  }

  // By request: its latest answer, provisional or final.
  std::map<uint64_t, std::string> sent_;
};

TEST_F(NearMiss, FallsBackToTheBestDepthOnTheWay) {
  for (int others = 0; others < 10; ++others) {
    const uint64_t id = BeginAmong(others);
    RunFor(FromMillis(51));
    EXPECT_EQ(outcomes_[id], others <= 3 ? "deep" : "wide") << others;
    RunFor(FromMillis(1200));
  }
}

using KnownBugOfNearMisses = NearMiss;

// Its caller hands over what it holds, should the final answer be a few milliseconds late.
TEST_F(KnownBugOfNearMisses, ARequestThatWorksUntilItIsDueHasSentOnlyItsBaseline) {
  const uint64_t id = BeginAmong(3);
  RunFor(FromMillis(44));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(sent_[id], "base"), "base");
  RunFor(FromMillis(6));
  EXPECT_EQ(outcomes_[id], "deep");
}

}  // namespace
}  // namespace tariff
