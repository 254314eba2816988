// What requests pay for, and suffer from, calls that they share.
#include <gmock/gmock.h>

#include "host/scheduler_rig.h"

namespace tariff {
namespace {

using testing::ElementsAre;
using testing::Pair;

class SharedCalls : public SchedulerRig {
 protected:
  SharedCalls() { interruptible_ = false; }
};

TEST_F(SharedCalls, AStageIsCostedWithEveryCallThatItFills) {
  batch_items_ = 16;
  call_ = FromMillis(3);
  Start(1, R"(scorers.light.item_cost_us = 50
      depths.base = { stages = [{ light = 90 }], quality = 1 }
      depths.wide = { stages = [{ light = 314 }], quality = 2 })");
  for (int request = 0; request < 20; ++request) Serve();
  const uint64_t id = Admit();
  EXPECT_NEAR(scheduler_->Backlog(now_).amount, 314 * 0.05 + 20 * 3, 8);
  RunFor(FromMillis(200));
  ASSERT_EQ(outcomes_[id], "wide");
  EXPECT_NEAR(explanation_.steps(0).cost_ms(), 224 * 0.05 + 14 * 3, 8);
}

TEST_F(SharedCalls, ARequestThatIsTriedAgainAloneWaitsForItsFirstItemBesideIdleLanes) {
  batch_items_ = 64;
  call_ = FromMillis(1);
  Start(4, R"(scorers.light.item_cost_us = 50
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.wide = { stages = [{ light = 250 }], quality = 2 })");
  whole_calls_fail_for_ = "bad";
  for (int request = 0; request < 120; ++request) {
    Admit([&](wire::Work& work) { work.mutable_request()->set_surface(request % 3 == 0 ? "bad" : "feed"); });
    RunFor(FromMillis(request % 12 == 11 ? 200 : request % 5));
  }
  for (const auto& [id, outcome] : outcomes_) EXPECT_EQ(outcome, id % 3 == 1 ? "RANKER_FAILED" : "wide");
}

TEST_F(SharedCalls, OneThatFailsAsAWholeFailsOnlyTheRequestThatFailsAlone) {
  batch_items_ = 10'000;
  Start(1);
  whole_calls_fail_for_ = "bad";
  for (const char* surface : {"feed", "feed", "bad", "feed"}) {
    Admit([&](wire::Work& work) {
      work.set_value(0);
      work.mutable_request()->set_surface(surface);
    });
  }
  RunFor(kWindow);
  EXPECT_THAT(outcomes_,
              ElementsAre(Pair(1, "base"), Pair(2, "base"), Pair(3, "RANKER_FAILED"), Pair(4, "base")));
}

TEST_F(SharedCalls, HoldNoBaselineThatMayHaveHungOrKilledAnotherRanker) {
  batch_items_ = 10'000;
  Start(1);
  for (int request = 0; request < 4; ++request) {
    Admit([](wire::Work& work) {
      work.set_value(0);
      work.set_casualties(1);
    });
  }
  RunFor(kWindow);
  EXPECT_THAT(outcomes_, testing::Each(Pair(testing::_, "base")));
  for (const Call& call : calls_) EXPECT_EQ(call.batches.size(), 1);
}

}  // namespace
}  // namespace tariff
