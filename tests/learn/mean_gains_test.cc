#include "tariff/learn/mean_gains.h"

#include <gmock/gmock.h>

#include "learn/paper_market.h"

namespace tariff {
namespace {

constexpr DepthSet kAll = ~DepthSet{0};

class MeanOfEstimates : public testing::Test {
 protected:
  void Add(int count, float gain, DepthSet offered = kAll) {
    std::vector<float> gains(market_.catalog().depth_count(), gain);
    gains[kBaseline] = 0;
    for (int copy = 0; copy < count; ++copy) gains_.Add(gains, offered);
  }
  const std::vector<float>& After(int seconds) {
    for (int second = 0; second < seconds; ++second)
      gains_.Update(now_ += std::chrono::seconds(1), market_.catalog());
    return gains_.Mean();
  }

  PaperMarket market_{1};
  MeanGains gains_;
  Time now_;
};

TEST_F(MeanOfEstimates, AFewLendOnlyTheirUnit) {
  Add(1, 0.002F, 0b011);
  Add(1, -1e9F, 0b101);
  const std::vector<float> mean = After(1);
  EXPECT_FLOAT_EQ(mean.at(1), 0.002F);
  EXPECT_GT(mean.at(2), 0);
}

TEST_F(MeanOfEstimates, ThoseThatExpectNothingGiveNoUnit) {
  Add(1000, 0);
  EXPECT_THAT(After(1), testing::IsEmpty());
}

TEST_F(MeanOfEstimates, ADepthCountsOnlyWhereItIsOffered) {
  Add(1000, 0, 0b001);
  Add(100, 0.002F, 0b011);
  const std::vector<float> mean = After(1);
  const std::vector<float> guess = GuessGains(market_.catalog());
  ASSERT_EQ(mean.size(), guess.size());
  EXPECT_FLOAT_EQ(mean[1], 0.002F);
  EXPECT_FLOAT_EQ(mean[2], 0.002F * guess[2] / guess[1]);
}

TEST_F(MeanOfEstimates, WildOnesAreLeftOutWhereverTheyCome) {
  Add(40, -1e9F);
  Add(500, 0);
  Add(500, 2);
  Add(40, 1e6F);
  EXPECT_FLOAT_EQ(After(1).at(1), 1);
}

TEST_F(MeanOfEstimates, ItOutlastsAnOutageOfEstimatesAndThenLapses) {
  Add(100, 3);
  EXPECT_FLOAT_EQ(After(100).at(1), 3);
  EXPECT_THAT(After(200), testing::IsEmpty());
}

}  // namespace
}  // namespace tariff
