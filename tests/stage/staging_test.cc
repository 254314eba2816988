// Staged changes, and trials of models.
#include <map>

#include "absl/strings/str_replace.h"
#include "stage/staged_fleet.h"

namespace tariff::lab {
namespace {

using testing::HasSubstr;
using Rollout = wire::Rollout;

TEST(Staging, AHarmlessChangeReachesUsersThenARegionThenTheFleet) {
  std::array<double, 3> answers{};
  std::array<double, 3> staged{};
  sim::Options options;
  options.on_response = [&](const Request& request, Duration, const v1::RankResponse& response) {
    ++answers.at(request.origin);
    staged.at(request.origin) += response.answer().staged() ? 1 : 0;
  };
  StagedFleet fleet(Script(70s, "zipf = 0\n" + std::string(kThreeRegions)), options);
  fleet.Stage(SetDeadline(179));
  answers = staged = {};
  fleet.run().RunUntil(15s);
  EXPECT_NEAR(staged[kEast] / answers[kEast], 0.05, 0.02);
  ASSERT_EQ(fleet.Await(Rollout::REGION).step(), Rollout::REGION);
  EXPECT_EQ(fleet.Policy().deadline_ms(), 180);
  answers = staged = {};
  EXPECT_EQ(fleet.Await().step(), Rollout::PROMOTED);
  EXPECT_NEAR(staged[kEast] / answers[kEast], 0.9, 0.06);
  EXPECT_NEAR(staged[kWest] / answers[kWest], 0.05, 0.02);
  EXPECT_EQ(fleet.Policy().deadline_ms(), 179);
  fleet.FinishAndCheck();
  EXPECT_EQ(fleet.Unanswered(), 0);
}

TEST(Staging, RefusalsRollAChangeBack) {
  StagedFleet fleet(Script(20s, kThreeRegions));
  fleet.Stage(SetDeadline(3));
  const Rollout ended = fleet.Await();
  EXPECT_EQ(ended.step(), Rollout::ROLLED_BACK);
  EXPECT_THAT(ended.cause(), HasSubstr("refusals of"));
  EXPECT_EQ(fleet.Policy().deadline_ms(), 180);
  EXPECT_GT(fleet.Metric(Kind::kCoordinator, "tariff_product_staged", "rolled_back"), 0);
  fleet.Finish();
  EXPECT_EQ(fleet.Unanswered(11s), 0);
  EXPECT_EQ(fleet.Figure("host_version_reversions"), 0);
}

TEST(Staging, LostWorthRollsAChangeBack) {
  StagedFleet fleet(Script(40s, kThreeRegions));
  fleet.Stage(SetDisabled({"medium", "large"}));
  EXPECT_THAT(fleet.Await(Rollout::REGION).cause(), HasSubstr("worth of"));
}

TEST(Staging, LatencyRollsTheEndOfAPinBackAndTheRestStayPinned) {
  int unpinned = 0;
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) { policy.set_pinned_depth("400_none"); };
  options.on_response = [&](const Request&, Duration, const v1::RankResponse& response) {
    unpinned += !response.answer().staged() && response.answer().depth() != "400_none" ? 1 : 0;
  };
  StagedFleet fleet(Script(40s, kThreeRegions), options);
  fleet.run().RunUntil(5s);
  unpinned = 0;
  wire::ChangeRequest change;
  change.mutable_stage()->mutable_change()->mutable_pin();
  *change.mutable_stage()->mutable_terms() = StagedFleet::Terms();
  ASSERT_EQ(fleet.Change(change), absl::OkStatus());
  EXPECT_THAT(fleet.Await().cause(), HasSubstr("latency of"));
  EXPECT_EQ(unpinned, 0);
}

TEST(Staging, ItOutlivesEveryCoordinatorAndWaitsForNoBudget) {
  StagedFleet fleet(Script(100s, kThreeRegions, R"(
    { at_s = 7, do = "budget", value = 0.6 },
    { at_s = 10, do = "kill", role = "control", for_s = 4 })"));
  fleet.Stage(SetDeadline(179));
  EXPECT_EQ(fleet.Await().step(), Rollout::PROMOTED);
  EXPECT_EQ(fleet.Policy().fleet_budget(), 0.6);
  fleet.FinishAndCheck();
}

TEST(Staging, ItsRegionsLossNeitherPromotesItNorRollsItBack) {
  StagedFleet fleet(
      Script(110s, kThreeRegions, R"({ at_s = 7, do = "kill", role = "all", region = "east", for_s = 30 })"));
  fleet.Stage(SetDeadline(179));
  ASSERT_EQ(fleet.Change(MakeMove(TopLevelProduct(fleet.Policy()), Rollout::REGION)), absl::OkStatus());
  fleet.run().RunUntil(33s);
  EXPECT_EQ(fleet.Policy().rollout().step(), Rollout::REGION);
  EXPECT_EQ(fleet.Await().step(), Rollout::PROMOTED);
}

TEST(Staging, TooFewUsersAreNoProof) {
  StagedFleet fleet(Script(40s, "users = 100\n" + std::string(kOneRegion)));
  fleet.Stage(SetDeadline(179));
  EXPECT_EQ(fleet.Await(Rollout::REGION).step(), Rollout::USERS);
  EXPECT_THAT(fleet.Findings().waiting(), HasSubstr("more users"));
}

TEST(Staging, LastingRefusalsOfBothArmsRollItBack) {
  StagedFleet fleet(Script(45s, kOneRegion, R"({ at_s = 6, do = "slow", factor = 0.14 })"));
  fleet.Stage(SetDeadline(179));
  EXPECT_THAT(fleet.Await(Rollout::REGION).cause(), HasSubstr("of all users' requests were refused"));
}

// Only one host, in the west, has the model `large`, which the policy disables.
constexpr std::string_view kOneHolder = R"(
  zipf = 0
  users = 20000
  disabled = ["large"]
  classes.plain = { speed = { light = 1, medium = 1, large = 0, rerank = 1 } }
  classes.loaded = { speed = { light = 2, medium = 2, large = 4, rerank = 1 } }
  regions.east = { hosts = { plain = 6 }, rate = 300, rtt_ms = { west = 30 } }
  regions.west = { hosts = { plain = 3, loaded = 1 }, rate = 200 }
)";

TEST(ModelTrial, ItsUsersGetTheModelWhereverItIsAndNoOthersDo) {
  std::map<uint64_t, bool> arms;
  double answers = 0;
  double tried = 0;
  double served = 0;
  sim::Options options;
  options.on_response = [&](const Request& request, Duration, const v1::RankResponse& response) {
    const v1::Answer& answer = response.answer();
    EXPECT_TRUE(answer.staged() || answer.depth().find("large") == std::string::npos);
    if (request.due < 7s) return;
    EXPECT_EQ(arms.try_emplace(request.user, answer.staged()).first->second, answer.staged());
    ++answers;
    tried += answer.staged() ? 1 : 0;
    served += answer.depth() == "800_large" ? 1 : 0;
  };
  StagedFleet fleet(Script(60s, kOneHolder), options);
  fleet.Stage(SetDisabled({"large"}, false), StagedFleet::Terms(10, "800_large"));
  ASSERT_EQ(fleet.Await(Rollout::REGION).step(), Rollout::USERS);
  EXPECT_NEAR(tried / answers, 0.05, 0.01);
  EXPECT_GT(served / tried, 0.98);
  const wire::Findings found = fleet.Findings();
  for (const auto& figure : {found.quality(), found.cost_ms()}) EXPECT_TRUE(figure.has_margin());
  EXPECT_GT(found.served().candidate(), 0.95);
  fleet.Finish();
  EXPECT_EQ(fleet.Unanswered(), 0);
}

TEST(ModelTrial, AModelThatOnlyTakesHandoffsIsFoundToo) {
  StagedFleet fleet(Script(
      20s, "handoffs = true" + absl::StrReplaceAll(std::string(kOneHolder), {{"light = 2", "light = 0"}})));
  fleet.Stage(SetDisabled({"large"}, false), StagedFleet::Terms(10, "800_large"));
  fleet.run().RunUntil(9s);
  const wire::Findings settled = fleet.Findings();
  fleet.run().RunUntil(18s);
  const wire::Findings last = fleet.Findings();
  const auto counted = [](const wire::Findings& found) {
    return static_cast<double>(found.candidate_requests());
  };
  const auto served = [&](const wire::Findings& found) {
    return found.served().candidate() * counted(found);
  };
  EXPECT_GT(served(last) - served(settled), 0.9 * (counted(last) - counted(settled)));
}

TEST(ModelTrial, ReportedOutcomesGiveItsQuality) {
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) { policy.set_pinned_depth("200_none"); };
  StagedFleet fleet(
      Script(30s, "outcomes = { share = 1, delay_s = 2, noise = 0.2 }" + std::string(kOneHolder)), options);
  fleet.Stage(SetDisabled({"large"}, false), StagedFleet::Terms(10, "800_large"));
  fleet.run().RunUntil(28s);
  const wire::Policy policy = fleet.Policy();
  const wire::Findings::Figure quality = fleet.Findings().quality();
  EXPECT_LT(quality.margin(), 0.6);
  EXPECT_NEAR(quality.candidate() - quality.rest(),
              Named(policy.depths(), "800_large")->quality() - policy.depths(kBaseline).quality(),
              quality.margin());
}

TEST(ModelTrial, WithoutItsHostItsUsersKeepOtherDepthsUntilItIsRolledBack) {
  int deepened = 0;
  sim::Options options;
  options.on_response = [&](const Request& request, Duration, const v1::RankResponse& response) {
    deepened +=
        request.due > 10s && response.answer().staged() && response.answer().depth().ends_with("medium") ? 1
                                                                                                         : 0;
  };
  StagedFleet fleet(Script(45s, kOneHolder, R"({ at_s = 8, do = "kill", class = "loaded" })"), options);
  fleet.Stage(SetDisabled({"large"}, false), StagedFleet::Terms(10, "800_large"));
  EXPECT_THAT(fleet.Await().cause(), HasSubstr("answers had 800_large"));
  EXPECT_GT(deepened, 100);
  fleet.Finish();
  EXPECT_EQ(fleet.Unanswered(), 0);
}

TEST(ModelTrial, NeitherItsDepthNorTheOthersPinGoesByPrice) {
  std::map<bool, double> answers;
  std::map<bool, double> kept;
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) {
    policy.set_pinned_depth("400_none");
    policy.set_shadow(true);
    policy.add_price_floors()->set_price(1e9);
  };
  options.on_response = [&](const Request& request, Duration, const v1::RankResponse& response) {
    if (request.due < 8s) return;
    const v1::Answer& answer = response.answer();
    const bool right = answer.staged() ? answer.depth() == "800_large"
                                       : answer.depth() == "400_none" && !answer.shadow_depth().empty();
    ++answers[answer.staged()];
    kept[answer.staged()] += right ? 1 : 0;
  };
  StagedFleet fleet(Script(16s, kOneHolder), options);
  fleet.Stage(SetDisabled({"large"}, false), StagedFleet::Terms(10, "800_large"));
  fleet.Finish();
  EXPECT_GT(kept[true] / answers[true], 0.95);
  EXPECT_GT(kept[false] / answers[false], 0.99);
}

TEST(ModelTrial, TheOthersShadowStillLooksBeyondTheirPin) {
  std::map<std::string, int> shadows;
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) {
    policy.set_pinned_depth("200_none");
    policy.set_shadow(true);
  };
  options.on_response = [&](const Request& request, Duration, const v1::RankResponse& response) {
    if (request.due >= 8s && !response.answer().staged()) ++shadows[response.answer().shadow_depth()];
  };
  StagedFleet fleet(Script(10s, kOneHolder), options);
  fleet.Stage(SetDisabled({"large"}, false), StagedFleet::Terms(10, "800_large"));
  fleet.Finish();
  EXPECT_GT(shadows.size(), 2U) << testing::PrintToString(shadows);
  EXPECT_FALSE(shadows.contains("800_large"));
}

TEST(ModelTrial, WithoutTheTimeForItsModelItsUsersKeepOtherDepths) {
  std::map<bool, double> answers;
  std::map<bool, double> deepened;
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) {
    Named(*policy.mutable_depths(), "800_large")->mutable_stages(1)->set_items(800);
  };
  options.on_response = [&](const Request& request, Duration, const v1::RankResponse& response) {
    if (request.due < 7s) return;
    ++answers[response.answer().staged()];
    deepened[response.answer().staged()] += response.answer().depth().ends_with("none") ? 0 : 1;
  };
  StagedFleet fleet(Script(20s, "zipf = 0\ndisabled = ['large']" + std::string(kOneRegion)), options);
  fleet.Stage(SetDisabled({"large"}, false), StagedFleet::Terms(10, "800_large"));
  fleet.run().Finish();
  EXPECT_GT(deepened[true] / answers[true], 0.6 * deepened[false] / answers[false]);
}

}  // namespace
}  // namespace tariff::lab
