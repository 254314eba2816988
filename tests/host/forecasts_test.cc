// A host's forecast never keeps out for good the work that would correct it.
#include "absl/strings/str_format.h"
#include "host/scheduler_rig.h"

namespace tariff {
namespace {

using std::chrono::seconds;

class Forecasts : public SchedulerRig, public testing::WithParamInterface<bool> {
 protected:
  Forecasts() {
    interruptible_ = GetParam();
    call_ = interruptible_ ? Duration{} : Duration(300);
  }

  // The heavy scorer takes 50 ms.
  static std::string Policy(bool in_baseline, int stated_us = 500) {
    return absl::StrFormat(R"(scorers.light.item_cost_us = 50
        scorers.heavy.item_cost_us = %d
        %s
        depths.deep = { stages = [{ light = 100 }, { heavy = 100 }], quality = 2 })",
                           stated_us,
                           in_baseline ? "" : "depths.base = { stages = [{ light = 100 }], quality = 1 }");
  }
  // How many of these requests, at five a second, get the heavy scorer.
  int Deep(int requests) {
    int deep = 0;
    while (requests-- > 0) deep += Serve() == "deep" ? 1 : 0;
    return deep;
  }
};

TEST_P(Forecasts, AScorerIsUsedAgainAfterASlowSpell) {
  for (const bool in_baseline : {false, true}) {
    for (const int times : {4, 6, 20}) {
      SCOPED_TRACE(testing::Message() << in_baseline << " " << times);
      Start(1, Policy(in_baseline));
      ASSERT_EQ(Deep(10), 10);
      item_us_["heavy"] = 500 * times;
      EXPECT_EQ(Deep(20), 0);
      item_us_["heavy"] = 500;
      Deep(35);
      EXPECT_EQ(Deep(20), 20);
    }
  }
}

TEST_P(Forecasts, MendingACostCostsNoRequest) {
  for (const bool in_baseline : {false, true}) {
    Start(1, Policy(in_baseline, 125));
    Deep(30);
    ASSERT_EQ(Deep(10), 10);
    Adopt(Policy(in_baseline));
    EXPECT_EQ(Deep(10), 10);
  }
}

TEST_P(Forecasts, AScorerThatThePolicyOverstatesIsTried) {
  Start(1, Policy(false, 5000));
  Deep(5 * 65);
  EXPECT_EQ(Deep(20), 20);
}

TEST_F(SchedulerRig, ATrialThatCanNeverStartTakesFewRequestsDepth) {
  item_us_["heavy"] = 990'000;
  Start(1, R"(scorers.light.item_cost_us = 50
      scorers.heavy.item_cost_us = 990000
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.good = { stages = [{ light = 400 }], quality = 2 }
      depths.deep = { stages = [{ light = 100 }, { heavy = 1 }], quality = 50 })");
  scheduler_->lanes().SetAllowance(now_, 0.9);
  int good = 0;
  for (int request = 0; request < 300; ++request) good += Serve() == "good" ? 1 : 0;
  EXPECT_GT(good, 270);
}

TEST_F(SchedulerRig, AScorerThatThePolicyOverstatesIsTriedUnderALowBudget) {
  Start(1, R"(scorers.light.item_cost_us = 50
      scorers.heavy.item_cost_us = 10000
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.deep = { stages = [{ light = 100 }, { heavy = 40 }], quality = 2 })");
  scheduler_->lanes().SetAllowance(now_, 0.3);
  int deep = 0;
  for (int request = 0; request < 300; ++request) deep += Serve() == "deep" ? 1 : 0;
  EXPECT_GT(deep, 200);
}

TEST_F(SchedulerRig, AnItemThatIsLongerThanTheDeadlineIsNotTriedOnALoneLaneInUse) {
  item_us_["heavy"] = 250'000;
  Start(1, R"(scorers.light.item_cost_us = 50
      scorers.heavy.item_cost_us = 250000
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.deep = { stages = [{ light = 100 }, { heavy = 1 }], quality = 2 })");
  int hopeless = 0;
  on_batch_ = [&](const Batch& batch, BatchResult& /*result*/) { hopeless += batch.stage; };
  for (int request = 0; request < 300; ++request) Serve();
  EXPECT_EQ(hopeless, 0);

  item_us_["heavy"] = 500;
  RunFor(seconds(3));
  EXPECT_EQ(Serve(), "deep") << "a quiet host can risk it";
}

TEST_P(Forecasts, ATrialThatIsNotBoughtIsExplainedByItsForecast) {
  Start(1, Policy(false, 5000));
  RunFor(seconds(16));
  scheduler_->SetTerms(now_, snapshot_->deadline(), snapshot_->deadline(), {1000});
  EXPECT_EQ(Serve(), "base");
  EXPECT_EQ(explanation_.stop(), v1::Explanation::DEADLINE);
  ASSERT_EQ(explanation_.steps_size(), 1);
  EXPECT_NEAR(explanation_.steps(0).cost_ms(), 500, 50);
}

TEST_P(Forecasts, ATrialIsAnsweredIfItsForecastWasWrongAndHandedBackEarlyIfNot) {
  Start(1, Policy(true));
  const auto overstate = [](frame::Work& work) { work.bid.item_cost_us[1] = 5000; };
  const auto on_trial = [&](frame::Work& work) {
    overstate(work);
    work.terms.trial = true;
  };
  EXPECT_EQ(Serve(overstate), "NO_TIME");
  item_us_["heavy"] = 5000;
  const Duration before = scheduler_->totals().baseline_spend;
  EXPECT_EQ(Serve(on_trial), "NO_TIME");
  EXPECT_LT(scheduler_->totals().baseline_spend - before, FromMillis(40));
  item_us_["heavy"] = 500;
  EXPECT_EQ(Serve(on_trial), "deep");
}

INSTANTIATE_TEST_SUITE_P(, Forecasts, testing::Bool());

TEST_F(SchedulerRig, AQuietHostRemembersWhatACallCosts) {
  interruptible_ = false;
  call_ = FromMillis(70);
  Start(1);
  const auto shallow = [](frame::Work& work) { work.bid.value = 0; };
  for (int request = 0; request < 10; ++request) Serve(shallow);
  RunFor(seconds(10));
  Admit(shallow);
  EXPECT_GT(calls_.back().limit, call_);
}

}  // namespace
}  // namespace tariff
