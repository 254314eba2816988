// Outcomes that are mostly alike, and now and then a click.
#include <gtest/gtest.h>

#include "learn/paper_market.h"
#include "tariff/learn/model.h"
#include "tariff/learn/round.h"

namespace tariff {
namespace {

// The baseline is clicked half as often as the one other depth, as the policy says.
class Clicks {
 public:
  Clicks(double rate, uint64_t seed) : rate_(rate), random_(seed) {
    wire::Policy policy = LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
    policy.mutable_depths(0)->set_quality(rate);
    policy.mutable_depths(1)->set_quality(2 * rate);
    policy.mutable_learning()->set_holdout_depth(policy.depths(0).name());
    policy.mutable_learning()->set_holdout_share(0.5);
    round_.pipeline = Snapshot::Make(FirstState(policy)).value()->pipelines().all().front();
  }

  // `credit` is the most that is added to each outcome.
  void Add(int count, int depth, double credit, bool clicks = true) {
    for (; count > 0; --count) {
      wire::Sample sample;
      sample.set_id(random_.Next());
      sample.set_depth(depth);
      sample.set_value(1);
      sample.set_weight(1);
      sample.set_holdout_key(HoldoutKey(round_.pipeline->learning()));
      sample.set_holdout(depth == kBaseline);
      sample.set_user_bucket(random_.Next() % kUserBuckets);
      const bool click = clicks && random_.Uniform() < rate_ * (1 + depth);
      sample.set_quality(static_cast<float>((click ? 1 : 0) + credit * random_.Uniform()));
      round_.outcomes[0].push_back(std::make_shared<const wire::Sample>(std::move(sample)));
    }
  }
  void AddBoth(int count, double credit, bool clicks = true) {
    for (int at = 0; at < count; ++at) Add(1, at % 2, credit, clicks);
  }

  Round::Result Learn() {
    Round::Result result = round_.Run();
    if (result.better) round_.incumbent = *result.better;
    return result;
  }
  float Gain() const {
    wire::Sample sample;
    sample.set_depth(1);
    sample.set_value(1);
    const Catalog& catalog = round_.pipeline->catalog();
    return LearnedModel(round_.incumbent, catalog).Gain(catalog, sample);
  }

 private:
  double rate_;
  Random random_;
  Round round_;
};

TEST(RareEvents, ClicksAmongSmallCreditsCountInTheFitAndTheLift) {
  for (const double credit : {0.1, 0.01, 1e-6}) {
    SCOPED_TRACE(credit);
    Clicks clicks(0.05, 1);
    clicks.AddBoth(20'000, credit);
    const wire::LearningStatus::Holdout holdout = clicks.Learn().holdout.value();
    EXPECT_NEAR(holdout.quality(), 0.05 + credit / 2, 0.01);
    EXPECT_NEAR(holdout.lift(), 0.05, 0.015);
    EXPECT_NEAR(clicks.Gain(), 0.05, 0.015);
  }
}

TEST(RareEvents, AStrayOutcomeOrAStandInIsStillLeftOut) {
  Random random(1);
  std::vector<float> outcomes = {500, 900};
  for (int at = 0; at < 5000; ++at) {
    const auto credit = static_cast<float>(0.01 * random.Uniform());
    outcomes.push_back(at % 50 == 0 ? 1e6F : (at % 50 == 1 ? 1 : 0) + credit);
  }
  const Fence fence(outcomes);
  EXPECT_EQ(fence.Admit(1.01F), 1.01F);
  EXPECT_FALSE(fence.Admit(500));
  EXPECT_FALSE(fence.Admit(1e6F));
}

TEST(RareEvents, AFewHundredOutcomesNeverEndDepth) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Clicks clicks(0.01, seed);
    for (int batch = 0; batch < 10; ++batch) {
      clicks.AddBoth(40, 0, batch >= 4);
      clicks.Learn();
      EXPECT_GT(clicks.Gain(), 0.002);
    }
  }
}

TEST(RareEvents, ADepthThatWasJudgedBeforeItsFirstClickIsExploredAgain) {
  Clicks clicks(0.01, 1);
  clicks.AddBoth(200, 0.01, false);
  clicks.Learn();
  ASSERT_LT(clicks.Gain(), 0.002);
  clicks.Add(3000, kBaseline, 0.01);
  EXPECT_GT(clicks.Learn().exploration[1], 0.25);
  for (int batch = 0; batch < 8; ++batch) {
    clicks.AddBoth(3000, 0.01);
    clicks.Learn();
  }
  EXPECT_NEAR(clicks.Gain(), 0.01, 0.005);
  EXPECT_EQ(clicks.Learn().exploration[1], 0);
}

TEST(RareEvents, OutcomesThatNeverDifferAreBelievedInTheEnd) {
  Clicks clicks(0.01, 1);
  clicks.AddBoth(12'000, 0, false);
  clicks.Learn();
  EXPECT_NEAR(clicks.Gain(), 0, 1e-4);
}

}  // namespace
}  // namespace tariff
