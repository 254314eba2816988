// A cost that a gateway only guessed is tested by a short call, whichever way the truth lies.
#include <gtest/gtest-spi.h>

#include "host/scheduler_rig.h"

namespace tariff {
namespace {

enum class Calls { kInterruptible, kWhole, kShared };

class Fears : public SchedulerRig, public testing::WithParamInterface<Calls> {
 protected:
  static constexpr int kLight = 0;
  static constexpr int kHeavy = 1;

  void Begin(bool warm = true) {
    interruptible_ = GetParam() == Calls::kInterruptible;
    batch_items_ = GetParam() == Calls::kShared ? 1000 : 0;
    call_ = interruptible_ ? Duration{} : Duration(500);
    Start(1, R"(scorers.light.item_cost_us = 50
        scorers.heavy.item_cost_us = 500
        depths.base = { stages = [{ light = 100 }], quality = 1 }
        depths.deep = { stages = [{ light = 100 }, { heavy = 40 }], quality = 2 })");
    scheduler_->lanes().SetAllowance(now_, 0.3);
    for (int request = 0; warm && request < 20; ++request) Serve();
    on_batch_ = [this](const Batch&, BatchResult& result) { spent_ += result.took; };
  }
  static std::function<void(wire::Work&)> Feared(int scorer, float item_us, bool insist = false) {
    return [=](wire::Work& work) {
      wire::Study& study = *work.mutable_study();
      study.set_cost_source(1);
      study.mutable_feared_cost_us()->Resize(2, 0);
      study.set_feared_cost_us(scorer, item_us);
      study.set_insist(insist);
    };
  }
  void EndListsAt(int length) {
    on_batch_ = [this, length](const Batch& batch, BatchResult& result) {
      if (batch.stage > 0) return;
      result.returned = std::clamp(length - batch.begin, 0, result.scored);
      result.took = call_ + Duration(item_us_["light"]) * *result.returned;
    };
  }

  Duration spent_{};
};
INSTANTIATE_TEST_SUITE_P(, Fears, testing::Values(Calls::kInterruptible, Calls::kWhole, Calls::kShared));

TEST_P(Fears, ATrueOneOfTheBaselineCostsOneItemAndLeavesThePaceAlone) {
  Begin();
  item_us_["light"] = 10'000;
  for (int request = 0; request < 10; ++request) EXPECT_EQ(Serve(Feared(kLight, 10'000)), "NO_TIME");
  EXPECT_LE(spent_, FromMillis(10 * 11));
  EXPECT_NEAR(scheduler_->pace().Of(kLight), 1, 0.1);
}

TEST_P(Fears, ATrueOneOfADepthCostsOneItemAndIsReported) {
  Begin();
  item_us_["heavy"] = 15'000;
  EXPECT_EQ(Serve(Feared(kHeavy, 15'000)), "base");
  EXPECT_LE(spent_, FromMillis(22));
  EXPECT_NEAR(measured_.item_cost_us(kHeavy), 15'000, 1500);
}

TEST_P(Fears, AFalseOneCostsNoDepthEvenOnANewHost) {
  for (const bool warm : {true, false}) {
    Begin(warm);
    EXPECT_EQ(Serve(Feared(kLight, 50'000)), "deep");
    EXPECT_NEAR(measured_.item_cost_us(kLight), 50, 15);
  }
}

TEST_P(Fears, AnItemThatThereIsNoRoomForRunsOnlyIfItIsInsistedOn) {
  Begin();
  EXPECT_EQ(Serve(Feared(kLight, 5e5F)), "NO_TIME");
  EXPECT_EQ(spent_, Duration{});
  EXPECT_EQ(Serve(Feared(kHeavy, 5e5F)), "base");
  EXPECT_EQ(Serve(Feared(kLight, 5e5F, true)), "deep");
  EXPECT_EQ(Serve(Feared(kHeavy, 5e5F, true)), "deep");
}

TEST_P(Fears, ACallThatOutlastsItsRequestIsReportedAsFeared) {
  Begin();
  item_us_["heavy"] = 500'000;
  EXPECT_EQ(Serve(Feared(kHeavy, 5e5F, true)), "base");
  EXPECT_FLOAT_EQ(measured_.item_cost_us(kHeavy), 5e5F);
}

using KnownBugOfFears = Fears;
INSTANTIATE_TEST_SUITE_P(, KnownBugOfFears,
                         testing::Values(Calls::kInterruptible, Calls::kWhole, Calls::kShared));

TEST_P(KnownBugOfFears, AnItemThatTestsAUnitOverspendsIfItIsTrulyThatLong) {
  Begin();
  item_us_["light"] = 600'000;
  Serve(Feared(kLight, 6e5F, true));
  const double share_of_a_second = Seconds(spent_) / 0.3;
  EXPECT_LT(share_of_a_second, 2.1) << "one item at most";
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(share_of_a_second, 1.05), "share_of_a_second");
}

// The gateway would take a low report for the caller's unit, and plan a full list at a fraction of its cost.
TEST_P(Fears, AShortListIsNotReportedAsIfItsItemsWereCheap) {
  Begin();
  EndListsAt(10);
  ASSERT_EQ(Serve(Feared(kLight, 0)), "deep");
  const float reported_us = measured_.item_cost_us(kLight);
  EXPECT_TRUE(reported_us == 0 || reported_us > 40) << reported_us;
}

TEST_P(Fears, AShortListStillRefutesAnOverstatement) {
  Begin();
  EndListsAt(10);
  item_us_["light"] = 1;
  call_ = std::min(call_, Duration(100));
  ASSERT_EQ(Serve(Feared(kLight, 0)), "deep");
  EXPECT_GE(measured_.item_cost_us(kLight), 0.9);
  EXPECT_LT(measured_.item_cost_us(kLight), 40) << "so short a call goes only part of the way from 50";
}

TEST_P(Fears, AShortListShowsALargeUnit) {
  Begin();
  EndListsAt(4);
  ASSERT_EQ(Serve(Feared(kLight, 50'000)), "deep");
  EXPECT_NEAR(measured_.item_cost_us(kLight), 50, 15);
}

TEST_P(Fears, AShortListDoesNotDispelATrueOne) {
  Begin();
  EndListsAt(2);
  item_us_["light"] = 400;
  Serve(Feared(kLight, 400));
  const float reported_us = measured_.item_cost_us(kLight);
  EXPECT_TRUE(reported_us == 0 || reported_us > 300) << reported_us;
}

TEST_P(Fears, AScorerThatDropsMostItemsIsNotReportedAsDear) {
  Begin();
  on_batch_ = [](const Batch&, BatchResult& result) { result.returned = (result.scored + 9) / 10; };
  for (const float feared_us : {50'000.F, 0.F}) {
    ASSERT_EQ(Serve(Feared(kLight, feared_us)), "deep");
    EXPECT_LT(measured_.item_cost_us(kLight), 100) << "by the items that came back, it is 500";
    EXPECT_GE(measured_.item_cost_us(kLight), feared_us > 0 ? 35 : 0);
  }
}

TEST_P(Fears, ARequestThatIsToRunAloneSharesNoCall) {
  Begin();
  for (const bool alone : {true, false}) {
    Admit([](wire::Work& work) { work.set_value(0); });
    Admit([](wire::Work& work) { work.set_value(0); });
    Admit([&](wire::Work& work) {
      Feared(kLight, alone ? 50 : 0)(work);
      work.set_value(0);
    });
    Admit([](wire::Work& work) { work.set_value(0); });
    RunFor(FromMillis(1200));
    EXPECT_NEAR(measured_.item_cost_us(kLight), alone || batch_items_ == 0 ? 50 : 0, 10) << alone;
  }
}

}  // namespace
}  // namespace tariff
