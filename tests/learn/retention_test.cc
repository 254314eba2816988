// What a model keeps when the samples that it came from are gone.
#include <gtest/gtest.h>

#include "learn/three_depths.h"

namespace tariff {
namespace {

constexpr int kBase = ThreeDepths::kBase;
constexpr int kMid = ThreeDepths::kMid;
constexpr int kDeep = ThreeDepths::kDeep;

// By seed. The odd ones supply estimates.
class Retaining : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    fleet_.supplies = GetParam() % 2 == 1;
    fleet_.Run(3, 2000, {kBase, kMid, kDeep}, outcome_);
    ASSERT_NEAR(fleet_.Gain(kDeep, 0.9), 1.9, 0.15);
    learned_ = fleet_.model;
    fleet_.Restart();
  }
  void ExpectDeepIsKept(double within) {
    const Catalog& catalog = fleet_.snapshot->pipelines().first().catalog();
    for (const double feature : {0.1, 0.9}) {
      EXPECT_NEAR(fleet_.Gain(kDeep, feature),
                  LearnedModel(learned_, catalog).Gain(catalog, fleet_.Describe(kDeep, feature)), within);
    }
  }

  ThreeDepths fleet_{static_cast<uint64_t>(GetParam())};
  std::array<double, 3> gains_ = {0, 0.5, 1};
  const ThreeDepths::Outcome outcome_ = [this](int depth, double feature) {
    return 3 * feature + gains_[depth] + (depth == kDeep ? feature : 0) + 0.3 * fennel::Normal(fleet_.random);
  };
  wire::Model learned_;
};

TEST_P(Retaining, OutcomesOfOneDepthLeaveTheModel) {
  for (const int pinned : {kBase, kMid, kDeep}) {
    fleet_.Restart();
    fleet_.Run(20, 300, {pinned}, outcome_);
    ExpectDeepIsKept(0.01);
  }
}

TEST_P(Retaining, ADriftUnderAPinIsNoGain) {
  for (const bool sudden : {false, true}) {
    fleet_.Restart();
    fleet_.Run(1, 2000, {kBase, kMid, kDeep}, outcome_);
    for (int round = 0; round < 24; ++round) {
      const double level = sudden ? -3 : -0.3 * round;
      fleet_.Run(1, 1500, {kDeep}, [&](int depth, double at) { return level + outcome_(depth, at); });
      ExpectDeepIsKept(0.15);
    }
  }
}

TEST_P(Retaining, NorIsADriftFromOnePinToTheNext) {
  for (const int pinned : {kBase, kDeep, kMid}) {
    fleet_.Run(5, 700, {pinned}, [&](int depth, double at) { return outcome_(depth, at) - pinned; });
    ExpectDeepIsKept(0.15);
  }
}

// A few requests have no time for the pinned depth.
TEST_P(Retaining, NorIsOneUnderAPinThatSomeMiss) {
  fleet_.Run(1, 2000, {kBase, kMid, kDeep}, outcome_);
  std::vector<int> depths(200, kDeep);
  depths[100] = kBase;
  for (int round = 0; round < 20; ++round) {
    const double level = round < 3 ? 0 : -2;
    fleet_.Run(1, 1000, depths, [&](int depth, double at) { return level + outcome_(depth, at); });
    ExpectDeepIsKept(0.15);
  }
}

TEST_P(Retaining, AFewOutcomesOfTheSameWorldLeaveTheModel) {
  fleet_.Run(30, 50, {kBase, kMid, kDeep}, outcome_);
  EXPECT_EQ(fleet_.model.number(), learned_.number());
}

TEST_P(Retaining, AFewOutcomesOfAnotherWorldReplaceIt) {
  gains_ = {0, 0, -0.5};
  fleet_.Run(8, 50, {kBase, kMid, kDeep}, outcome_);
  EXPECT_NEAR(fleet_.Gain(kMid), 0, 0.2);
  EXPECT_NEAR(fleet_.Gain(kDeep), 0, 0.2);
}

TEST_P(Retaining, OneDepthIsLearnedAnewWhileAnUnseenOneIsKept) {
  gains_[kMid] = -0.2;
  fleet_.Run(10, 1000, {kBase, kMid}, outcome_);
  EXPECT_NEAR(fleet_.Gain(kMid), -0.2, 0.05);
  ExpectDeepIsKept(0.02);
  gains_[kDeep] = 0;
  fleet_.Run(5, 1000, {kBase, kMid, kDeep}, outcome_);
  EXPECT_NEAR(fleet_.Gain(kDeep), 0.5, 0.1);
}

TEST_P(Retaining, WithoutTheBaselineOnlyDifferencesAreLearned) {
  gains_[kMid] = 0.1;
  fleet_.Run(10, 1000, {kMid, kDeep, kDeep}, outcome_);
  EXPECT_NEAR(fleet_.Gain(kMid), 0.1, 0.1);
  ExpectDeepIsKept(0.02);
}

TEST_P(Retaining, AModelThatDoesNotCountItsSamplesByDepthIsKeptToo) {
  MutableHeadOf(fleet_.model, fleet_.supplies).mutable_gain()->clear_samples();
  gains_[kMid] = -0.2;
  fleet_.Run(5, 1000, {kBase, kMid}, outcome_);
  EXPECT_NEAR(fleet_.Gain(kMid), -0.2, 0.05);
  ExpectDeepIsKept(0.02);
}

TEST_P(Retaining, AScorerThatHasNotRunKeepsItsCosts) {
  const auto measure = [&](int depth, double slope) {
    std::vector<wire::Sample> samples = fleet_.Answer(2000, {depth}, outcome_);
    for (wire::Sample& sample : samples) {
      sample.clear_quality();
      for (const double log : {slope * sample.features(0), 0.0, 1.0 * sample.features(0)})
        sample.add_cost_ratios(sample.cost_ratios_size() <= depth ? static_cast<float>(std::exp(log)) : 0);
    }
    fleet_.Report(samples);
    fleet_.Learn();
    return LearnedModel(fleet_.model, fleet_.snapshot->pipelines().first().catalog())
        .LogCostRatios(fleet_.Describe(kDeep, 0.9));
  };
  ASSERT_NEAR(measure(kDeep, 0)[kDeep], 0.4, 0.05);
  fleet_.Restart();
  const ByScorer logs = measure(kBase, -1);
  EXPECT_NEAR(logs[kBase], -0.4, 0.05);
  EXPECT_NEAR(logs[kDeep], 0.4, 0.05);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Retaining, testing::Range(0, 6));

TEST(Pinning, NothingIsSaidToExplore) {
  ThreeDepths fleet(1);
  fleet.Run(1, 200, {kBase}, [](int, double feature) { return feature; });
  ASSERT_GT(fleet.learner->Guide(fleet.now).status().explore_share(), 0);
  wire::Policy policy = fleet.snapshot->policy();
  policy.set_pinned_depth("base");
  fleet.learner->Adopt(std::make_shared<Pipeline>(policy));
  EXPECT_EQ(fleet.learner->Guide(fleet.now).status().explore_share(), 0);
}

}  // namespace
}  // namespace tariff
