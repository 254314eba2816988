// A host with thousands of requests a second scores a baseline and the rest of a brief stage in one call.
#include <gtest/gtest.h>

#include <algorithm>

#include "host/scheduler_rig.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

class DenseHost : public SchedulerRig {
 protected:
  // At this deadline, a call is brief up to 4.5 ms.
  static constexpr const char* kBriefStages = R"(
      scorers.light.item_cost_us = 1
      scorers.heavy.item_cost_us = 1000
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.wide = { stages = [{ light = 400 }], quality = 2 }
      depths.widest = { stages = [{ light = 6000 }], quality = 1 }
      depths.deep = { stages = [{ light = 100 }, { heavy = 20 }], quality = 1 })";
  static constexpr int kLanes = 8;

  void SetUp() override {
    item_us_ = {{"light", 1}, {"heavy", 1000}};
    Start(kLanes, kBriefStages);
    scheduler_->SetCellPrice({0.01F}, 1);
  }

  // Then the lanes are idle.
  void Load(int requests_a_ms) {
    for (int ms = 0; ms < 900; ++ms) {
      for (int request = 0; request < requests_a_ms; ++request)
        Admit([](frame::Work& work) { work.bid.value = 0; });
      RunFor(FromMillis(1));
    }
    RunFor(FromMillis(1));
    calls_.clear();
    grants_.clear();
  }
  auto Wanting(const char* depth) const {
    return [index = pipeline().catalog().FindDepth(depth).value_or(0)](frame::Work& work) {
      std::ranges::fill(work.bid.gain, 0);
      work.bid.gain[index] = 10;
    };
  }
  // The items of each call so far.
  std::vector<int> Sizes() const {
    std::vector<int> sizes(calls_.size());
    std::ranges::transform(calls_, sizes.begin(),
                           [](const Call& call) { return call.batches.front().size(); });
    return sizes;
  }
  void OnGrant(const Grant& grant) override { grants_.push_back(grant); }

  void OnAnswer(Time now, Job& job, bool provisional) override {
    provisionals_ += provisional ? 1 : 0;
    SchedulerRig::OnAnswer(now, job, provisional);
  }

  int provisionals_ = 0;
  std::vector<Grant> grants_;
};

TEST_F(DenseHost, JoinsABaselineToTheRestOfItsStageAndGrantsThemApart) {
  Load(8);
  EXPECT_EQ(Serve(), "wide");
  EXPECT_EQ(Sizes(), std::vector{400});
  ASSERT_EQ(grants_.size(), 2);
  EXPECT_FALSE(grants_[0].optional);
  EXPECT_EQ(grants_[0].duration, Duration(100));
  EXPECT_TRUE(grants_[1].optional);
  EXPECT_EQ(grants_[1].start, grants_[0].start + grants_[0].duration);
  EXPECT_EQ(grants_[1].duration, Duration(300));
}

TEST_F(DenseHost, AHostThatIsOnlyBusyJoinsNothing) {
  Load(2);
  EXPECT_EQ(Serve(), "wide");
  EXPECT_EQ(Sizes(), (std::vector{100, 300}));
}

TEST_F(DenseHost, ALongStageIsNotJoined) {
  Load(8);
  EXPECT_EQ(Serve(Wanting("widest")), "widest");
  EXPECT_EQ(Sizes().front(), 100);
}

TEST_F(DenseHost, ACopyRunsItsBaselineAlone) {
  Load(8);
  EXPECT_EQ(Serve([](frame::Work& work) { work.attempt.retry = true; }), "wide");
  EXPECT_EQ(Sizes(), (std::vector{100, 300}));
}

TEST_F(DenseHost, NothingIsJoinedAheadOfALongQueue) {
  Load(8);
  for (int request = 0; request < 2 * kLanes; ++request) Admit(Wanting("deep"));
  RunFor(FromMillis(5));
  const uint64_t last = Admit();
  RunFor(FromMillis(180));
  EXPECT_EQ(outcomes_[last], "wide");
  EXPECT_EQ(std::ranges::count(Sizes(), 400), 0);
}

TEST_F(DenseHost, AJoinedCallThatFailsPastTheBaselineCostsOnlyDepth) {
  Load(8);
  on_batch_ = [](const Batch& batch, BatchResult& result) {
    if (batch.end > 250) result = {.started = result.started, .took = result.took, .failed = true};
  };
  EXPECT_EQ(Serve(), "base");
  EXPECT_EQ(stop_, v1::Explanation::FAILURE);
  EXPECT_EQ(Sizes(), (std::vector{400, 100}));
}

TEST_F(DenseHost, ABaselineThatFailsAloneTooIsRefused) {
  Load(8);
  on_batch_ = [](const Batch& /*batch*/, BatchResult& result) {
    result = {.started = result.started, .failed = true};
  };
  EXPECT_EQ(Serve(), "RANKER_FAILED");
  EXPECT_EQ(Sizes(), (std::vector{400, 100}));
}

TEST_F(DenseHost, AJoinedCallThatStopsAtItsLimitGoesOnWhereItWas) {
  Load(8);
  item_us_["light"] = 100;
  EXPECT_EQ(Serve(), "wide");
  EXPECT_EQ(Sizes().front(), 400);
  Duration baseline{};
  for (const Grant& grant : grants_) baseline += grant.optional ? Duration{} : grant.duration;
  EXPECT_EQ(baseline, FromMillis(10));
}

TEST_F(DenseHost, FindsThatItHasTurnedSlowWithinMilliseconds) {
  Load(8);
  item_us_["light"] = 4;
  for (int ms = 0; ms < 6; ++ms) {
    for (int request = 0; request < 8; ++request) Admit([](frame::Work& work) { work.bid.value = 0; });
    RunFor(FromMillis(1));
  }
  EXPECT_GT(pace().Of(pace().keys()[pipeline().catalog().FindScorer("light").value_or(0)]), 3);
}

TEST_F(DenseHost, SendsABaselineAheadOnlyIfTheFinalAnswerIsSlow) {
  Load(8);
  for (const auto& [heavy_us, ahead] : {std::pair{700, 0}, {8000, 1}}) {
    item_us_["heavy"] = heavy_us;
    provisionals_ = 0;
    const uint64_t deep = Admit(Wanting("deep"));
    for (int ms = 0; ms < 150; ++ms) {
      for (int request = 0; request < 8; ++request) Admit([](frame::Work& work) { work.bid.value = 0; });
      RunFor(FromMillis(1));
    }
    EXPECT_EQ(outcomes_[deep], "deep");
    EXPECT_EQ(provisionals_, ahead);
  }
}

TEST_F(DenseHost, KeepsItsQueueShortAndItsLanesBusy) {
  item_us_["light"] = 5;
  scheduler_->SetCellPrice({1}, 1);
  Random random(1);
  size_t longest = 0;
  for (int ms = 0; ms < 1500; ++ms) {
    if (ms == 1000) grants_.clear();
    for (int request = 0; request < 10; ++request) {
      Admit([&](frame::Work& work) {
        Wanting("wide")(work);
        work.bid.value = 0.4F * static_cast<float>(random.Uniform());
      });
    }
    RunFor(FromMillis(1));
    if (ms >= 1000) longest = std::max(longest, scheduler_->size());
  }
  Duration spent{};
  for (const Grant& grant : grants_) spent += grant.duration;
  EXPECT_LT(longest, 300);
  EXPECT_GT(Millis(spent), 0.98 * 500 * kLanes);
}

}  // namespace
}  // namespace tariff
