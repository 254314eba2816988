#include <gmock/gmock.h>

#include "learn/paper_loop.h"
#include "tariff/economy/estimate.h"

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

TEST(Learner, AFewWildEstimatesDoNoHarm) {
  PaperMarket market(3);
  PaperLoop loop(market);
  loop.supplied = PaperMarket::TrueGains;
  Run30Thousand(loop, [&](wire::Sample& sample, auto&) {
    if (market.random().Uniform() < 0.01) sample.set_supplied_steps(fennel::kLight, 1e6F);
  });
  EXPECT_GT(market.ShareOfOptimum(loop.gains()), 0.997);
  EXPECT_NEAR(loop.Guide().status().gain_ratio(fennel::kLight), 1, 0.2);
}

TEST(Learner, ANewJudgeEndsTheOutcomesInTheOldUnit) {
  PaperMarket market(3);
  Learner learner(std::launch::deferred);
  const auto held_after_100 = [&](const std::string& judge, uint32_t reported_by) {
    wire::Policy policy = market.snapshot()->policy();
    policy.mutable_learning()->set_judge(judge);
    policy.mutable_learning()->set_judge_items(judge.empty() ? 0 : 5);
    policy.mutable_learning()->set_judge_share(judge.empty() ? 0 : 0.02);
    learner.Adopt(std::make_shared<Pipeline>(policy));
    wire::Observations batch;
    batch.set_layout(market.catalog().layout());
    for (const PaperMarket::Request& request : market.Draw(100)) {
      (*batch.add_samples() = market.Observe(request, 1, 1))
          .set_judge_key(reported_by * JudgeKey(policy.learning()));
    }
    learner.Add({}, batch);
    return learner.Guide({}).status().outcomes();
  };
  EXPECT_EQ(held_after_100("", 0), 100);
  EXPECT_EQ(held_after_100("", 0), 200);
  EXPECT_EQ(held_after_100("large", 0), 0) << "those were on their way as the judge was named";
  EXPECT_EQ(held_after_100("large", 1), 100);
  EXPECT_EQ(held_after_100("medium", 1), 100);
  EXPECT_EQ(held_after_100("", 0), 100);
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

// With equal values, the features alone decide the depth.
TEST(Learner, TakesNoPartOfTheLevelForAGain) {
  PaperMarket market(8);
  PaperLoop loop(market);
  constexpr int kDeep = 3;
  loop.supplied = [](const PaperMarket::Request& request) {
    return std::vector<float>(request.quality.size());
  };
  loop.Step(20'000, 0, [&](wire::Sample& sample, auto&) {
    const float x = sample.features(0);
    const bool deep = (x > 100) != (market.random().Uniform() < 0.02);
    sample.set_depth(deep ? kDeep : kBaseline);
    sample.set_quality(std::sin(x / 10) + x / 100 + (deep ? 0.3F : 0) +
                       0.1F * static_cast<float>(fennel::Normal(market.random())));
  });
  for (const PaperMarket::Request& request : market.Draw(20))
    EXPECT_NEAR(loop.gains()(request)[kDeep], 0.3, 0.1);
}

TEST(Learner, GuidesSoundlyWhateverTheSamples) {
  const std::vector<std::function<void(wire::Sample&)>> spoils = {
      [](wire::Sample& sample) { sample.set_quality(0); },
      [](wire::Sample& sample) { sample.set_quality(sample.id() % 2 == 0 ? 1e9F : -1e9F); },
      [](wire::Sample& sample) { sample.set_quality(sample.quality() * 1e-35F); },
      [](wire::Sample& sample) { sample.set_baseline_quality(sample.quality()); },
      [](wire::Sample& sample) { sample.set_depth(kBaseline); },
      [](wire::Sample& sample) { sample.set_depth(sample.id() % 50); },
      [](wire::Sample& sample) { sample.set_id(sample.id() * 4); },
      [](wire::Sample& sample) { sample.mutable_features()->Truncate(static_cast<int>(sample.id() % 3)); },
      [](wire::Sample& sample) { sample.set_features(0, sample.id() % 3 == 0 ? 1e30F : -1e-40F); },
      [](wire::Sample& sample) {
        sample.mutable_supplied_steps()->Resize(4, sample.id() % 3 == 0 ? 1e11F : 0);
      }};
  for (const auto& spoil : spoils) {
    SCOPED_TRACE(&spoil - spoils.data());
    PaperMarket market(9);
    PaperLoop loop(market);
    for (int step = 0; step < 2; ++step)
      loop.Step(500, 1, [&](wire::Sample& sample, auto&) { spoil(sample); });
    EXPECT_THAT(loop.Guide().DebugString(), testing::Not(testing::ContainsRegex("nan|inf")));
    EXPECT_LE(loop.Guide().least_gain(), kMaxQuality);
    for (const float gain : loop.gains()(market.Draw(1).front())) EXPECT_TRUE(std::isfinite(gain));
  }
}

TEST(Learner, MakesNoModelOfCostsThatDoNotVary) {
  PaperMarket market(10);
  PaperLoop loop(market);
  for (int step = 0; step < 5; ++step) {
    loop.Step(1000, 1, [&](wire::Sample& sample, auto&) {
      sample.clear_quality();
      sample.mutable_cost_ratios()->Resize(4, 1.5F + 0.01F * static_cast<float>(market.random().Uniform()));
    });
  }
  EXPECT_EQ(loop.model().number(), 0);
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

TEST(Learner, ExploresADepthThatTheEstimatesRuleOut) {
  PaperMarket market(3);
  PaperLoop loop(market);
  loop.supplied = PaperMarket::TrueGains;
  loop.Step(13'000, 1, [&](wire::Sample& sample, auto&) {
    sample = market.Observe(market.Draw(1).front(), static_cast<int>(sample.id() % 5), 1);
    const std::vector<float> gains = PaperMarket::TrueGains(market.Draw(1).front());
    const ByScorer steps = StepsTo(market.catalog(), gains, static_cast<int>(sample.depth()));
    sample.mutable_supplied_steps()->Add(steps.begin(), steps.begin() + market.catalog().scorer_count());
  });
  EXPECT_GT(loop.Guide().explore(5), 0) << "its one scorer has outcomes enough";
}

}  // namespace
}  // namespace tariff
