// Restarts while the store is down, and versions while coordinators are.
#include "absl/strings/str_format.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kStoreGone = R"({ at_s = 2, do = "kill", role = "store" },)";

std::string AllRestart(double at_s) {
  return absl::StrFormat(R"({ at_s = %f, for_s = 0.2, do = "kill", role = "router", disk = "empty" },
                            { at_s = %f, for_s = 0.2, do = "kill", disk = "empty" },)",
                         at_s, at_s);
}

void Restart(Trial& trial, NodeId node) {
  trial.engine().Kill(node);
  trial.engine().Start(node);
}

TEST(InTheDark, EveryRouterAndHostServesAgainWithinASecondThoughARegionsCoordinatorsAreDown) {
  Trial trial(Script(7s, "fleet_budget = 0.6" + std::string(kThreeRegions),
                     std::string(kStoreGone) + AllRestart(4) +
                         R"({ at_s = 3, do = "kill", role = "control", region = "north" })"));
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(5s), 0);
  EXPECT_EQ(trial.Figure("host_version_reversions"), 0);
  EXPECT_LE(trial.Figure("fleet_spend_peak"), 1.05);
}

TEST(InTheDark, CoordinatorsThatRestartInTurnCatchUpFromEachOther) {
  Trial trial(Script(19s, kThreeRegions, std::string(kStoreGone) + AllRestart(16)));
  for (const NodeId coordinator : trial.run().fleet().layout().Find(Kind::kCoordinator)) {
    trial.run().RunUntil(std::max<Duration>(trial.run().now() + 2s, 3s));
    Restart(trial, coordinator);
  }
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(17s), 0);
}

// They may have been the majority that held the newest version.
TEST(InTheDark, NodesWaitIfFourOfSevenCoordinatorsRestartTogether) {
  Trial trial(Script(9s, kThreeRegions,
                     std::string(kStoreGone) + AllRestart(6) +
                         R"({ at_s = 3, for_s = 0.2, do = "kill", role = "control", fraction = 0.5 })"));
  trial.run().RunUntil(3s);
  Restart(trial, trial.run().fleet().layout().Find(Kind::kCoordinator).back());
  trial.run().RunUntil(8s);
  EXPECT_FALSE(trial.Serving(trial.Find(Kind::kHost)));
  EXPECT_FALSE(trial.Serving(trial.Find(Kind::kMatcher)));
}

TEST(Release, NeedsOnlyFourOfSevenCoordinators) {
  Trial trial(Script(6s, kThreeRegions, R"({ at_s = 2, do = "pause", role = "control", fraction = 0.5 },
                                           { at_s = 3, do = "budget", value = 0.3 })"));
  trial.FinishAndCheck();
  EXPECT_LT(Seconds(trial.Sum(5s, 6s).spend), 1.05 * 0.3 * 18);
}

// The change is stored before the others are missed.
TEST(Release, WithFewerNoRouterGetsAChangeAndNoOperatorItsAcknowledgement) {
  Trial trial(
      Script(9s, kThreeRegions, R"({ at_s = 3, for_s = 3, do = "pause", role = "control", region = "west" },
                                           { at_s = 3, for_s = 3, do = "pause", role = "control", region = "north" })"));
  trial.run().RunUntil(3010ms);
  wire::AdminRequest request;
  request.mutable_change()->set_id(7);
  request.mutable_change()->mutable_budget()->set_share(0.3);
  bool acknowledged = false;
  trial.run().Ask(request,
                  [&](Time, const wire::AdminResponse& response) { acknowledged = response.has_changed(); });
  trial.run().RunUntil(5900ms);
  const uint64_t stored = trial.run().fleet().store().newest()->state().change().version();
  ASSERT_GT(stored, 1);
  EXPECT_FALSE(acknowledged);
  EXPECT_LT(trial.Metric(trial.Find(Kind::kMatcher), "tariff_version"), stored);
  trial.run().RunUntil(8900ms);
  EXPECT_TRUE(acknowledged);
  EXPECT_GE(trial.Metric(trial.Find(Kind::kHost, 0, kWest), "tariff_version"), stored);
  EXPECT_EQ(trial.Unanswered(), 0);
}

}  // namespace
}  // namespace tariff::lab
