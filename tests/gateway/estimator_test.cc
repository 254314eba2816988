#include "tariff/gateway/estimator.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>

#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

TEST(Estimator, WithoutAModelEachRequestKeepsItsOwnValue) {
  const wire::Policy policy = LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
  Estimator estimator(nullptr);
  estimator.Adopt(Snapshot::Make(FirstState(policy)).value());
  for (const float value : {100.F, 0.F, 3.F}) {
    frame::Work work;
    work.request.value = value;
    ASSERT_TRUE(estimator.Estimate(work).ok());
    EXPECT_TRUE(work.bid.blind);
    EXPECT_EQ(work.bid.value, value);
    EXPECT_FALSE(estimator.FellBack(work)) << "that would raise TariffValueModelFailing";
  }
}

TEST(Estimator, MeasuresLittleOfASurgeAndAllOfAModestLoad) {
  const wire::Policy policy = LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
  const SnapshotPtr snapshot = Snapshot::Make(FirstState(policy)).value();
  // In the quarter of a second before a gateway's next tick.
  const auto measured = [&](int requests) {
    Estimator estimator(nullptr);
    estimator.Adopt(snapshot);
    const Time start{std::chrono::seconds(100)};
    wire::Guidance guidance;
    guidance.set_layout(snapshot->pipelines().first().catalog().layout());
    guidance.set_answer_share(1);
    Observer& observer = estimator.observer();
    observer.OnGuidance(start, std::move(guidance));
    int count = 0;
    for (int request = 0; request < requests; ++request) {
      observer.OnArrival(start + FromMillis(250) * request / requests);
      count += observer.Draw(/*rare=*/false) ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(measured(1000), 1000);
  EXPECT_NEAR(measured(15'000), 1200, 200);
}

class WithoutQualities : public testing::Test {
 protected:
  WithoutQualities() {
    estimator_.Adopt(
        Snapshot::Make(FirstState(LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value()))
            .value());
  }

  frame::Work Estimate(const std::map<std::string, float>& quality,
                       const std::map<std::string, float>& costs = {}) {
    frame::Work work;
    v1::Estimate estimate;
    estimate.mutable_quality()->insert(quality.begin(), quality.end());
    estimate.mutable_item_cost_us()->insert(costs.begin(), costs.end());
    const std::string serialized = estimate.SerializeAsString();
    if (!quality.empty()) work.request.estimate = serialized;
    EXPECT_TRUE(estimator_.Estimate(work).ok());
    return work;
  }

  std::string Warning(const frame::Work& work) {
    frame::Answer answer;
    estimator_.OnAnswer(work, answer);
    return answer.tail->warning();
  }

  Estimator estimator_{nullptr};
};

TEST_F(WithoutQualities, GainsAreGuessedOnlyUntilTheFleetsMeanEstimateIsKnown) {
  const frame::Work guessed = Estimate({});
  EXPECT_FLOAT_EQ(guessed.bid.gain[1], std::log(2.F));
  wire::Learning learning;
  learning.mutable_guidance()->set_layout(guessed.bid.layout);
  for (const float gain : {0.F, 0.002F}) learning.mutable_guidance()->add_mean_gain(gain);
  estimator_.OnGuidance({}, learning.guidance());
  EXPECT_FLOAT_EQ(Estimate({}).bid.gain[1], 0.002);
}

TEST_F(WithoutQualities, AFrozenModelIsNotReplacedByOneThatWasOnItsWay) {
  wire::Policy policy = LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
  policy.mutable_learning()->set_frozen_model(0);
  wire::Learning learning;
  wire::Model& model = *learning.mutable_guidance()->mutable_model() = CarriedOver({}, Catalog(policy));
  model.set_number(1);
  model.set_origin(1);
  for (const uint64_t held : {0, 1}) {
    estimator_.Adopt(Snapshot::Make(FirstState(policy)).value());
    estimator_.OnGuidance({}, learning.guidance());
    EXPECT_EQ(estimator_.model(), held);
    policy.clear_learning();
  }
}

TEST_F(WithoutQualities, AnUnknownNameDrawsAWarning) {
  EXPECT_EQ(Warning(Estimate({{"200_none", 1}, {"400_none", 2}}, {{"light", 3}})), "");
  EXPECT_EQ(Warning(Estimate({{"200_none", 1}, {"400_nome", 2}})),
            "the estimate names the depth '400_nome', which the policy lacks");
  EXPECT_EQ(Warning(Estimate({{"200_none", 1}}, {{"lihgt", 3}})),
            "the estimate names the scorer 'lihgt', which the policy lacks");
}

class CostsOnly final : public ValueModel {
 public:
  void Adopt(const Catalog& /*catalog*/) override {}
  absl::Status Estimate(const v1::RankRequest& /*request*/, std::span<float> quality,
                        std::span<float> item_cost_us) override {
    if (deep) quality[1] = *deep;
    item_cost_us[0] = 7;
    return absl::OkStatus();
  }

  std::optional<float> deep;
};

TEST(Estimator, AModelMayLeaveTheQualitiesToThePolicy) {
  for (const bool stated : {false, true}) {
    wire::Policy policy = LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
    for (int depth = 0; stated && depth < 2; ++depth) policy.mutable_depths(depth)->set_quality(1 + depth);
    CostsOnly model;
    Estimator estimator(&model);
    estimator.Adopt(Snapshot::Make(FirstState(policy)).value());
    for (const float value : {100.F, 0.F, 3.F}) {
      if (value == 3) model.deep = 5;
      frame::Work work;
      work.request.value = value;
      ASSERT_TRUE(estimator.Estimate(work).ok());
      EXPECT_EQ(work.bid.value, value);
      EXPECT_EQ(work.bid.item_cost_us[0], 7);
      EXPECT_FLOAT_EQ(work.bid.gain[1], stated ? model.deep.value_or(2) - 1 : std::log(2.F));
      EXPECT_FALSE(estimator.FellBack(work));
    }
  }
}

TEST(Estimator, GatewaysWithOneSeedGiveReceiptsThatDiffer) {
  const auto receipt = [](uint64_t key) {
    Estimator estimator(nullptr, 1);
    estimator.Adopt(
        Snapshot::Make(FirstState(LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value()))
            .value());
    frame::Work work;
    work.attempt.key = key;
    work.request.receipt = true;
    EXPECT_TRUE(estimator.Estimate(work).ok());
    frame::Answer answer;
    answer.depth = "200_none";
    estimator.OnAnswer(work, answer);
    return answer.tail->receipt();
  };
  EXPECT_NE(receipt(1), receipt(2)) << "the learner would take the second for a repeat";
}

TEST(Estimator, AReceiptTellsApartRequestsThatWereKeptFromDifferentDepths) {
  Estimator estimator(nullptr, 1);
  estimator.Adopt(
      Snapshot::Make(FirstState(LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value())).value());
  const auto stratum = [&](DepthSet excluded, std::optional<Duration> short_timeout = {},
                           bool partial = false) {
    frame::Work work;
    work.request.receipt = true;
    work.entry.short_timeout = short_timeout;
    EXPECT_TRUE(estimator.Estimate(work).ok());
    work.bid.study.Edit().set_partial(partial);
    frame::Answer answer;
    answer.depth = "200_none";
    answer.tail.Edit().mutable_measured()->set_excluded_depths(excluded);
    estimator.OnAnswer(work, answer);
    EXPECT_FALSE(answer.tail->has_measured());
    return ReadReceipt(answer.tail->receipt()).value().stratum();
  };
  EXPECT_EQ(stratum(0), 0);
  EXPECT_EQ(stratum(2, FromMillis(20)), stratum(2, FromMillis(21)));
  const std::set strata{
      stratum(0),          stratum(2), stratum(4), stratum(0, FromMillis(20)), stratum(0, FromMillis(50)),
      stratum(0, {}, true)};
  EXPECT_EQ(strata.size(), 6);
}

}  // namespace
}  // namespace tariff
