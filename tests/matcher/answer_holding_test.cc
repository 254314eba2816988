#include "tariff/matcher/answer_holding.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

constexpr Duration kDeadline = FromMillis(200);

class AnswerHoldingTest : public testing::Test {
 protected:
  // In milliseconds, after two seconds of such answers.
  std::optional<float> After(int rate, float unread_ms) {
    for (int count = 0; count < 2 * rate; ++count)
      holding_.OnFinalAnswer(now_ += FromSeconds(1.0 / rate), FromMillis(unread_ms));
    const std::optional<Duration> after = holding_.After(kDeadline);
    return after ? std::optional(Millis(*after)) : std::nullopt;
  }

  AnswerHolding holding_;
  Time now_;
};

TEST_F(AnswerHoldingTest, AQuietCellHoldsNothingAndABusyOneOnlySlowAnswers) {
  EXPECT_FALSE(After(1000, 0.2F));
  EXPECT_NEAR(After(5000, 0.2F).value_or(0), 28, 0.1);
  EXPECT_FALSE(After(1000, 0.2F));
}

TEST_F(AnswerHoldingTest, StarvedHostsHoldEveryAnswerUntilTheyRecover) {
  EXPECT_EQ(After(1000, 2), 0);
  EXPECT_FALSE(After(1000, 0.1F));
}

TEST_F(AnswerHoldingTest, OnePauseIsNoShortage) {
  for (int count = 0; count < 50; ++count) holding_.OnFinalAnswer(now_ += FromMillis(5), FromMillis(150));
  EXPECT_FALSE(holding_.After(kDeadline));
}

}  // namespace
}  // namespace tariff
