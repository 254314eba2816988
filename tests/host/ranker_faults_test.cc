// What a host makes of a ranker that errs, throws, is slow, or does not keep items in their places.
#include <gmock/gmock.h>

#include <set>

#include "host/scheduler_rig.h"

namespace tariff {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RankerFaults : public SchedulerRig {
 protected:
  void FailFrom(int item) {
    on_batch_ = [item](const Batch& batch, BatchResult& result) {
      result.failed = batch.begin + result.scored > item;
      if (result.failed) result.scored = std::max(item - batch.begin, 0);
    };
  }
  static void WantDeep(frame::Work& work) { work.bid.gain[3] = 100; }
  static void WantNoDepth(frame::Work& work) { work.bid.value = 0; }
};

TEST_F(RankerFaults, ASharedCallHasOneScorerThoughAPolicyRenumbersThem) {
  interruptible_ = false;
  batch_items_ = 10'000;
  const std::string light = "scorers.light.item_cost_us = 50\n";
  const std::string heavy = "scorers.heavy.item_cost_us = 500\n";
  const std::string depths = "depths.base.stages = [{ light = 20 }, { heavy = 4 }]";
  Start(1, light + heavy + depths);
  for (int turn = 0; turn < 60; ++turn) {
    Adopt((turn % 2 == 0 ? heavy + light : light + heavy) + depths);
    Admit();
    RunFor(Duration(1000 + 500 * (turn % 7)));
  }
  RunFor(kWindow);
  EXPECT_THAT(outcomes_, testing::Each(testing::Pair(testing::_, "base")));
  EXPECT_LT(calls_.size(), 2 * 60U);
  for (const Call& call : calls_) {
    std::set<std::string> scorers;
    for (const Batch& batch : call.batches) scorers.insert(batch.stage == 0 ? "light" : "heavy");
    EXPECT_EQ(scorers.size(), 1U);
  }
}

// The call that takes `wide`'s items along is back before the one ahead of it.
TEST_F(RankerFaults, WhicheverItemFailsTheAnswerIsTheDeepestDepthThatEndsBeforeIt) {
  interruptible_ = knows_places_ = false;
  batch_items_ = 128;
  call_ = FromMillis(1);
  for (const bool malformed : {false, true}) {
    for (int item = 0; item < 210; item += 10) {
      Start(4, R"(scorers.light.item_cost_us = 50
                  depths.base = { stages = [{ light = 150 }], quality = 1 }
                  depths.wide = { stages = [{ light = 200 }], quality = 2 })");
      FailFrom(INT32_MAX);
      for (int request = 0; request < 20; ++request) Serve();
      on_batch_ = [=](const Batch& batch, BatchResult& result) {
        if (item < batch.begin || item >= batch.end) return;
        result = {.started = result.started,
                  .took = result.took,
                  .failed = true,
                  .malformed = malformed ? "bad" : ""};
      };
      const char* failure = malformed ? "bad" : "RANKER_FAILED";
      EXPECT_EQ(Serve(), item < 150 ? failure : item < 200 ? "base" : "wide") << item;
    }
  }
}

TEST_F(RankerFaults, ItemsThatADeviceKeepsDeferringHoldUpNoBaseline) {
  interruptible_ = false;
  batch_items_ = 1000;
  listwise_ = "heavy";
  Start(1);
  bool busy = true;
  on_batch_ = [&](const Batch& batch, BatchResult& result) {
    const bool deferred = busy && batch.stage == 1;
    if (deferred) result = {.started = result.started};
    transit_ = FromMillis(deferred ? 5 : 0);
  };
  for (int request = 0; request < 50; ++request, RunFor(FromMillis(20))) Admit(WantDeep);
  RunFor(kWindow);
  EXPECT_THAT(outcomes_,
              testing::AllOf(testing::SizeIs(50), testing::Each(testing::Pair(testing::_, "base"))));
  const uint64_t last = Admit(WantDeep);
  RunFor(FromMillis(50));
  busy = false;
  RunFor(kWindow);
  EXPECT_EQ(outcomes_[last], "deep");
}

TEST_F(RankerFaults, AFailingScorerStaysWithdrawnByNameThroughAChangeOfOrder) {
  Start(1);
  on_batch_ = [](const Batch& batch, BatchResult& result) {
    if (batch.stage == 1) result = {.started = result.started, .failed = true};
  };
  Admit(WantDeep);
  RunFor(FromMillis(10));
  Adopt(std::string(
            "scorers.first.item_cost_us = 1\ndepths.base = { stages = [{ light = 100 }], quality = 1 }") +
        R"(
      scorers.heavy.item_cost_us = 500
      scorers.light.item_cost_us = 50
      depths.other = { stages = [{ light = 100 }, { first = 40 }], quality = 2 }
      depths.deep = { stages = [{ light = 100 }, { heavy = 40 }], quality = 2 })");
  const auto withdrawn = [&] {
    return scheduler_->failing().Withdrawn(now_, snapshot_->pipelines().first().catalog(), pace().keys());
  };
  EXPECT_EQ(withdrawn(), 0b100U);
  Adopt(R"(scorers.heavy.item_cost_us = 500
      scorers.light.item_cost_us = 50
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.wide = { stages = [{ light = 200 }], quality = 2 }
      depths.deep = { stages = [{ light = 100 }, { heavy = 40 }], quality = 2 })");
  EXPECT_EQ(withdrawn(), 0b100U);
}

TEST_F(RankerFaults, NoCallSpansTheEndOfADepthUnlessTheRankingKnowsItsPlaces) {
  interruptible_ = knows_places_ = false;
  Start(1);
  EXPECT_EQ(Serve(), "widest");
  for (const Call& call : calls_) {
    for (const int end : {100, 400}) EXPECT_FALSE(call.batches[0].begin < end && end < call.batches[0].end);
  }
}

class OnLanes : public RankerFaults, public testing::WithParamInterface<int> {};

TEST_P(OnLanes, AnErrorKeepsTheDepthsThatEndBeforeIt) {
  Start(GetParam());
  FailFrom(700);
  EXPECT_EQ(Serve(), "wide");
  EXPECT_EQ(stop_, v1::Explanation::FAILURE);
  FailFrom(399);
  EXPECT_EQ(Serve(), "base");
  FailFrom(99);
  EXPECT_EQ(Serve(), "RANKER_FAILED");
  EXPECT_THAT(recorded_, ElementsAre(v1::Refusal::RANKER_FAILED));
}

TEST_P(OnLanes, ABusyRankerRaisesThePriceForAWhileAndHasNotFailed) {
  Start(GetParam());
  const auto busy_from = [&](int item) {
    on_batch_ = [item](const Batch& batch, BatchResult& result) {
      if (batch.begin + result.scored <= item) return;
      result.failed = result.busy = true;
      result.scored = std::max(item - batch.begin, 0);
    };
  };
  const auto price = [&] {
    scheduler_->SetCellPrice({1e-4F}, 1);
    Admit(WantNoDepth);
    return scheduler_->cleared().amount;
  };
  const float calm = price();
  busy_from(700);
  EXPECT_EQ(Serve(), "wide");
  EXPECT_EQ(stop_, v1::Explanation::BUSY);
  busy_from(0);
  for (int request = 0; request < 10; ++request) EXPECT_EQ(Serve(), "RANKER_BUSY");
  EXPECT_GT(price(), 2 * calm);
  EXPECT_EQ(scheduler_->totals().ranker_failures, 0);
  busy_from(INT32_MAX);
  RunFor(FromSeconds(4));
  EXPECT_FLOAT_EQ(price(), calm);
}

TEST_P(OnLanes, AThrowOfAnyTypeInOpenFailsOnlyThatRequestsFurtherWork) {
  Start(GetParam());
  on_open_ = [](int /*stage*/) { throw 7; };
  EXPECT_EQ(Serve(), "RANKER_FAILED");
  on_open_ = [](int stage) {
    if (stage == 1) throw 7;
  };
  EXPECT_NE(Serve(WantDeep), "deep");
  EXPECT_EQ(stop_, v1::Explanation::FAILURE);
  on_open_ = [](int /*stage*/) {};
  EXPECT_EQ(Serve(WantDeep), "deep");
}

INSTANTIATE_TEST_SUITE_P(, OnLanes, testing::Values(1, 2, 4));

TEST_F(RankerFaults, AThrowInOpenLeavesASharedCallToTheOthers) {
  interruptible_ = false;
  batch_items_ = 10'000;
  Start(1);
  int opened = 0;
  on_open_ = [&](int /*stage*/) {
    if (++opened % 2 == 1) throw 7;
  };
  for (int request = 0; request < 4; ++request) Admit(WantNoDepth);
  RunFor(kWindow);
  EXPECT_THAT(outcomes_, ElementsAre(testing::Pair(1, "RANKER_FAILED"), testing::Pair(2, "base"),
                                     testing::Pair(3, "RANKER_FAILED"), testing::Pair(4, "base")));
}

TEST_F(RankerFaults, AThrowInConcludeGivesTheDepthBeforeOrARefusal) {
  Start(1);
  std::string throws_at;
  on_conclude_ = [&](const Depth& depth) { return depth.name == throws_at ? throw 7 : Ranked{}; };
  throws_at = "widest";
  EXPECT_EQ(Serve(), "wide");
  throws_at = "base";
  EXPECT_EQ(Serve(), "RANKER_FAILED");
  EXPECT_EQ(scheduler_->size(), 0U);
}

TEST_F(RankerFaults, AnAnswerTooLargeForALinkGivesTheDepthBeforeOrAnError) {
  Start(1);
  std::string large_at;
  on_conclude_ = [&](const Depth& depth) {
    return Ranked{.payload = std::string(depth.name == large_at ? 16 << 20 : 0, 'x')};
  };
  large_at = "widest";
  EXPECT_EQ(Serve(), "wide");
  large_at = "base";
  EXPECT_THAT(Serve(), HasSubstr("the answer would be 16777216 bytes"));
}

TEST_F(RankerFaults, ACallThatIsOnlySlowIsAnsweredWhileThoseThatWaitAreHandedBack) {
  interruptible_ = false;
  Start(1);
  item_us_["light"] = 1200;
  const uint64_t slow = Admit(WantNoDepth);
  const uint64_t waiting = Admit(WantNoDepth);
  RunFor(FromMillis(60));
  EXPECT_TRUE(scheduler_->hung());
  EXPECT_EQ(outcomes_[waiting], "NO_TIME");
  RunFor(FromMillis(70));
  EXPECT_EQ(outcomes_[slow], "base");
  EXPECT_THAT(recorded_, ElementsAre(v1::Refusal::NO_TIME));
}

TEST_F(RankerFaults, ARequestThatHangsHoldsOneThreadAndIsEndedWhenDue) {
  Start(4);
  on_batch_ = [](const Batch& batch, BatchResult& result) {
    if (batch.stage == 1) result.took = std::chrono::hours(1);
  };
  item_us_["heavy"] = 5000;
  EXPECT_NE(Serve([](frame::Work& work) {
              WantDeep(work);
              work.bid.item_cost_us[1] = 5000;
            }),
            "");
  RunFor(kWindow);
  EXPECT_EQ(scheduler_->lanes().Working(now_), 3);
}

TEST_F(RankerFaults, EmptyListsDoNotMakeFullOnesSeemCheap) {
  interruptible_ = false;
  Start(1);
  EXPECT_EQ(Serve(WantNoDepth), "base");
  on_batch_ = [](const Batch& /*batch*/, BatchResult& result) {
    result.returned = 0;
    result.took = Duration(50);
  };
  for (int request = 0; request < 20; ++request) Serve(WantNoDepth);
  EXPECT_NEAR(pace().Of(pace().keys()[0]), 1, 0.2);
}

TEST_F(RankerFaults, AHungLaneMakesItsHostSitOnNoBaselineThatItHasNoAllowanceFor) {
  for (const auto& [allowance, hung] : {std::pair{0.3, true}, {0.45, true}, {0.5, true}, {0.6, false}}) {
    SCOPED_TRACE(allowance);
    Start(2);
    scheduler_->lanes().SetAllowance(now_, allowance);
    Duration hang = std::chrono::hours(1);
    on_batch_ = [&](const Batch& /*batch*/, BatchResult& result) { result.took += std::exchange(hang, {}); };
    Admit(WantNoDepth);
    RunFor(2 * kWindow);
    EXPECT_EQ(scheduler_->hung(), hung);
    int sat_on = 0;
    for (int request = 0; request < 300; ++request) {
      const uint64_t id = Admit(WantNoDepth);
      RunFor(Duration(250));
      const bool handed_back = outcomes_.contains(id);
      RunFor(FromMillis(10));
      if (request % 50 != 49) continue;
      RunFor(FromMillis(200));
      sat_on += handed_back || outcomes_[id] == "base" ? 0 : 1;
    }
    EXPECT_EQ(sat_on, 0);
  }
}

TEST_F(RankerFaults, OnlyAPinIsCalledOne) {
  Start(1);
  const auto fix = [](frame::Work& work) { work.terms.fixed_depth = kBaseline; };
  Serve(fix);
  EXPECT_EQ(stop_, v1::Explanation::DEADLINE);
  Serve([&](frame::Work& work) {
    fix(work);
    work.entry.baseline_only = true;
  });
  EXPECT_EQ(stop_, v1::Explanation::PRICE);
  Adopt(std::string("pinned_depth = 'base'") + kCatalog);
  Serve(fix);
  EXPECT_EQ(stop_, v1::Explanation::PINNED);
}

}  // namespace
}  // namespace tariff
