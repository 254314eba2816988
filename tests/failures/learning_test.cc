// Learning in a running fleet: from callers' late outcomes, through faults, and under an operator's commands.
#include "absl/strings/str_cat.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

Scenario ColdStart(Duration duration, std::string_view fleet, std::string_view events = "") {
  return Script(duration,
                absl::StrCat("value_model = 'none'\noutcomes = { share = 1, delay_s = 1, noise = 0.2 }\n",
                             std::string(fleet)),
                events);
}

sim::Options Unscored(const std::function<void(wire::Policy::Learning&)>& edit = {}) {
  sim::Options options;
  options.score = false;
  if (edit) options.edit_policy = [edit](wire::Policy& policy) { edit(*policy.mutable_learning()); };
  return options;
}

double ModelAt(Trial& trial, int gateway, int region = kEast) {
  return trial.Metric(trial.Find(Kind::kGateway, gateway, region), "tariff_gateway_model");
}

void Freeze(Trial& trial, std::optional<uint64_t> model) {
  wire::AdminRequest request;
  wire::ChangeRequest::Freeze& freeze = *request.mutable_change()->mutable_freeze();
  if (model) freeze.set_model(*model);
  trial.run().Ask(request,
                  [](Time, const wire::AdminResponse& response) { EXPECT_TRUE(response.has_changed()); });
  trial.run().RunUntil(trial.run().now() + 2500ms);
}

TEST(Learning, LateOutcomesAloneBringTheFleetNearTheOptimumAndLosingTheLearnerCostsNothing) {
  Scenario scenario = ColdStart(22s, kThreeRegions, R"({ at_s = 14, do = "kill", role = "control" })");
  scenario.warmup = 12s;
  for (const bool off : {true, false}) {
    Trial trial(scenario, Unscored([&](wire::Policy::Learning& learning) { learning.set_off(off); }));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(), 0);
    EXPECT_EQ(trial.Figure("share_of_optimum") > 0.94, !off) << trial.Figure("share_of_optimum");
    EXPECT_LT(trial.Metric(Kind::kGateway, "tariff_gateway_explored_total"),
              0.02 * trial.Metric(Kind::kGateway, "tariff_gateway_answers_total"));
  }
}

TEST(Learning, AModelSurvivesARestartOfEverythingAndARegionsLoss) {
  Trial trial(ColdStart(18s, kThreeRegions, R"(
    { at_s = 8, do = "kill", role = "all", for_s = 1 },
    { at_s = 8, do = "kill", role = "all", region = "east", disk = "empty" })"),
              Unscored());
  trial.run().RunUntil(7s);
  const auto model = static_cast<uint64_t>(ModelAt(trial, 0, kWest));
  EXPECT_GT(model, 0);
  Freeze(trial, model);
  trial.run().RunUntil(17s);
  EXPECT_EQ(ModelAt(trial, 0, kWest), model);
  EXPECT_EQ(trial.Status().learning().blind_source(), wire::LearningStatus::LEARNED);
}

TEST(Learning, ARollbackReachesEveryGatewayAndHoldsUntilTheThaw) {
  Trial trial(ColdStart(30s, kOneRegion), Unscored());
  trial.run().RunUntil(10s);
  const double newest = ModelAt(trial, 0);
  ASSERT_GT(newest, 1);
  for (const uint64_t model : {1, 0}) {
    Freeze(trial, model);
    const wire::LearningStatus status = trial.Status().learning();
    EXPECT_TRUE(status.frozen());
    EXPECT_EQ(status.explore_share(), 0);
    EXPECT_EQ(ModelAt(trial, 0), model);
    EXPECT_EQ(ModelAt(trial, 1), model);
  }
  Freeze(trial, std::nullopt);
  trial.run().RunUntil(trial.run().now() + 3s);
  EXPECT_GT(ModelAt(trial, 1), newest);
}

TEST(Learning, TheHoldoutGetsItsDepthAndShowsTheLift) {
  Trial trial(Script(12s, absl::StrCat("zipf = 0.5\n", std::string(kThreeRegions))),
              Unscored([](wire::Policy::Learning& learning) {
                learning.set_holdout_depth("400_none");
                learning.set_holdout_share(0.1);
              }));
  trial.run().RunUntil(11s);
  const wire::LearningStatus::Holdout holdout = trial.Status().learning().holdout();
  trial.FinishAndCheck();
  EXPECT_NEAR(holdout.cost_ms(), 6, 0.05);
  EXPECT_NEAR(holdout.quality(), 4.40, holdout.margin()) << "the depth's mean";
  EXPECT_GT(holdout.lift(), holdout.margin());
  EXPECT_LT(holdout.margin(), 0.4);
}

}  // namespace
}  // namespace tariff::lab
