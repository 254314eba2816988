#include "tariff/gateway/cost_scales.h"

#include <gmock/gmock.h>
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
    scales_.Correct("caller", surface, stated_, costs, *work.mutable_study());
    work.mutable_item_cost_us()->Add(costs.begin(), costs.end());
    return work;
  }
  // 0 for a scorer that was not run.
  void Answer(const wire::Work& work, const std::array<float, 2>& truth) {
    v1::Measured measured;
    measured.mutable_item_cost_us()->Add(truth.begin(), truth.end());
    scales_.OnAnswer(work, measured);
  }

  // What its host sizes and meters the scorer's first call by.
  static float Metered(const wire::Work& work, int scorer) {
    const auto& feared = work.study().feared_cost_us();
    return std::max(work.item_cost_us(scorer), feared.empty() ? 0 : feared[scorer]);
  }

  CostScales::Scorers stated_ = 0b11;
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
  EXPECT_NEAR(Send({1e8F, 200}, "wild").item_cost_us(0), 10, 1);
}

TEST_F(CallersCosts, AreBelievedWholeWhileNoAnswerComes) {
  for (int request = 0; request < 40; ++request) Send({1000, 200});
  EXPECT_LT(Send({1000, 200}).item_cost_us(0), 100) << "it may be a burst";
  scales_.Tick(Time() + std::chrono::seconds(1));
  EXPECT_TRUE(Send({1000, 200}).study().insist());
  const wire::Work trial = Send({1000, 200});
  EXPECT_FLOAT_EQ(trial.item_cost_us(0), 1000);
  Answer(trial, {10, 0});
  EXPECT_NEAR(Send({1000, 200}).item_cost_us(0), 10, 1) << "it was only another unit";
}

TEST_F(CallersCosts, OneWildStatementMovesNoOther) {
  for (int request = 0; request < 100; ++request) Answer(Send({10, 200}), {10, 200});
  Send({1e8F, 200});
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

TEST_F(CallersCosts, ARequestThatIsTrulyFarDearerIsMeteredAtItsCost) {
  EXPECT_NEAR(Metered(Send({2000, 200}), 0), 2000, 20) << "as a source's first";
  for (const float unit : {1e-3F, 1.F, 1e3F}) {
    const std::string surface = std::to_string(unit);
    for (int round = 0; round < 5; ++round) {
      for (int request = 0; request < 100; ++request)
        Answer(Send({10 * unit, 200 * unit}, surface), {10, 200});
      for (int in_a_row = 0; in_a_row < 6; ++in_a_row) {
        const wire::Work work = Send({2000 * unit, 40'000 * unit}, surface);
        EXPECT_GT(Metered(work, 0), 1900) << unit;
        EXPECT_GT(Metered(work, 1), 38'000) << unit;
      }
    }
  }
}

// A host's short call lasts 3 ms.
TEST_F(CallersCosts, InASmallUnitThatIsUnknownBeginWithAShortCall) {
  for (int request = 0; request < 100; ++request) {
    scales_.Tick(Time() + std::chrono::seconds(request));
    const wire::Work work = Send({2, 40});
    EXPECT_NEAR(work.item_cost_us(0), 10, 0.1);
    for (const int scorer : {0, 1})
      EXPECT_THAT(Metered(work, scorer), testing::AllOf(testing::Ge(1500), testing::Le(3000)));
    EXPECT_FALSE(work.study().insist());
  }
  Answer(Send({2, 40}), {10, 200});
  EXPECT_NEAR(Metered(Send({2, 40}), 0), 10, 1);
}

TEST_F(CallersCosts, ThatLookOrdinaryBeginWithAShortCallOnceTheyGoUnanswered) {
  EXPECT_NEAR(Metered(Send({10, 200}), 0), 10, 0.1);
  scales_.Tick(Time() + std::chrono::seconds(1));
  const wire::Work work = Send({10, 200});
  EXPECT_GT(Metered(work, 0), 1500);
  Answer(work, {10, 200});
  EXPECT_NEAR(Metered(Send({10, 200}), 0), 10, 1);
}

TEST_F(CallersCosts, AStatementFarBelowTheUsualIsMeteredAtTheUsual) {
  for (int request = 0; request < 100; ++request) Answer(Send({200, 200}), {200, 200});
  for (int request = 0; request < 5; ++request) EXPECT_GT(Metered(Send({0.2F, 200}), 0), 180);
}

TEST_F(CallersCosts, AScorerThatIsTrulyTooDearIsSeldomProbedAndNeverInsistedOn) {
  int probes = 0;
  for (int request = 0; request < 2000; ++request) {
    const wire::Work work = Send({600, 12'000});
    const bool probe = request > 0 && work.item_cost_us(1) < 3000;
    probes += probe ? 1 : 0;
    EXPECT_GT(Metered(work, 1), 10'000);
    EXPECT_FALSE(work.study().insist());
    Answer(work, {600, probe ? 12'000.F : 0});
  }
  EXPECT_THAT(probes, testing::AllOf(testing::Ge(1), testing::Le(3)));
}

TEST_F(CallersCosts, AScorerThatIsTrulyTooDearStaysDearThoughItIsNeverRun) {
  for (int request = 0; request < 200; ++request) Answer(Send({600, 12'000}), {600, 0});
  EXPECT_GT(Send({600, 12'000}).item_cost_us(1), 12'000 / 4);
}

// The first cost is in milliseconds, and the second is left at the policy's figure.
TEST_F(CallersCosts, AScorerThatIsLeftOutIsNotInTheCallersUnit) {
  stated_ = 0b01;
  for (int request = 0; request < 200; ++request) Answer(Send({0.01F, 200}), {10, 0});
  EXPECT_NEAR(Send({0.01F, 200}).item_cost_us(1), 200, 100);
}

TEST_F(CallersCosts, AScorerThatIsOverstatedBeyondAnyRoomIsInsistedOnAndThenKnown) {
  for (int request = 0; request < 50; ++request) {
    const wire::Work work = Send({10, 2e7F});
    Answer(work, {10, work.study().insist() ? 200.F : 0});
  }
  EXPECT_NEAR(Metered(Send({10, 2e7F}), 1), 200, 10);
}

TEST_F(CallersCosts, ABaselineThatIsNeverAnsweredIsInsistedOnEverMoreSeldomButForAnOutage) {
  for (const bool outage : {false, true}) {
    int insisted = 0;
    for (int request = 0; request < 1000; ++request) {
      scales_.Tick(Time() + FromMillis(100) * request);
      if (!outage) Answer(Send({10, 200}), {10, 200});
      const wire::Work work = Send({1e7F, 200}, outage ? "cut off" : "hopeless");
      if (!work.study().insist()) continue;
      ++insisted;
      EXPECT_LT(work.item_cost_us(0), 100);
    }
    EXPECT_EQ(insisted, outage ? 100 : 5);
  }
}

TEST_F(CallersCosts, AnItemThatOverranIsNoOutageThoughNobodyElseIsAnswered) {
  int insisted = 0;
  for (int request = 0; request < 1000; ++request) {
    scales_.Tick(Time() + FromMillis(100) * request);
    const wire::Work work = Send({1e7F, 200});
    if (!work.study().insist()) continue;
    ++insisted;
    scales_.OnOverrun(work);
  }
  EXPECT_EQ(insisted, 5);
}

TEST_F(CallersCosts, ATurnThatFoundNoRoomIsTakenOnceMoreWhileItsHostSaves) {
  std::vector<int> turns;
  for (int tenths = 0; tenths < 1000; ++tenths) {
    scales_.Tick(Time() + FromMillis(100) * tenths);
    Answer(Send({10, 200}, "other"), {10, 200});
    const wire::Work work = Send({1e7F, 200});
    scales_.OnTurnedAway(work);
    if (work.study().insist()) turns.push_back(tenths);
  }
  EXPECT_THAT(turns, testing::ElementsAre(2, 12, 27, 52, 67, 212, 227, 852, 867));
}

TEST_F(CallersCosts, AFewDearRequestsInARowAreNotInsistedOnNorFearedInAnotherUnit) {
  for (const float times : {4.F, 1e4F}) {
    for (int request = 0; request < 1000; ++request) {
      scales_.Tick(Time() + FromMillis(20) * request);
      const float size = request % 100 >= 97 ? times : 1;
      const wire::Work work = Send({1e4F * size, 2e5F * size}, std::to_string(times));
      if (size < 10) Answer(work, {10 * size, 200 * size});
      EXPECT_FALSE(work.study().insist());
      if (request == 0) continue;
      EXPECT_LT(Metered(work, 0), 60 * size) << request;
    }
  }
}

TEST_F(CallersCosts, ThatVaryWidelyAndTrulyAreSoonNoLongerFeared) {
  for (int request = 0; request < 500; ++request) {
    const float size = request % 5 == 0 ? 1 : 12;
    const wire::Work work = Send({10 * size, 200 * size});
    Answer(work, {10 * size, 200 * size});
    if (request <= 50) continue;
    EXPECT_THAT(work.study().feared_cost_us(), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace tariff
