#include "tariff/cost/source_means.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "policy/sample_policy.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

// The sample policy's scorers cost 10 and 200.
class Statements : public testing::Test {
 protected:
  frame::Bid Send(std::array<float, 2> costs, std::string_view surface = "feed") {
    frame::Bid bid;
    bid.layout = snapshot_->pipelines().first().catalog().layout();
    means_.Forecast(snapshot_->pipelines().first().catalog(), {"caller", surface}, stated_, costs,
                    bid.study.Edit());
    bid.item_cost_us.assign(costs.begin(), costs.end());
    return bid;
  }
  // 0 for a scorer that was not run.
  void Answer(const frame::Bid& bid, const std::array<float, 2>& truth) {
    v1::Measured measured;
    measured.mutable_item_cost_us()->Add(truth.begin(), truth.end());
    means_.OnAnswer(snapshot_->pipelines().first().catalog(), bid, measured);
  }

  // Two probes, a second apart, find the same.
  void Establish(const std::array<float, 2>& stated, const std::array<float, 2>& truth) {
    for (const int second : {-1, 0}) {
      Tick(std::chrono::seconds(second));
      Answer(Send(stated), truth);
    }
  }

  // What its host sizes and meters the scorer's first call by.
  static float Metered(const frame::Bid& bid, int scorer) {
    const auto& usual = bid.study->usual_cost_us();
    return std::max(bid.item_cost_us[scorer], usual.empty() ? 0 : usual[scorer]);
  }
  static bool Probed(const frame::Bid& bid, int scorer) { return Has(bid.study->probed_scorers(), scorer); }
  void Tick(Duration since_start) { means_.Tick(Time() + since_start); }

  // The first scorer usually costs 100. One request in `every` truly costs `cheap`, and one in five is
  // understated.
  void ExpectMeteredAtLeast(float share_of_truth, float cheap, int every) {
    Answer(Send({100, 200}), {100, 200});
    for (int request = 0; request < 500; ++request) {
      const float truth = request % every == every - 1 ? cheap : 100;
      const frame::Bid bid = Send({request % 5 == 4 ? truth / 100 : truth, 200});
      ASSERT_GT(Metered(bid, 0), truth * share_of_truth) << request;
      Answer(bid, {truth, 200});
    }
  }

  SourceMeans::Scorers stated_ = 0b11;
  SnapshotPtr snapshot_ = SampleSnapshot();
  SourceMeans means_;
};

TEST_F(Statements, ComeToTheTruthInAnyUnitAndKeepTheirProportions) {
  for (const float unit : {1e-3F, 1 / 6.F, 1.F, 1e3F}) {
    const std::string surface = std::to_string(unit);
    for (int request = 0; request < 200; ++request) {
      const float size = request % 2 == 0 ? 0.5F : 4;
      const frame::Bid bid = Send({10 * size * unit, 200 * size * unit}, surface);
      Answer(bid, {10 * size, 200 * size});
      if (request < 100) continue;
      EXPECT_NEAR(bid.item_cost_us[0] / size, 10, 1) << unit;
      EXPECT_NEAR(bid.item_cost_us[1] / size, 200, 20) << unit;
    }
  }
}

TEST_F(Statements, AreOnlyRelative) {
  Random random(3);
  for (int request = 0; request < 5000; ++request) {
    Tick(FromMillis(20) * request);
    const auto size = [&] { return static_cast<float>(std::exp(8 * std::pow(random.Uniform(), 4))); };
    const std::array stated{size(), size()};
    const std::array truth{10 * stated[0], random.Uniform() < 0.5 ? 0 : 200 * size()};
    const frame::Bid plain = Send(stated, "plain");
    const frame::Bid scaled = Send({stated[0] * 0x1p40F, stated[1] * 0x1p-30F}, "scaled");
    ASSERT_THAT(scaled.item_cost_us, testing::ElementsAreArray(plain.item_cost_us)) << request;
    ASSERT_EQ(scaled.study->probed_scorers(), plain.study->probed_scorers()) << request;
    for (const frame::Bid* bid : {&plain, &scaled}) Answer(*bid, truth);
  }
}

TEST_F(Statements, AreProbedAtThePolicysFigureUntilOneIsMeasured) {
  for (const float stated : {0.01F, 10.F, 1e8F}) {
    const std::string surface = std::to_string(stated);
    for (int request = 0; request < 100; ++request) {
      Tick(std::chrono::seconds(request));
      const frame::Bid bid = Send({stated, 200}, surface);
      EXPECT_FLOAT_EQ(bid.item_cost_us[0], 10);
      EXPECT_TRUE(Probed(bid, 0));
    }
    Answer(Send({stated, 200}, surface), {70, 0});
    const frame::Bid bid = Send({stated, 200}, surface);
    EXPECT_FLOAT_EQ(bid.item_cost_us[0], 70);
    EXPECT_FALSE(Probed(bid, 0));
    EXPECT_TRUE(Probed(bid, 1));
  }
}

TEST_F(Statements, KeepTheirMeansThroughAChangeOfPolicy) {
  Answer(Send({1, 1}), {70, 900});
  wire::Policy policy = SamplePolicy();
  policy.mutable_scorers()->SwapElements(0, 1);
  policy.mutable_scorers(0)->set_item_cost_us(3);
  snapshot_ = Snapshot::Make(FirstState(policy)).value();
  EXPECT_THAT(Send({1, 1}).item_cost_us, testing::ElementsAre(900, 70));
}

TEST_F(Statements, InANewUnitThatNoHostRunsAreProbedAtTheUsualCost) {
  for (int request = 0; request < 100; ++request) Answer(Send({10, 200}), {20, 200});
  for (int request = 0; request < 40; ++request)
    EXPECT_GT(Send({1e7F, 200}).item_cost_us[0], 1e7F) << "it may be a burst";
  Tick(FromMillis(500));
  const frame::Bid probe = Send({1e7F, 200});
  EXPECT_TRUE(Probed(probe, 0));
  EXPECT_NEAR(probe.item_cost_us[0], 20, 1);
  EXPECT_GT(Metered(probe, 0), 1e7F);
  Answer(probe, {20, 0});
  EXPECT_NEAR(Send({2e7F, 200}).item_cost_us[0], 40, 1);
}

TEST_F(Statements, OneWildStatementMovesNoOther) {
  for (int request = 0; request < 100; ++request) Answer(Send({10, 200}), {10, 200});
  Send({1e8F, 200});
  EXPECT_NEAR(Send({10, 200}).item_cost_us[0], 10, 1);
}

TEST_F(Statements, AChangeOfUnitIsNoticedWithinThreeRequestsHoweverFewCameBefore) {
  for (const int before : {1, 2, 100}) {
    const std::string surface = std::to_string(before);
    for (int request = 0; request < before; ++request) Answer(Send({10, 200}, surface), {10, 200});
    for (int request = 0; request < 3; ++request) Answer(Send({1e4F, 2e5F}, surface), {10, 200});
    EXPECT_NEAR(Send({1e4F, 2e5F}, surface).item_cost_us[0], 10, 1) << before;
  }
}

TEST_F(Statements, ManyRequestsInFlightCorrectAnErrorOnce) {
  std::vector<frame::Bid> sent(1000);
  for (frame::Bid& bid : sent) bid = Send({60, 200});
  for (const frame::Bid& bid : sent) {
    Answer(bid, {10, 0});
    Send({60, 200});
  }
  EXPECT_NEAR(Send({60, 200}).item_cost_us[0], 10, 1);
}

TEST_F(Statements, AScorerThatWasOnceMeasuredTooDearToRunIsOfferedAgain) {
  Establish({10, 200}, {10, 4000});
  EXPECT_GT(Send({10, 200}).item_cost_us[1], 3000);
  for (int request = 0; request < 40; ++request) {
    const frame::Bid bid = Send({10, 200});
    Answer(bid, {10, bid.item_cost_us[1] < 300 ? 200.F : 0});
  }
  EXPECT_NEAR(Send({10, 200}).item_cost_us[1], 200, 1);
}

TEST_F(Statements, ProbesThatMetOneStallDecideNothingBeforeOrAfterASoundOne) {
  const frame::Bid probe = Send({10, 200});
  for (const bool measured : {false, true}) {
    if (measured) Answer(probe, {10, 200});
    for (int lane = 0; lane < 4; ++lane) Answer(probe, {10, 1e5F});
    const frame::Bid next = Send({10, 200});
    EXPECT_NEAR(Metered(next, 1), 200, 1);
    EXPECT_NE(Probed(next, 1), measured);
  }
}

TEST_F(Statements, ARequestThatIsTrulyFarDearerIsMeteredAtItsCost) {
  for (const float unit : {1e-3F, 1.F, 1e3F}) {
    const std::string surface = std::to_string(unit);
    for (int round = 0; round < 5; ++round) {
      for (int request = 0; request < 100; ++request)
        Answer(Send({10 * unit, 200 * unit}, surface), {10, 200});
      for (int in_a_row = 0; in_a_row < 6; ++in_a_row) {
        const frame::Bid bid = Send({2000 * unit, 40'000 * unit}, surface);
        EXPECT_GT(Metered(bid, 0), 1900) << unit;
        EXPECT_GT(Metered(bid, 1), 38'000) << unit;
      }
    }
  }
}

TEST_F(Statements, AStatementFarBelowTheUsualIsMeteredAtTheUsual) {
  for (int request = 0; request < 100; ++request) Answer(Send({200, 200}), {200, 200});
  for (int request = 0; request < 5; ++request) EXPECT_GT(Metered(Send({0.2F, 200}), 0), 180);
}

TEST_F(Statements, AScorerThatIsTrulyTooDearIsSeldomProbed) {
  Establish({600, 12'000}, {600, 12'000});
  int probes = 0;
  for (int request = 0; request < 2000; ++request) {
    Tick(FromMillis(100) * request);
    const frame::Bid bid = Send({600, 12'000});
    probes += Probed(bid, 1) ? 1 : 0;
    EXPECT_GT(Metered(bid, 1), 10'000);
    Answer(bid, {600, Probed(bid, 1) ? 12'000.F : 0});
  }
  EXPECT_THAT(probes, testing::AllOf(testing::Ge(1), testing::Le(3)));
}

TEST_F(Statements, AScorerThatIsTrulyTooDearStaysDearThoughItIsNeverRun) {
  Establish({600, 12'000}, {600, 12'000});
  for (int request = 0; request < 200; ++request) Answer(Send({600, 12'000}), {600, 0});
  EXPECT_GT(Send({600, 12'000}).item_cost_us[1], 12'000 / 4);
}

// The first cost is in milliseconds, and the second is left at the policy's figure.
TEST_F(Statements, AScorerThatIsLeftOutIsNotInTheCallersUnit) {
  stated_ = 0b01;
  for (int request = 0; request < 200; ++request) Answer(Send({0.01F, 200}), {10, 0});
  EXPECT_NEAR(Send({0.01F, 200}).item_cost_us[1], 200, 100);
}

TEST_F(Statements, ThatShareCallsAreTimedOnceASecondAtMost) {
  Answer(Send({10, 200}), {10, 200});
  int timed = 0;
  for (int request = 0; request < 10'000; ++request) {
    Tick(FromMillis(1) * request);
    timed += Has(Send({10, 200}).study->timed_scorers(), 0) ? 1 : 0;
  }
  EXPECT_EQ(timed, 10);
}

TEST_F(Statements, ThatAreUnderstatedAreNotBorneOutByARequestThatIsOnlySomewhatCheap) {
  ExpectMeteredAtLeast(0.2F, 30, 3);
}

TEST_F(Statements, ThatAreUnderstatedAreMeteredNearTheUsualThoughSomeRequestsAreTrulyThatCheap) {
  ExpectMeteredAtLeast(0.05F, 1, 31);
}

TEST_F(Statements, AFewDearRequestsInARowAreNotTakenForAnotherUnit) {
  for (const float times : {4.F, 1e4F}) {
    for (int request = 0; request < 1000; ++request) {
      means_.Tick(Time() + FromMillis(20) * request);
      const float size = request % 100 >= 97 ? times : 1;
      const frame::Bid bid = Send({1e4F * size, 2e5F * size}, std::to_string(times));
      if (size < 10) Answer(bid, {10 * size, 200 * size});
      if (request == 0) continue;
      EXPECT_FALSE(Probed(bid, 0));
      EXPECT_LT(Metered(bid, 0), 60 * size) << request;
    }
  }
}

TEST_F(Statements, ThatVaryWidelyAndTrulyNeedNoCallsOfTheirOwn) {
  for (int request = 0; request < 500; ++request) {
    const float size = request % 5 == 0 ? 1 : 12;
    const frame::Bid bid = Send({10 * size, 200 * size});
    Answer(bid, {10 * size, 200 * size});
    if (request <= 50) continue;
    EXPECT_EQ(bid.study->probed_scorers() | bid.study->timed_scorers(), 0);
  }
}

}  // namespace
}  // namespace tariff
