#include <gmock/gmock.h>

#include <stdexcept>

#include "host/scheduler_rig.h"

namespace tariff {
namespace {

struct LaneKind {
  bool interruptible;
  int batch_items;
};

class Listwise : public SchedulerRig, public testing::WithParamInterface<LaneKind> {
 protected:
  void StartWith(const std::string& depths) {
    interruptible_ = GetParam().interruptible;
    batch_items_ = GetParam().batch_items;
    knows_places_ = interruptible_;
    listwise_ = "heavy";
    Start(4, "scorers = { light.item_cost_us = 50, heavy.item_cost_us = 500 }\n" + depths);
  }

  // The size of each call of the listwise scorer, by ranking.
  std::map<const Ranking*, std::vector<int>> ListCalls() const {
    std::map<const Ranking*, std::vector<int>> sizes;
    for (const Call& call : calls_) {
      for (const Batch& batch : call.batches) {
        if (snapshot_->pipelines().first().catalog().scorers()[batch.scorer].name != listwise_) continue;
        EXPECT_EQ(call.batches.size(), 1U);
        EXPECT_EQ(batch.begin, 0);
        sizes[batch.ranking.get()].push_back(batch.size());
      }
    }
    return sizes;
  }
};

TEST_P(Listwise, EachAnswerComesOfOneCallOfItsOwn) {
  StartWith(R"(depths.base = { stages = [{ light = 100 }], quality = 1 }
               depths.20 = { stages = [{ light = 100 }, { heavy = 20 }], quality = 2 }
               depths.80 = { stages = [{ light = 100 }, { heavy = 80 }], quality = 3 })");
  // From idle to full and back, so that plans change under way.
  for (int request = 0; request < 300; ++request) {
    Admit([&](frame::Work& work) { work.bid.value = static_cast<float>(1 + request % 7); });
    RunFor(FromMillis(request / 100 == 1 ? 4 : 20));
  }
  RunFor(FromMillis(200));
  std::map<std::string, int> answered;
  std::map<std::string, int> called;
  for (const auto& [id, depth] : outcomes_) ++answered[depth];
  for (const auto& [ranking, sizes] : ListCalls()) {
    ASSERT_THAT(sizes, testing::ElementsAre(testing::AnyOf(20, 80)));
    ++called[std::to_string(sizes.front())];
  }
  EXPECT_EQ(answered["base"] + answered["20"] + answered["80"], 300);
  for (const char* depth : {"20", "80"}) {
    EXPECT_GT(answered[depth], 10);
    EXPECT_LE(answered[depth], called[depth]);
    EXPECT_GE(answered[depth], called[depth] * 0.9) << "calls were wasted";
  }
}

TEST_P(Listwise, ALongerListThanTheBaselinesIsScoredAnewAndTheBaselineKept) {
  StartWith(R"(depths.base = { stages = [{ heavy = 4 }], quality = 1 }
               depths.wide = { stages = [{ heavy = 8 }], quality = 2 })");
  EXPECT_EQ(Serve(), "wide");
  EXPECT_THAT(ListCalls().begin()->second, testing::ElementsAre(4, 8));

  int opened = 0;
  on_open_ = [&](int /*stage*/) { ++opened; };
  on_batch_ = [](const Batch& batch, BatchResult& result) {
    if (batch.size() == 8) result = {.started = result.started, .took = result.took, .failed = true};
  };
  on_conclude_ = [&](const Depth& /*depth*/) {
    EXPECT_EQ(opened, 1) << "its scores are gone";
    return Ranked{};
  };
  EXPECT_EQ(Serve(), "base");
  EXPECT_EQ(opened, 2);
}

TEST_P(Listwise, AFailedConclusionFallsBackOnlyToADepthThatWasRun) {
  StartWith(R"(depths.base = { stages = [{ light = 100 }], quality = 1 }
               depths.short = { stages = [{ light = 100 }, { heavy = 4 }], quality = 1.1 }
               depths.long = { stages = [{ light = 100 }, { heavy = 8 }, { light = 5 }], quality = 3 })");
  ASSERT_EQ(Serve(), "long");
  on_conclude_ = [](const Depth& depth) {
    if (depth.name == "long") throw std::runtime_error("every score is NaN");
    return Ranked{};
  };
  EXPECT_EQ(Serve(), "base");
}

TEST_P(Listwise, TheRankersOwnTimingLetsAStageRunThatThePolicyOverstates) {
  trial_item_us_ = 20;
  item_us_["heavy"] = 20;
  for (const std::string first : {"light", "heavy"}) {
    for (const double allowance : {0.1, 0.9}) {
      StartWith("depths.base.stages = [{ light = 1 }]");
      Start(4, R"(scorers = { light.item_cost_us = 50, heavy.item_cost_us = 20000 }
                  depths.base = { quality = 1, stages = [{ )" +
                   first + R"( = 100 }] }
                  depths.deep = { quality = 2, stages = [{ )" +
                   first + " = 100 }, { heavy = 100 }] }");
      scheduler_->lanes().SetAllowance(now_, allowance);
      RunFor(kWindow);
      for (int request = 0; request < 20; ++request)
        EXPECT_EQ(Serve(), "deep") << first << allowance << " " << request;
    }
  }
}

TEST_P(Listwise, AStageThatASlowSpellMadeTooLongForTheMeterRunsAgainAfterwards) {
  StartWith("depths.base.stages = [{ heavy = 10 }]");
  scheduler_->lanes().SetAllowance(now_, 0.1);
  for (const int item_us : {500, 15'000, 500}) {
    item_us_["heavy"] = item_us;
    trial_item_us_ = static_cast<float>(item_us);
    for (int request = 0; request < 100; ++request) Serve();
  }
  EXPECT_EQ(Serve(), "base");
}

INSTANTIATE_TEST_SUITE_P(Lanes, Listwise,
                         testing::Values(LaneKind{true, 0}, LaneKind{false, 0}, LaneKind{false, 64}));

}  // namespace
}  // namespace tariff
