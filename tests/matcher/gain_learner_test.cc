#include "tariff/matcher/gain_learner.h"

#include <gtest/gtest.h>

#include "fennel/catalog.h"
#include "tariff/economy/estimate.h"

namespace tariff {
namespace {

Catalog FennelCatalog() {
  wire::Policy policy;
  fennel::FillCatalog(policy);
  return Catalog(policy);
}

class GainLearnerTest : public testing::Test {
 protected:
  // Answers at random depths among `bought`, where each scorer really adds `truth` times its prediction.
  // Returns how many requests explored.
  int Run(double seconds, std::array<float, 4> truth, DepthSet bought = ~DepthSet{0}) {
    int explored = 0;
    for (int period = 0; period < 4 * seconds; ++period) {
      for (int request = 0; request < 250; ++request) {
        wire::Work work;
        MakeBlind(catalog_, work);
        work.set_blind(false);
        const std::vector<float> predicted(work.gain().begin(), work.gain().end());
        explored += learner_.Correct(catalog_, work) ? 1 : 0;
        const auto depth = static_cast<int>(random_.Next() % catalog_.depth_count());
        auto gain = static_cast<float>(2 * random_.Uniform() - 1);
        for (int at = depth; at != kBaseline; at = catalog_.depths()[at].parent) {
          const Depth& step = catalog_.depths()[at];
          gain += truth[step.stages.back().scorer] * (predicted[at] - predicted[step.parent]);
        }
        if (Has(bought, depth)) learner_.Observe(catalog_, predicted, depth, gain);
      }
      learner_.Update(catalog_, FromMillis(250));
    }
    return explored;
  }

  Catalog catalog_ = FennelCatalog();
  GainLearner learner_{1};
  Random random_{2};
};

TEST_F(GainLearnerTest, LeavesARightModelAloneAndCatchesAWrongOneWithinTwoSeconds) {
  EXPECT_EQ(Run(30, {1, 1, 1, 1}), 0);
  for (int scorer = 0; scorer < 4; ++scorer) EXPECT_NEAR(learner_.ratio(scorer), 1, 0.08);
  Run(2, {2.5F, 1, 1, 0.33F});
  EXPECT_NEAR(learner_.ratio(0), 2.5, 0.15);
  EXPECT_NEAR(learner_.ratio(3), 0.33, 0.15);
}

TEST_F(GainLearnerTest, ExploresAScorerThatIsNeverBoughtWithinItsShare) {
  const int explored = Run(40, {1, 1, 1, 1}, ~catalog_.Using(3));
  EXPECT_GT(explored, 10);
  EXPECT_LE(explored, 40'000 / 200);
}

TEST_F(GainLearnerTest, ExploresAScorerSoonAfterItStopsBeingBought) {
  EXPECT_EQ(Run(30, {1, 1, 1, 1}), 0);
  EXPECT_GT(Run(4, {1, 1, 1, 1}, ~catalog_.Using(3)), 3);
}

}  // namespace
}  // namespace tariff
