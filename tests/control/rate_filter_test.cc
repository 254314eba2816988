#include "tariff/control/rate_filter.h"

#include <gtest/gtest.h>

#include <cmath>

namespace tariff {
namespace {

constexpr double kUsual = 20'000;

class SteadyRate : public testing::Test {
 protected:
  SteadyRate() { Read(kUsual, 100); }

  // Readings of an eighth of a second each.
  void Read(double rate, int readings) {
    constexpr double kSeconds = 0.125;
    RateFilter::Reading reading;
    reading.Add(rate * kSeconds, kSeconds);
    for (int each = 0; each < readings; ++each) {
      mean_ = std::lerp(mean_, rate, filter_.Weigh(reading, mean_, kSeconds));
    }
  }

  RateFilter filter_;
  double mean_ = 0;
};

TEST_F(SteadyRate, RequestsThatStallsBunchAreNoJump) {
  for (int stall = 0; stall < 10; ++stall) {
    for (const double share : {0.6, 1.4}) {
      Read(share * kUsual, 1);
      EXPECT_NEAR(mean_, kUsual, 0.025 * kUsual);
    }
  }
}

TEST_F(SteadyRate, ALargeJumpIsBelievedAtOnce) {
  for (const double rate : {1.6 * kUsual, 0.0, kUsual}) {
    Read(rate, 1);
    EXPECT_EQ(mean_, rate);
    Read(rate, 100);
  }
}

TEST_F(SteadyRate, ASmallerJumpIsBelievedOnceItHasLasted) {
  Read(1.3 * kUsual, 3);
  EXPECT_EQ(mean_, 1.3 * kUsual);
  Read(kUsual, 100);
  Read(0.9 * kUsual, 6);
  EXPECT_EQ(mean_, 0.9 * kUsual);
}

TEST_F(SteadyRate, TheEndOfAJumpIsNotAveragedWithItsMiddle) {
  for (const double share : {2.0, 2.8, 2.9, 3.0}) Read(share * kUsual, 1);
  Read(3 * kUsual, 1);
  EXPECT_NEAR(mean_, 3 * kUsual, 0.01 * kUsual);
}

}  // namespace
}  // namespace tariff
