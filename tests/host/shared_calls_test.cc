// What requests pay for, and suffer from, calls that they share.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "absl/strings/str_cat.h"
#include "host/scheduler_rig.h"

namespace tariff {
namespace {

using testing::ElementsAre;
using testing::Pair;

class SharedCalls : public SchedulerRig {
 protected:
  SharedCalls() { interruptible_ = false; }

  auto Refused() const {
    return std::ranges::count_if(outcomes_, [this](const auto& outcome) {
      return !snapshot_->pipelines().first().catalog().FindDepth(outcome.second);
    });
  }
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

TEST_F(SharedCalls, EachScorerHasItsOwnLimitAndIsCostedByIt) {
  batch_items_ = 4096;
  call_ = FromMillis(3);
  Start(1, R"(scorers.light.item_cost_us = 50
      scorers.heavy.item_cost_us = 500
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.deep = { stages = [{ light = 100 }, { heavy = 40 }], quality = 2 })");
  const ScorerKey heavy = pace().keys()[*pipeline().catalog().FindScorer("heavy")];
  pace().LimitCalls(heavy, 9);
  for (int request = 0; request < 20; ++request) Serve();
  ASSERT_EQ(Serve(), "deep");
  EXPECT_NEAR(explanation_.steps(0).cost_ms(), 40 * 0.5 + 5 * 3, 4);
  for (int request = 0; request < 3; ++request) Admit();
  RunFor(FromMillis(200));
  std::map<bool, int> most;
  for (const Call& call : calls_) {
    int items = 0;
    for (const Batch& batch : call.batches) items += batch.size();
    most[call.scorer == heavy] = std::max(most[call.scorer == heavy], items);
  }
  EXPECT_EQ(most[true], 9);
  EXPECT_GT(most[false], 100);
}

TEST_F(SharedCalls, AFirstCallOfCheapItemsHoldsEnoughToTimeThem) {
  batch_items_ = 4096;
  item_us_["light"] = 1;
  Start(2, R"(scorers.light.item_cost_us = 1
      depths.base = { stages = [{ light = 5000 }] })");
  ASSERT_EQ(Serve(), "base");
  EXPECT_GE(calls_.front().batches.front().size(), 100);
}

TEST_F(SharedCalls, NoneIsSpentOnItemsPastAListOfKnownLength) {
  batch_items_ = 4096;
  list_length_ = 3;
  item_us_["light"] = 1;
  Start(2, R"(scorers.light.item_cost_us = 1
      depths.base = { stages = [{ light = 5000 }] })");
  ASSERT_EQ(Serve(), "base");
  EXPECT_EQ(calls_.size(), 1U);
}

constexpr const char* kCheapWidths = R"(scorers.light.item_cost_us = 5
    depths.base = { stages = [{ light = 100 }], quality = 1 }
    depths.wide = { stages = [{ light = 200 }], quality = 2 }
    depths.widest = { stages = [{ light = 400 }], quality = 3 })";

TEST_F(SharedCalls, TakeAWholeFirstStageThatIsCheapBesideACall) {
  batch_items_ = 8192;
  call_ = FromMillis(2);
  item_us_["light"] = 5;
  for (const bool knows_places : {true, false}) {
    knows_places_ = knows_places;
    Start(1, kCheapWidths);
    for (int request = 0; request < 30; ++request) Serve();
    calls_.clear();
    EXPECT_EQ(Serve(), "widest");
    ASSERT_EQ(calls_.size(), 1);
    std::vector<int> ends;
    for (const Batch& batch : calls_.front().batches) ends.push_back(batch.end);
    EXPECT_EQ(ends, (knows_places ? std::vector{100, 400} : std::vector{100, 200, 400}));
  }
}

TEST_F(SharedCalls, KeepTheBaselineIfOnlyWhatWentAlongWithItFails) {
  batch_items_ = 8192;
  call_ = FromMillis(2);
  item_us_["light"] = 5;
  Start(1, kCheapWidths);
  for (int request = 0; request < 30; ++request) Serve();
  on_batch_ = [](const Batch& batch, BatchResult& result) {
    if (batch.begin > 0) result = {.started = result.started, .took = result.took, .failed = true};
  };
  calls_.clear();
  EXPECT_EQ(Serve(), "base");
  EXPECT_EQ(calls_.at(0).batches.size(), 2);
}

// Such lanes cannot spend their allowance, so its pacer would never hold a thin call back.
TEST_F(SharedCalls, LeaveTheirLanesSomeRestThoughTheySpendMostOfTheirTimeInTransit) {
  batch_items_ = 8192;
  call_ = FromMillis(1);
  transit_ = FromMillis(2);
  item_us_["light"] = 5;
  Start(1, R"(scorers.light.item_cost_us = 5
      depths.base = { stages = [{ light = 20 }], quality = 1 })");
  scheduler_->lanes().SetAllowance(now_, 0.9);
  Duration held{};
  on_batch_ = [&](const Batch& /*batch*/, BatchResult& result) { held += result.took; };
  for (int request = 0; request < 2000; ++request, RunFor(FromMillis(1))) Admit();
  EXPECT_LT(Seconds(held + transit_ * calls_.size()), 0.92 * 2);
  EXPECT_EQ(Refused(), 0);
}

TEST_F(SharedCalls, ARequestThatIsTriedAgainAloneWaitsForItsFirstItemBesideIdleLanes) {
  batch_items_ = 64;
  call_ = FromMillis(1);
  Start(4, R"(scorers.light.item_cost_us = 50
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.wide = { stages = [{ light = 250 }], quality = 2 })");
  whole_calls_fail_for_ = "bad";
  for (int request = 0; request < 120; ++request) {
    Admit([&](frame::Work& work) { work.request.surface = request % 3 == 0 ? "bad" : "feed"; });
    RunFor(FromMillis(request % 12 == 11 ? 200 : request % 5));
  }
  for (const auto& [id, outcome] : outcomes_) EXPECT_EQ(outcome, id % 3 == 1 ? "RANKER_FAILED" : "wide");
}

TEST_F(SharedCalls, OneThatFailsAsAWholeFailsOnlyTheRequestThatFailsAlone) {
  batch_items_ = 10'000;
  Start(1);
  whole_calls_fail_for_ = "bad";
  for (const char* surface : {"feed", "feed", "bad", "feed"}) {
    Admit([&](frame::Work& work) {
      work.bid.value = 0;
      work.request.surface = surface;
    });
  }
  RunFor(kWindow);
  EXPECT_THAT(outcomes_,
              ElementsAre(Pair(1, "base"), Pair(2, "base"), Pair(3, "RANKER_FAILED"), Pair(4, "base")));
}

TEST_F(SharedCalls, KeepUpWithBaselinesThatAreFarCheaperThanThePolicySays) {
  batch_items_ = 8192;
  call_ = FromMillis(15);
  item_us_ = {{"light", 30}, {"heavy", 120}};
  for (const bool drops : {false, true}) {
    for (const int times : {10, 100}) {
      for (const bool estimated : {false, true}) {
        SCOPED_TRACE(testing::Message() << drops << " " << times << " " << estimated);
        knows_places_ = !drops;
        on_batch_ = [&](const Batch& /*batch*/, BatchResult& result) {
          if (drops) result.returned = (result.scored + 9) / 10;
        };
        Start(1, absl::StrCat("scorers.light.item_cost_us = ", 30 * times,
                              "\nscorers.heavy.item_cost_us = ", 120 * times, R"(
            depths.base = { stages = [{ light = 100 }], quality = 1 }
            depths.deep = { stages = [{ light = 100 }, { heavy = 50 }], quality = 3 })"));
        scheduler_->lanes().SetAllowance(now_, 0.9);
        const auto send = [&](int requests, Duration apart) {
          for (int request = 0; request < requests; ++request, RunFor(apart)) {
            Admit([&](frame::Work& work) {
              work.terms.trial = request % 10 == 0;
              for (float& cost : work.bid.item_cost_us) cost /= estimated ? static_cast<float>(times) : 1;
            });
          }
        };
        send(50, FromMillis(100));
        send(1000, FromMillis(10));
        outcomes_.clear();
        send(400, FromMillis(10));
        RunFor(kWindow);
        EXPECT_EQ(Refused(), 0);
      }
    }
  }
}

TEST_F(SharedCalls, AreAsFullAsBeforeSoonAfterASecondOfStutter) {
  batch_items_ = 4096;
  call_ = FromMillis(3);
  item_us_ = {{"light", 17}, {"heavy", 170}};
  Start(2, R"(scorers.light.item_cost_us = 50
      scorers.heavy.item_cost_us = 500
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.deep = { stages = [{ light = 100 }, { heavy = 40 }], quality = 2 })");
  int slow = 1;
  on_batch_ = [&](const Batch& /*batch*/, BatchResult& result) { result.took *= slow; };
  const auto baselines_forecast_after = [this](int requests) {
    for (int request = 0; request < requests; ++request, RunFor(FromMillis(25))) Admit();
    RunFor(kWindow);
    calls_.clear();
    Serve();
    return Millis(calls_.at(0).batches.front().expected);
  };
  const double before = baselines_forecast_after(400);
  slow = 13;
  for (int request = 0; request < 40; ++request, RunFor(FromMillis(25))) Admit();
  slow = 1;
  EXPECT_LT(baselines_forecast_after(800), 1.5 * before);
}

class AfterAFailover : public SharedCalls {
 protected:
  int64_t RefusedOfABurst(uint32_t casualties) {
    batch_items_ = 8192;
    call_ = FromMillis(15);
    item_us_["light"] = 5;
    Start(1, R"(scorers.light.item_cost_us = 5
        depths.base = { stages = [{ light = 100 }], quality = 1 })");
    for (int request = 0; request < 600; ++request, RunFor(FromMillis(3))) Admit();
    RunFor(FromMillis(100));
    outcomes_.clear();
    for (int request = 0; request < 15; ++request)
      Admit([&](frame::Work& work) { work.attempt.casualties = casualties; });
    RunFor(kWindow);
    return Refused();
  }
};

TEST_F(AfterAFailover, SharedCallsTakeTheRequestsOfAFailedHostAllAtOnce) { EXPECT_EQ(RefusedOfABurst(1), 0); }

using KnownBugOfLastTries = AfterAFailover;

TEST_F(KnownBugOfLastTries, ManyAtOnceEachRunAloneAndSomeAreRefused) {
  const int64_t refused = RefusedOfABurst(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

TEST_F(SharedCalls, HoldNoBaselineThatMayHaveHungOrKilledTwoRankers) {
  batch_items_ = 10'000;
  Start(1);
  for (int request = 0; request < 4; ++request) {
    Admit([](frame::Work& work) {
      work.bid.value = 0;
      work.attempt.casualties = 2;
    });
  }
  RunFor(kWindow);
  EXPECT_THAT(outcomes_, testing::Each(Pair(testing::_, "base")));
  for (const Call& call : calls_) EXPECT_EQ(call.batches.size(), 1);
}

// Until the call ends, the host cannot tell these baselines from those that are as cheap as the last.
TEST_F(SharedCalls, ManyFullBaselinesAfterOnlyShortOnesKeepToTheBudget) {
  batch_items_ = 8192;
  call_ = FromMillis(1);
  const auto spend_after = [this](int item_us) {
    Start(1, R"(scorers.light.item_cost_us = 400
        depths.base = { stages = [{ light = 200 }], quality = 1 })");
    scheduler_->lanes().SetAllowance(now_, 0.4);
    Duration spent{};
    on_batch_ = [&](const Batch& /*batch*/, BatchResult& result) { spent += result.took; };
    item_us_["light"] = item_us;
    for (int request = 0; request < 600; ++request) Serve();
    for (int request = 0; request < 2000; ++request, RunFor(FromMillis(2))) Admit();
    item_us_["light"] = 400;
    spent = {};
    for (int request = 0; request < 30; ++request) Admit();
    RunFor(kWindow);
    return Seconds(spent) / 0.4;
  };
  EXPECT_LE(spend_after(400), 1.05);
  EXPECT_LE(spend_after(1), 1.05);
}

// The policy's cost is a hundredfold too high, and baselines fill a small allowance.
class OverstatedBound : public SharedCalls {
 protected:
  void Begin() {
    batch_items_ = 8192;
    call_ = FromMillis(10);
    item_us_["light"] = 3;
    Start(1, R"(scorers.light.item_cost_us = 300
        depths.base = { stages = [{ light = 100 }], quality = 1 })");
    scheduler_->lanes().SetAllowance(now_, 0.3);
  }
  // For 15 s, and returns how many it refused in the last 5.
  int64_t RefusedWith(int candidates) {
    for (int request = 0; request < 3000; ++request, RunFor(FromMillis(5))) {
      if (request == 2000) outcomes_.clear();
      AdmitWith(candidates);
    }
    return Refused();
  }
  void AdmitWith(int candidates) {
    candidates_ = candidates;
    Admit();
    candidates_ = 0;
  }
};

TEST_F(OverstatedBound, IsLoweredByRequestsThatCarryTheirCandidates) {
  for (const int candidates : {60, 100, 400}) {
    Begin();
    EXPECT_EQ(RefusedWith(candidates), 0) << candidates;
  }
}

TEST_F(OverstatedBound, IsLoweredByARankerThatReturnsItsItems) {
  knows_places_ = false;
  Begin();
  on_batch_ = [](const Batch& /*batch*/, BatchResult& result) { result.returned = result.scored; };
  EXPECT_EQ(RefusedWith(0), 0);
}

TEST_F(OverstatedBound, IsNotLoweredByShortListsOfDearItems) {
  for (const bool returned : {false, true}) {
    knows_places_ = !returned;
    Begin();
    int length = 1;
    Duration spent{};
    on_batch_ = [&](const Batch& batch, BatchResult& result) {
      if (returned) result.returned = std::clamp(length - batch.begin, 0, result.scored);
      spent += result.took;
    };
    RefusedWith(returned ? 0 : length);
    length = 100;
    item_us_["light"] = 300;
    spent = {};
    for (int request = 0; request < 30; ++request) AdmitWith(returned ? 0 : length);
    RunFor(kWindow);
    EXPECT_LE(Seconds(spent) / 0.3, 1.05) << returned;
  }
}

using KnownBugOfBounds = OverstatedBound;

// The host cannot tell these baselines from those that are about to take what the policy says.
TEST_F(KnownBugOfBounds, ADefaultThatIsFarTooHighRefusesSharedBaselinesWhoseItemsNobodyCounts) {
  Begin();
  const int64_t refused = RefusedWith(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

// Calls of one baseline each already fill the allowance, so none can have room for 90 ms.
TEST_F(KnownBugOfBounds, ItemsFarAboveAnUndeclaredBoundOverspendAfterShortLists) {
  Begin();
  call_ = FromMillis(1);
  WindowMeter spent;
  Duration peak{};
  on_batch_ = [&](const Batch& /*batch*/, BatchResult& result) {
    spent.Record(result.started, result.took);
    peak = std::max(peak, spent.Spent(result.started + result.took));
  };
  for (const int item_us : {1, 900}) {
    item_us_["light"] = item_us;
    for (int request = 0; request < 3000; ++request, RunFor(FromMillis(2))) Admit();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(Seconds(peak) / 0.3, 1.05), "peak");
}

TEST_F(SharedCalls, KeepToTheBudgetAtAnyCostUpToTheDeclaredBound) {
  call_ = FromMillis(1);
  for (const int batch_items : {0, 8192}) {
    for (const double allowance : {0.1, 0.3, 0.9}) {
      SCOPED_TRACE(testing::Message() << batch_items << " " << allowance);
      batch_items_ = batch_items;
      Start(1, R"(scorers.light = { item_cost_us = 2, max_item_cost_us = 600 }
          depths.base = { stages = [{ light = 200 }], quality = 1 }
          depths.wide = { stages = [{ light = 2000 }], quality = 2 })");
      scheduler_->lanes().SetAllowance(now_, allowance);
      WindowMeter spent;
      Duration peak{};
      on_batch_ = [&](const Batch& /*batch*/, BatchResult& result) {
        spent.Record(result.started, result.took);
        peak = std::max(peak, spent.Spent(result.started + result.took));
      };
      for (const int item_us : {2, 600}) {
        item_us_["light"] = item_us;
        for (int request = 0; request < 1000; ++request, RunFor(FromMillis(4))) Admit();
      }
      EXPECT_LE(Seconds(peak) / allowance, 1.05);
      EXPECT_GT(Seconds(peak) / allowance, 0.5);
    }
  }
}

}  // namespace
}  // namespace tariff
