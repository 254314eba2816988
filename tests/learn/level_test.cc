// A change of the level of all outcomes is no gain.
#include <gtest/gtest.h>

#include "learn/three_depths.h"

namespace tariff {
namespace {

constexpr int kBase = ThreeDepths::kBase;
constexpr int kMid = ThreeDepths::kMid;
constexpr int kDeep = ThreeDepths::kDeep;

// By seed. The deep depth gains 0.3, and is bought unless a request explores.
class Level : public testing::TestWithParam<int> {
 protected:
  // One request in 25 explores.
  void Explore(int rounds) {
    std::vector<int> depths(50, kDeep);
    depths[10] = kBase;
    depths[35] = kMid;
    fleet_.Run(rounds, 300, depths, outcome_);
  }
  float Exploring(int depth) const { return fleet_.learner->Guide(fleet_.now).explore(depth); }

  ThreeDepths fleet_{static_cast<uint64_t>(GetParam())};
  double level_ = 5;
  double gain_ = 0.3;
  const ThreeDepths::Outcome outcome_ = [this](int depth, double) {
    return level_ + gain_ * depth / kDeep + 0.1 * fennel::Normal(fleet_.random);
  };
};

TEST_P(Level, AStepJustAfterExploringIsNoGain) {
  for (const double step : {-2.0, -0.7, 0.7}) {
    fleet_.Restart();
    Explore(10);
    fleet_.Run(1, 20 * GetParam(), {kDeep}, outcome_);
    level_ += step;
    for (int round = 0; round < 12; ++round) {
      fleet_.Run(1, round < 2 ? 110 : 300, {kDeep}, outcome_);
      EXPECT_NEAR(fleet_.Gain(kDeep), 0.3, 0.1) << step << " in round " << round;
    }
  }
}

TEST_P(Level, AStepIsExploredSinceItMayBeOneOfTheGainAndThenLearnedInFull) {
  Explore(12);
  fleet_.Run(10, 300, {kDeep}, outcome_);
  EXPECT_EQ(Exploring(kBase), 0);
  gain_ = -0.4;
  fleet_.Run(2, 300, {kDeep}, outcome_);
  EXPECT_GT(Exploring(kBase), 0);
  Explore(20);
  EXPECT_EQ(Exploring(kBase), 0);
  EXPECT_NEAR(fleet_.Gain(kDeep), -0.4, 0.1);
}

TEST_P(Level, OutcomesThatCompareNothingDoNotEndExploring) {
  for (const int pinned : {kDeep, kMid, kBase}) fleet_.Run(3, 300, {pinned}, outcome_);
  EXPECT_GT(Exploring(kDeep), 0);
}

TEST_P(Level, ADriftUnderAPinIsNoGainInAnEarlierPlannersReceipts) {
  std::vector<wire::Sample> batch;
  const auto answer = [&](int seconds, const std::vector<int>& depths) {
    for (; seconds > 0; --seconds)
      std::ranges::move(fleet_.Answer(300, depths, outcome_), std::back_inserter(batch));
  };
  answer(8, {kBase, kMid, kDeep, kDeep, kDeep});
  answer(3, {kBase});
  level_ += 1;
  answer(7, {kBase});
  fleet_.Restart();
  if (GetParam() % 2 == 1) std::ranges::sort(batch, {}, &wire::Sample::id);
  fleet_.Report(batch);
  fleet_.Learn();
  EXPECT_NEAR(fleet_.Gain(kDeep), 0.3, 0.05);
}

TEST_P(Level, AnEarlierPlannersReceiptsCountThoughTheirMixTurns) {
  std::vector<wire::Sample> batch = fleet_.Answer(2000, {kBase, kMid, kDeep}, outcome_);
  std::ranges::move(fleet_.Answer(2000, {kBase, kDeep, kDeep, kDeep}, outcome_), std::back_inserter(batch));
  fleet_.Restart();
  fleet_.Report(batch);
  fleet_.Learn();
  EXPECT_NEAR(fleet_.Gain(kDeep), 0.3, 0.05);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Level, testing::Range(0, 6));

}  // namespace
}  // namespace tariff
