// Requests that cannot have a depth may differ from the others, and that is no gain of the depth.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "learn/three_depths.h"

namespace tariff {
namespace {

constexpr int kBase = ThreeDepths::kBase;
constexpr int kMid = ThreeDepths::kMid;
constexpr int kDeep = ThreeDepths::kDeep;

// By seed. Each depth adds 0.15 to the one before.
class Strata : public testing::TestWithParam<int> {
 protected:
  // The `barred` requests get their own depths, and outcomes that are 0.6 higher.
  void Run(const std::vector<int>& depths, const std::vector<int>& barred) {
    for (int round = 0; round < 15; ++round) {
      std::vector<wire::Sample> samples = fleet_.Answer(500, depths, [this](int depth, double) {
        return 1 + 0.15 * depth + 0.1 * fennel::Normal(fleet_.random);
      });
      for (wire::Sample& sample : samples) {
        if (fleet_.random.Uniform() >= barred_share_) continue;
        const int depth = barred[fleet_.random.Next() % barred.size()];
        const float lost = 0.15F * static_cast<float>(static_cast<int>(sample.depth()) - depth);
        sample.set_quality(sample.quality() - lost + 0.6F);
        sample.set_depth(depth);
        sample.set_stratum(barred_stratum_);
      }
      fleet_.Report(samples);
      fleet_.Learn();
    }
  }

  ThreeDepths fleet_{static_cast<uint64_t>(GetParam())};
  double barred_share_ = 0.3;
  uint64_t barred_stratum_ = 7;
};

TEST_P(Strata, RequestsThatCanHaveOnlyTheBaselineTeachNoGain) {
  std::vector<int> depths(50, kDeep);
  depths[10] = kBase;
  depths[35] = kMid;
  Run(depths, {kBase});
  EXPECT_NEAR(fleet_.Gain(kDeep), 0.3, 0.05);
}

TEST_P(Strata, NorDoTheyEndTheExploringOfTheBaseline) {
  Run({kDeep, kDeep, kMid}, {kBase});
  EXPECT_GT(fleet_.learner->Guide(fleet_.now).explore(kBase), 0);
  EXPECT_GT(fleet_.Gain(kDeep), 0);
}

TEST_P(Strata, RequestsThatLackOneDepthStillTeachTheOthers) {
  barred_share_ = 0.9;
  Run({kMid, kDeep}, {kBase, kMid});
  EXPECT_NEAR(fleet_.Gain(kMid), 0.15, 0.03);
  EXPECT_NEAR(fleet_.Gain(kDeep), 0.3, 0.05);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Strata, testing::Range(1, 5));

using KnownBugOfStrata = Strata;

// A model rejects a value only when it runs, and a host knows nothing of a model that it lacks. Neither marks
// the samples.
TEST_P(KnownBugOfStrata, RequestsThatNoHostKnewToBeBarredTeachAFalseGain) {
  barred_stratum_ = 0;
  std::vector<int> depths(50, kDeep);
  depths[10] = kBase;
  Run(depths, {kBase});
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(fleet_.Gain(kDeep), 0.3, 0.05), "Gain");
}

INSTANTIATE_TEST_SUITE_P(Seeds, KnownBugOfStrata, testing::Values(1));

}  // namespace
}  // namespace tariff
