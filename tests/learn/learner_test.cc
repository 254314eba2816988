#include <gmock/gmock.h>

#include <numeric>

#include "learn/paper_loop.h"
#include "tariff/policy/settings.h"

namespace tariff {
namespace {

void Run30Thousand(PaperLoop& loop, const PaperLoop::Tamper& tamper = {}) {
  for (const int outcomes : {2000, 4000, 8000, 16'000}) loop.Step(outcomes, 1, tamper);
}

TEST(Learner, FindsEachRequestsGainsInNoisyOutcomesOfAnyScale) {
  for (const float scale : {1e-6F, 1.F, 1e6F}) {
    SCOPED_TRACE(scale);
    PaperMarket market(1);
    PaperLoop loop(market);
    EXPECT_LT(market.ShareOfOptimum(loop.gains()), 0.92);
    Run30Thousand(loop, [&](wire::Sample& sample, auto&) { sample.set_quality(sample.quality() * scale); });
    EXPECT_GT(market.ShareOfOptimum(loop.gains()), 0.97);
  }
}

TEST(Learner, PicksTheFeaturesThatMatterForManyDepths) {
  PaperMarket market(2, 100, kMaxDepths);
  PaperLoop loop(market);
  Run30Thousand(loop);
  EXPECT_GT(market.ShareOfOptimum(loop.gains()), 0.96);
  EXPECT_LE(loop.model().blind().gain().inputs_size(), 4);
}

TEST(Learner, DoesAnExactModelNoHarm) {
  PaperMarket market(3);
  PaperLoop loop(market);
  loop.supplied = PaperMarket::TrueGains;
  Run30Thousand(loop);
  EXPECT_GT(market.ShareOfOptimum(loop.gains()), 0.997);
}

TEST(Learner, RepeatedAndAbsurdOutcomesDoNoHarm) {
  PaperMarket market(4);
  PaperLoop loop(market);
  Run30Thousand(loop, [&](wire::Sample& sample, wire::Observations& batch) {
    const double draw = market.random().Uniform();
    if (draw < 0.05) sample.set_quality(draw < 0.01 ? NAN : 1e8F);
    if (draw < 0.99) return;
    *batch.add_samples() = sample;
    sample.set_quality(-3);
    for (int copy = 0; copy < 100; ++copy) *batch.add_samples() = sample;
  });
  EXPECT_GT(market.ShareOfOptimum(loop.gains()), 0.97);
  EXPECT_NEAR(loop.Guide().status().outcomes(), 29'700, 100);
}

TEST(Learner, TakesUpNoFitThatTheHeldOutSamplesContradict) {
  PaperMarket market(5);
  PaperLoop loop(market);
  loop.supplied = PaperMarket::TrueGains;
  Run30Thousand(loop, [](wire::Sample& sample, auto&) {
    if (!IsHeldOut(sample)) sample.set_quality(sample.quality() + 2 * sample.supplied_steps(fennel::kLarge));
  });
  EXPECT_EQ(loop.model().number(), 0);
  EXPECT_GT(loop.Guide().status().gain_ratio(fennel::kLarge), 2);
}

TEST(Learner, ExploresWithinItsBoundUntilEveryDepthIsKnown) {
  PaperMarket market(6);
  PaperLoop loop(market);
  EXPECT_EQ(loop.Guide().status().explore_share(), 0) << "no outcomes may ever come";
  loop.Step(200, 1);
  EXPECT_THAT(loop.Guide().status().explore_share(), testing::AllOf(testing::Gt(0.01), testing::Le(0.02)));
  Run30Thousand(loop);
  EXPECT_LT(loop.Guide().status().explore_share(), 0.005);
}

TEST(Learner, FindsHowCostsVaryAndLeavesTheirMeanToTheHosts) {
  PaperMarket market(7);
  PaperLoop loop(market);
  loop.Step(3000, 1, [&](wire::Sample& sample, auto&) {
    sample.clear_quality();
    const float jitter = 0.8F + 0.4F * static_cast<float>(market.random().Uniform());
    for (const float ratio : {5.F, 5 * sample.features(2), 0.F, 0.F}) sample.add_cost_ratios(ratio * jitter);
  });
  const LearnedModel learned(loop.model(), market.catalog());
  for (const float history : {0.6F, 1.F, 2.F}) {
    wire::Sample sample;
    for (const float feature : {100.F, 100.F, history}) sample.add_features(feature);
    EXPECT_NEAR(learned.LogCostRatios(sample)[fennel::kLight], 0, 0.05);
    EXPECT_NEAR(learned.LogCostRatios(sample)[fennel::kMedium], std::log(history), 0.1);
  }
}

}  // namespace
}  // namespace tariff
