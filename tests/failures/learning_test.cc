// Learning in a running fleet: from callers' late outcomes, through faults, and under an operator's commands.
#include <numeric>

#include "absl/strings/str_cat.h"
#include "failures/trial.h"
#include "fennel/catalog.h"
#include "tariff/policy/succession.h"

namespace tariff::lab {
namespace {

Scenario ColdStart(Duration duration, std::string_view fleet, std::string_view events = "") {
  return Script(duration,
                absl::StrCat("value_model = 'none'\noutcomes = { share = 1, delay_s = 1, noise = 0.2 }\n",
                             std::string(fleet)),
                events);
}

sim::Options With(const std::function<void(wire::Policy::Learning&)>& edit) {
  sim::Options options;
  options.edit_policy = [edit](wire::Policy& policy) { edit(*policy.mutable_learning()); };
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
    Trial trial(scenario, With([&](wire::Policy::Learning& learning) { learning.set_off(off); }));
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
    { at_s = 8, do = "kill", role = "all", region = "east", disk = "empty" })"));
  trial.run().RunUntil(7s);
  const auto model = static_cast<uint64_t>(ModelAt(trial, 0, kWest));
  EXPECT_GT(model, 0);
  Freeze(trial, model);
  // Nobody can tell that the store has not gone back, so the operator has it go on without the lost region.
  sim::StoreCluster& store = trial.run().fleet().store();
  wire::State recovered = RestoredState(store.newest()->state(), Version{uint64_t{1} << 40});
  recovered.mutable_lineage()->set_recovery(true);
  store.Restore(Snapshot::Make(recovered).value());
  trial.run().RunUntil(17s);
  EXPECT_EQ(ModelAt(trial, 0, kWest), model);
  EXPECT_EQ(trial.Status().learning().blind_source(), wire::LearningStatus::LEARNED);
}

TEST(Learning, ARollbackReachesEveryGatewayAndHoldsUntilTheThaw) {
  Trial trial(ColdStart(30s, kOneRegion));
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

TEST(Learning, AJudgeTeachesAFleetThatKnowsNothingWithinItsShareOfLaneTime) {
  // Callers ask for receipts, so the ranker keeps its qualities to itself, but they report none.
  Scenario scenario = ColdStart(40s, kThreeRegions);
  scenario.outcomes->share = 0;
  scenario.warmup = 30s;
  sim::Options options;
  options.wrap_ranker = [](const Node&, Ranker&) { return std::make_unique<fennel::Ranker>(); };
  options.edit_policy = [](wire::Policy& policy) {
    for (wire::Policy::Depth& depth : *policy.mutable_depths()) depth.clear_quality();
    policy.mutable_learning()->set_judge("rerank");
    policy.mutable_learning()->set_judge_items(10);
    policy.mutable_learning()->set_judge_share(0.1);
  };
  wire::Policy stated;
  fennel::FillCatalog(stated);
  const std::vector<Compute> costs = Catalog(stated).StatedCosts();
  Compute spent;
  options.on_response = [&](const Request&, Duration, const v1::RankResponse& response) {
    spent += costs[fennel::FindDepth(response.answer().depth()).value_or(0)];
  };
  Trial trial(scenario, options);
  trial.run().RunUntil(39s);
  EXPECT_EQ(trial.Status().learning().blind_source(), wire::LearningStatus::LEARNED);
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.9) << "guessed gains get 0.77";
  const Compute verdict{10};
  const Compute judged =
      std::accumulate(costs.begin(), costs.end(), Compute{}) / fennel::kDepthCount + verdict;
  EXPECT_NEAR(trial.Metric(Kind::kGateway, "tariff_gateway_explored_total") * (judged / spent), 0.1, 0.01);
}

TEST(Learning, TheHoldoutGetsItsDepthAndShowsTheLift) {
  Trial trial(Script(12s, absl::StrCat("zipf = 0.5\n", std::string(kThreeRegions))),
              With([](wire::Policy::Learning& learning) {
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
