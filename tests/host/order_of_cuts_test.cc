// A request loses no depth for the sake of lesser ones.
#include <gtest/gtest-spi.h>

#include "host/scheduler_rig.h"

namespace tariff {
namespace {

class OrderOfCuts : public SchedulerRig {
 protected:
  static constexpr const char* kLadder = R"(
      scorers.light.item_cost_us = 200
      scorers.heavy.item_cost_us = 2000
      depths.base = { stages = [{ light = 40 }], quality = 1 }
      depths.wide = { stages = [{ light = 200 }], quality = 1.5 }
      depths.deep = { stages = [{ light = 200 }, { heavy = 40 }], quality = 2 }
      depths.deepest = { stages = [{ light = 400 }, { heavy = 100 }], quality = 2.6 })";

  // Off the way to the heavy scorer.
  static constexpr const char* kBranch = R"(
      depths.aside = { stages = [{ light = 200 }, { light = 20 }], quality = 1.7 })";

  void Begin(int lanes, const std::string& more = "") {
    item_us_ = {{"light", 200}, {"heavy", 2000}};
    Start(lanes, kLadder + more);
  }
  void BeginShared(int lanes, int batch_items, Duration call) {
    interruptible_ = false;
    batch_items_ = batch_items;
    call_ = call;
    Begin(lanes);
    for (int request = 0; request < 30; ++request) Serve();
  }
  // It comes last.
  std::string BestOfABurst(int lesser, float value = 1000) {
    RunFor(FromMillis(1200));
    for (int count = 0; count < lesser; ++count) AdmitWorth(0.001F);
    const uint64_t best = AdmitWorth(value);
    RunFor(FromMillis(200));
    return outcomes_[best];
  }
  // Of 60 bursts, those in which it gets less depth than it would alone.
  int LossesInSharedCalls(float value) {
    int losses = 0;
    for (const auto& [lanes, batch, call_us] :
         {std::tuple{1, 64, 500}, {3, 1000, 500}, {4, 64, 500}, {4, 256, 4000}, {8, 256, 1000}}) {
      BeginShared(lanes, batch, Duration(call_us));
      const std::string alone = Serve();
      for (int lesser = 2; lesser <= 3 * lanes; ++lesser)
        losses += BestOfABurst(lesser, value) != alone ? 1 : 0;
    }
    return losses;
  }
  uint64_t AdmitWorth(float value, const std::string& surface = "") {
    return Admit([&](frame::Work& work) {
      work.bid.value = value;
      work.request.surface = surface;
    });
  }
  // The heavy scorer fails on that request alone.
  void ServeFailing(float value, const std::string& surface = "") {
    on_open_ = [this](int /*stage*/) {
      if (opened_ == "heavy") throw std::runtime_error("a feature is missing");
    };
    AdmitWorth(value, surface);
    RunFor(FromMillis(40));
    on_open_ = [](int) {};
  }
  std::string ServeSound(float value, const std::string& surface = "") {
    const uint64_t id = AdmitWorth(value, surface);
    RunFor(FromMillis(100));
    return outcomes_[id];
  }
};

TEST_F(OrderOfCuts, TheBestRequestOfABurstKeepsItsDepthThoughItComesLast) {
  for (const int lanes : {3, 4, 8}) {
    Begin(lanes);
    for (int lesser = 2; lesser <= 3 * lanes; ++lesser) {
      for (int count = 0; count < lesser; ++count) AdmitWorth(0.001F);
      const uint64_t best = AdmitWorth(1000);
      RunFor(FromMillis(1200));
      EXPECT_EQ(outcomes_[best], "deepest") << lesser << " others on " << lanes << " lanes";
    }
  }
}

TEST_F(OrderOfCuts, RequestsThatFailTakeTheScorerOnlyFromTheirOwnKind) {
  Begin(4, kBranch);
  for (int count = 0; count < 100; ++count) ServeFailing(1, "ads");
  EXPECT_EQ(ServeSound(100, "ads"), "deepest");
  EXPECT_EQ(ServeSound(1, "feed"), "deepest");
  EXPECT_EQ(ServeSound(1, "ads"), "aside");
  EXPECT_EQ(stop_, v1::Explanation::FAILURE);
  RunFor(FromMillis(1000));
  EXPECT_EQ(ServeSound(1, "ads"), "deepest");
}

TEST_F(OrderOfCuts, SoundRequestsAmongFailingOnesOfTheirKindKeepTheScorer) {
  Begin(4, kBranch);
  for (int round = 0; round < 5; ++round) {
    for (int count = 0; count < 20; ++count) ServeFailing(1);
    EXPECT_EQ(ServeSound(1), "deepest");
  }
}

TEST_F(OrderOfCuts, ARareSoundRequestAmongFailingOnesKeepsTheScorerIfTryingItLosesNothing) {
  Begin(4);
  for (int count = 0; count < 100; ++count) ServeFailing(1);
  EXPECT_EQ(ServeSound(1), "deepest");
}

TEST_F(OrderOfCuts, AScorerThatFailsSlowlyIsNotTriedForNothing) {
  Begin(4);
  int failures = 0;
  on_batch_ = [&](const Batch& batch, BatchResult& result) {
    if (batch.stage == 0) return;
    result = {.started = result.started, .took = FromMillis(50), .failed = true};
    ++failures;
  };
  for (int count = 0; count < 100; ++count) EXPECT_EQ(Serve(), "wide");
  EXPECT_LT(failures, 40);
}

TEST_F(OrderOfCuts, TheBestRequestOfABurstKeepsItsDepthWhereCallsAreShared) {
  EXPECT_EQ(LossesInSharedCalls(1000), 0);
}

TEST_F(OrderOfCuts, ARequestThatHangsHoldsOneLaneWhereCallsAreShared) {
  BeginShared(4, 8, Duration(500));
  calls_.clear();
  on_batch_ = [](const Batch&, BatchResult& result) { result.took = std::chrono::hours(1); };
  Serve();
  EXPECT_EQ(calls_.size(), 1);
}

using KnownBugOfCuts = OrderOfCuts;

TEST_F(KnownBugOfCuts, ARequestWorthAFewTimesTheOthersLosesDepthWhereCallsAreShared) {
  const int losses = LossesInSharedCalls(0.008F);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(losses, 0), "losses");
}

TEST_F(KnownBugOfCuts, ALesserSharedCallThatHasBegunCostsARequestThatNeedsNearlyAllTheLanes) {
  BeginShared(2, 256, FromMillis(2));
  ASSERT_EQ(Serve(), "deepest");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(BestOfABurst(2), "deepest"), "deepest");
}

TEST_F(KnownBugOfCuts, ARareSoundRequestAmongFailingOnesLosesTheScorerToAnotherBranch) {
  Begin(4, kBranch);
  for (int count = 0; count < 100; ++count) ServeFailing(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ServeSound(1), "deepest"), "deepest");
}

}  // namespace
}  // namespace tariff
