// Slow spells that pass, and costs that are misstated. Service and depth must return, within the budget.
#include <deque>

#include "absl/strings/str_format.h"
#include "failures/trial.h"
#include "failures/ward.h"

namespace tariff::lab {
namespace {

// Four hosts that are about half idle. A baseline takes some 60 ms where the light scorer's speed is 0.05.
Scenario Fleet(Duration duration, const std::string& hardware, double rate, std::string_view events = "") {
  return Script(duration,
                absl::StrFormat(R"(
      classes.own = { %s }
      surfaces.feed = { share = 0.5, value_median = 1, value_sigma = 0.5, history_sigma = 0 }
      surfaces.ads = { share = 0.5, value_median = 1, value_sigma = 0.5, history_sigma = 0 }
      regions.east = { hosts = { own = 4 }, rate = %g })",
                                hardware, rate),
                events);
}

std::string Speeds(double light) {
  return absl::StrFormat("speed = { light = %g, medium = 1, large = 1, rerank = 1 }", light);
}

// Lanes that can be interrupted, that cannot, and whose calls are shared.
class AnyLanes : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(, AnyLanes,
                         testing::Values("lanes = 1, ", "call_us = 500, ",
                                         "call_us = 500, batch_items = 200, "));

TEST_P(AnyLanes, ServiceReturnsAfterASpellThatMadeBaselinesTooLong) {
  for (const uint64_t seed : {1, 2, 3}) {
    for (const double factor : {0.45, 0.3, 0.15}) {
      SCOPED_TRACE(testing::Message() << seed << " " << factor);
      Scenario scenario =
          Fleet(25s, GetParam() + Speeds(0.035), 4,
                absl::StrFormat(R"({ at_s = 4, for_s = 6, do = "slow", factor = %g })", factor));
      scenario.seed = seed;
      scenario.cost_jitter = 0.02;
      Trial trial(scenario);
      trial.Finish();
      EXPECT_GT(trial.Unanswered(4s, 10s), 0);
      EXPECT_EQ(trial.Unanswered(16s, 25s), 0);
      EXPECT_LE(trial.Figure("host_allowance_peak"), 1.05);
    }
  }
}

// For a while the model says that a scorer is cheaper than it is, so hosts learn to multiply its costs.
TEST_P(AnyLanes, DepthReturnsAfterAScorerSeemedSlow) {
  for (const uint64_t seed : {1, 2, 3}) {
    SCOPED_TRACE(seed);
    Scenario scenario = Fleet(
        30s, GetParam() + std::string("speed = { light = 1, medium = 1, large = 0.3, rerank = 1 }"), 10,
        R"({ at_s = 6, for_s = 6, do = "estimator_bias", scorer = "large", of = "cost", factor = 0.15 })");
    scenario.seed = seed;
    scenario.disabled = {"medium", "rerank"};
    Trial trial(scenario);
    trial.Finish();
    EXPECT_EQ(trial.Unanswered(), 0);
    EXPECT_GT(trial.Lift(20s, 30s), 0.8 * trial.Lift(1s, 6s));
    EXPECT_LE(trial.Figure("host_allowance_peak"), 1.05);
  }
}

TEST_P(AnyLanes, APolicyThatOverstatesEveryCostIsCorrectedByTrials) {
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) {
    for (auto& scorer : *policy.mutable_scorers()) scorer.set_item_cost_us(100 * scorer.item_cost_us());
  };
  Scenario scenario = Fleet(10s, GetParam() + Speeds(1), 40);
  scenario.value_model = Scenario::ValueModel::kNone;
  Trial trial(scenario, options);
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(2s, 10s), 0);
  EXPECT_GT(trial.Lift(6s, 10s), 0);
}

// A client library's network, as if the callers on `ads` stated every cost at this multiple of the truth.
class Misstating final : public Network {
 public:
  Misstating(Network& network, const float& multiple) : network_(network), multiple_(multiple) {}

  LinkId Dial(const std::string& address) override { return network_.Dial(address); }
  void Send(LinkId link, wire::Message&& message) override {
    if (message.call().surface() == "ads") {
      v1::Estimate& estimate = *message.mutable_call()->mutable_estimate();
      for (const fennel::Depth& depth : fennel::Depths())
        (*estimate.mutable_quality())[depth.name] = static_cast<float>(depth.stages.size());
      for (size_t scorer = 0; scorer < kScorerNames.size(); ++scorer) {
        (*estimate.mutable_item_cost_us())[std::string(kScorerNames[scorer])] =
            multiple_ * static_cast<float>(fennel::kItemCostUs[scorer]);
      }
    }
    network_.Send(link, std::move(message));
  }
  void SendState(LinkId link, const SnapshotPtr& snapshot) override { network_.SendState(link, snapshot); }
  void Close(LinkId link) override { network_.Close(link); }

 private:
  Network& network_;
  const float& multiple_;
};

// Whichever host is the first to probe the large model hangs in that call.
TEST(StatedCosts, AProbeThatHangsOnOneHostTakesNoDepthFromTheOthers) {
  const float truly = 1;
  std::deque<Misstating> networks;
  std::array<std::unique_ptr<Patient>, 3> patients;
  sim::Options options = Ward(patients);
  options.parts.caller = [&](CallerConfig config, Network& network) {
    return MakeCaller(std::move(config), networks.emplace_back(network, truly));
  };
  std::vector<std::string> depths;
  options.on_response = [&](const Request&, Duration, const v1::RankResponse& response) {
    depths.push_back(response.answer().depth());
  };
  Trial trial(Script(40s, R"(
      surfaces.ads = { share = 1, value_median = 1000, value_sigma = 0.1 }
      classes.plain = { lanes = 1, speed = { light = 1, medium = 0, large = 4, rerank = 4 } }
      regions.east = { hosts = { plain = 3 }, rate = 0.5 })"),
              options);
  for (const auto& patient : patients) {
    patient->remote = true;
    patient->ailment = Ailment::kOneRequestHangs;
  }
  while (std::ranges::none_of(patients, [](const auto& patient) { return patient->hung() > 0; })) {
    ASSERT_LT(trial.run().now(), 20s);
    trial.run().RunUntil(trial.run().now() + 1ms);
  }
  for (const auto& patient : patients) patient->ailment = Ailment::kNone;
  trial.run().RunUntil(trial.run().now() + 200ms);
  depths.clear();
  trial.run().Finish();
  ASSERT_GE(depths.size(), 8);
  EXPECT_THAT(depths, testing::Each(testing::HasSubstr("large")));
}

TEST_P(AnyLanes, CallersCostsOnAnyScaleCostNobodyAnswersOrDepth) {
  for (const float misstated : {1e-3F, 1 / 6.F, 6.F, 1e3F}) {
    SCOPED_TRACE(misstated);
    float multiple = 1;
    std::deque<Misstating> networks;
    sim::Options options;
    options.parts.caller = [&](CallerConfig config, Network& network) {
      return MakeCaller(std::move(config), networks.emplace_back(network, multiple));
    };
    Trial trial(Fleet(40s, GetParam() + Speeds(0.08), 10), options);
    trial.run().RunUntil(12s);
    multiple = misstated;
    trial.Finish();
    EXPECT_LE(trial.Unanswered(12s, 20s), 4);
    EXPECT_EQ(trial.Unanswered(20s, 40s), 0);
    EXPECT_GT(trial.Lift(20s, 40s), 0.75 * trial.Lift(1s, 12s));
    EXPECT_LE(trial.Figure("host_allowance_peak"), 1.05);
  }
}

int64_t UnansweredBesideAFailingRanker(float multiple) {
  std::deque<Misstating> networks;
  sim::Options options;
  options.parts.caller = [&](CallerConfig config, Network& network) {
    return MakeCaller(std::move(config), networks.emplace_back(network, multiple));
  };
  std::array<std::unique_ptr<Patient>, 3> patients;
  options.parts.host = Ward(patients).parts.host;
  Trial trial(Script(10s, R"(
      classes.own = { lanes = 2, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
      surfaces.ads = { share = 1, value_median = 1, value_sigma = 0.5, history_sigma = 0 }
      regions.east = { hosts = { own = 3 }, rate = 30 })"),
              options);
  patients[0]->machine = &trial.engine().machine(trial.Find(Kind::kHost, 0));
  patients[0]->ailment = Ailment::kFails;
  trial.run().Finish();
  return trial.Unanswered(6s);
}

TEST(CallersCosts, AHostWhoseRankerFailsLocksNoLargeUnitOut) {
  for (const float multiple : {1e4F, 1e5F})
    EXPECT_EQ(UnansweredBesideAFailingRanker(multiple), 0) << multiple;
}

// A model that puts one surface at eight times its cost, while the other keeps the hosts' pace true.
class Prejudiced final : public ValueModel {
 public:
  explicit Prejudiced(ValueModel& model) : model_(model) {}

  void Adopt(const Catalog& catalog) override { model_.Adopt(catalog); }
  absl::Status Estimate(const v1::RankRequest& request, std::span<float> quality,
                        std::span<float> item_cost_us) override {
    absl::Status status = model_.Estimate(request, quality, item_cost_us);
    if (request.surface() == "ads") item_cost_us[fennel::kLight] *= 8;
    return status;
  }

 private:
  ValueModel& model_;
};

TEST_P(AnyLanes, ASurfaceThatIsWronglyThoughtTooDearIsServed) {
  sim::Options options;
  options.wrap_value_model = [](const Node&, ValueModel& model) {
    return std::make_unique<Prejudiced>(model);
  };
  options.edit_policy = [](wire::Policy& policy) { policy.mutable_learning()->set_off(true); };
  Scenario scenario = Fleet(30s, GetParam() + Speeds(0.08), 10);
  scenario.surfaces[0].share = 0.85;
  scenario.surfaces[1].share = 0.15;
  scenario.disabled = {"medium", "large", "rerank"};
  Trial trial(scenario, options);
  trial.Finish();
  EXPECT_LE(trial.Unanswered(2s, 30s), 4);
}

}  // namespace
}  // namespace tariff::lab
