#include "tariff/gateway/cost_scales.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "policy/sample_policy.h"

namespace tariff {
namespace {

// The sample policy's scorers cost 10 and 200.
class CallersCosts : public testing::Test {
 protected:
  CallersCosts() { scales_.Adopt(snapshot_->catalog()); }

  wire::Work Send(std::array<float, 2> costs, std::string_view surface = "feed") {
    wire::Work work;
    work.set_layout(snapshot_->catalog().layout());
    work.mutable_study()->set_cost_source(scales_.Correct("caller", surface, costs));
    work.mutable_item_cost_us()->Add(costs.begin(), costs.end());
    return work;
  }
  // 0 for a scorer that was not run.
  void Answer(const wire::Work& work, const std::array<float, 2>& truth) {
    v1::Measured measured;
    measured.mutable_item_cost_us()->Add(truth.begin(), truth.end());
    scales_.OnAnswer(work, measured);
  }

  SnapshotPtr snapshot_ = SampleSnapshot();
  CostScales scales_;
};

TEST_F(CallersCosts, ComeToTheTruthInAnyUnitAndKeepTheirProportions) {
  for (const float unit : {1e-3F, 1 / 6.F, 1.F, 1e3F}) {
    const std::string surface = std::to_string(unit);
    for (int request = 0; request < 200; ++request) {
      const float size = request % 2 == 0 ? 0.5F : 4;
      const wire::Work work = Send({10 * size * unit, 200 * size * unit}, surface);
      Answer(work, {10 * size, 200 * size});
      if (request < 100) continue;
      EXPECT_NEAR(work.item_cost_us(0) / size, 10, 1) << unit;
      EXPECT_NEAR(work.item_cost_us(1) / size, 200, 20) << unit;
    }
  }
}

TEST_F(CallersCosts, AreBelievedAtFirstOnlyIfSomewhatDearer) {
  EXPECT_NEAR(Send({0.01F, 30}, "low").item_cost_us(0), 10, 0.1);
  EXPECT_NEAR(Send({70, 200}, "dear").item_cost_us(0), 70, 0.1);
  EXPECT_NEAR(Send({1e8F, 200}, "wild").item_cost_us(0), 80, 1);
}

TEST_F(CallersCosts, AreBelievedWholeWhileNoAnswerComes) {
  for (int request = 0; request < 40; ++request) Send({1000, 200});
  const wire::Work trial = Send({1000, 200});
  EXPECT_EQ(trial.item_cost_us(0), 1000);
  Answer(trial, {10, 0});
  EXPECT_NEAR(Send({1000, 200}).item_cost_us(0), 10, 1) << "it was only another unit";
}

TEST_F(CallersCosts, OneWildStatementIsBoundedAndMovesNoOther) {
  for (int request = 0; request < 100; ++request) Answer(Send({10, 200}), {10, 200});
  EXPECT_LT(Send({1e8F, 200}).item_cost_us(0), 330);
  EXPECT_NEAR(Send({10, 200}).item_cost_us(0), 10, 1);
}

TEST_F(CallersCosts, AChangeOfUnitIsNoticedWithinThreeRequestsHoweverFewCameBefore) {
  for (const int before : {1, 2, 100}) {
    const std::string surface = std::to_string(before);
    for (int request = 0; request < before; ++request) Answer(Send({10, 200}, surface), {10, 200});
    for (int request = 0; request < 3; ++request) Answer(Send({1e4F, 2e5F}, surface), {10, 200});
    EXPECT_NEAR(Send({1e4F, 2e5F}, surface).item_cost_us(0), 10, 1) << before;
  }
}

TEST_F(CallersCosts, ManyRequestsInFlightCorrectAnErrorOnce) {
  std::vector<wire::Work> sent(1000);
  for (wire::Work& work : sent) work = Send({60, 200});
  for (const wire::Work& work : sent) {
    Answer(work, {10, 0});
    Send({60, 200});
  }
  EXPECT_NEAR(Send({60, 200}).item_cost_us(0), 10, 1);
}

TEST_F(CallersCosts, AScorerThatWasOnceMeasuredTooDearToRunIsOfferedAgain) {
  Answer(Send({10, 200}), {10, 4000});
  EXPECT_GT(Send({10, 200}).item_cost_us(1), 3000);
  for (int request = 0; request < 40; ++request) Answer(Send({10, 200}), {10, 0});
  EXPECT_NEAR(Send({10, 200}).item_cost_us(1), 200, 1);
}

using KnownBugOfCosts = CallersCosts;

// Its host sizes and meters the call by that figure.
TEST_F(KnownBugOfCosts, ARequestThatIsTrulyFarDearerIsForecastAtUnderATenthOfItsCost) {
  const float forecast = Send({2000, 200}).item_cost_us(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(forecast, 2000 / 10), "forecast");
}

TEST_F(KnownBugOfCosts, AScorerThatIsTrulyTooDearSeemsCheapAgainOnceItIsNotRun) {
  for (int request = 0; request < 200; ++request) Answer(Send({600, 12'000}), {600, 0});
  const float forecast = Send({600, 12'000}).item_cost_us(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(forecast, 12'000 / 4), "forecast");
}

// The first cost is in milliseconds, and the second is left at the policy's figure.
TEST_F(KnownBugOfCosts, AScorerThatACallerInAnotherUnitLeavesOutSeemsTooDearForGood) {
  for (int request = 0; request < 200; ++request) Answer(Send({0.01F, 200}), {10, 0});
  const float left_out = Send({0.01F, 200}).item_cost_us(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(left_out, 200, 100), "left_out");
}

}  // namespace
}  // namespace tariff
