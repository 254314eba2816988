#include "tariff/gateway/own_matcher.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

// One of two routers, which have a matcher each.
class OneOfTwoRouters : public testing::Test {
 protected:
  // Returns the share that it keeps. The matchers' loads are a heartbeat old.
  double Run(int ms, int requests_a_ms, int others_a_ms) {
    int kept = 0;
    for (int step = 0; step < ms; ++step, now_ += FromMillis(1)) {
      if (now_ >= beat_at_) {
        beat_at_ = now_ + FromMillis(250);
        heard_ = {.rate = rate_, .fair = fair_, .drawn = 0.5, .matchers = 2};
      }
      own_.Follow(now_, heard_);
      int keeps = 0;
      for (int request = 0; request < requests_a_ms; ++request) keeps += own_.Keeps() ? 1 : 0;
      kept += keeps;
      rate_ += (1000 * (requests_a_ms + keeps) / 2.0 - rate_) / kMeterMs;
      fair_ += (1000 * (requests_a_ms + others_a_ms) / 2.0 - fair_) / kMeterMs;
    }
    return kept / std::max(1.0, 1.0 * ms * requests_a_ms);
  }

 private:
  static constexpr double kMeterMs = 120;

  OwnMatcher own_;
  OwnMatcher::Load heard_;
  double rate_ = 0;
  double fair_ = 0;
  Time now_{std::chrono::seconds(100)};
  Time beat_at_ = now_;
};

TEST_F(OneOfTwoRouters, KeepsItsWorkFromTheStartAndThroughALeap) {
  Run(1100, 0, 0);
  EXPECT_GT(Run(2000, 20, 20), 0.98);
  EXPECT_GT(Run(2000, 60, 60), 0.98);
}

TEST_F(OneOfTwoRouters, SoonSharesItsWorkIfTheOtherHasNone) {
  Run(1100, 0, 0);
  Run(1500, 60, 0);
  EXPECT_LT(Run(1000, 60, 0), 0.1);
}

TEST_F(OneOfTwoRouters, DoesSoTooIfItsOwnLoadKeepsLeaping) {
  Run(1000, 0, 0);
  double kept = 0;
  for (int burst = 0; burst < 10; ++burst) {
    Run(250, 20, 0);
    kept = Run(250, 60, 0);
  }
  EXPECT_LT(kept, 0.5);
}

}  // namespace
}  // namespace tariff
