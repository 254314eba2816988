// Matchers that join, leave and fail in a fleet that forms itself.
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <cmath>

#include "failures/trial.h"

namespace tariff::lab {
namespace {

// Twelve shards under six matchers.
constexpr std::string_view kLargeRegion = R"(
    cell_hosts = 64
    regions.east = { hosts = { gen2 = 192 }, rate = 1000 })";

// Counts the hosts of each matcher, and 0 for one that is down.
std::vector<double> HostsOfEach(Trial& trial) {
  std::vector<double> hosts;
  for (const NodeId matcher : trial.run().fleet().layout().Find(Kind::kMatcher)) {
    const bool runs = trial.run().fleet().role(matcher) != nullptr;
    hosts.push_back(runs ? trial.Metric(matcher, "tariff_matcher_attached_hosts") : 0);
  }
  return hosts;
}

NodeId Busiest(Trial& trial) {
  const std::vector<double> hosts = HostsOfEach(trial);
  return trial.Find(Kind::kMatcher, static_cast<int>(std::ranges::max_element(hosts) - hosts.begin()));
}

TEST(Membership, AMatcherThatJoinsTakesItsPartAndFewOtherHostsMove) {
  Trial trial(Script(20s, kLargeRegion));
  trial.run().RunUntil(1s);
  const NodeId newcomer = Busiest(trial);
  trial.engine().Kill(newcomer);
  // By then it is no longer listed.
  trial.run().RunUntil(16s);
  const std::vector<double> before = HostsOfEach(trial);
  trial.engine().Start(newcomer);
  trial.run().RunUntil(19900ms);
  const std::vector<double> after = HostsOfEach(trial);
  double gained = 0;
  for (size_t index = 0; index < after.size(); ++index) gained += std::max(after[index] - before[index], 0.0);
  EXPECT_GT(trial.Metric(newcomer, "tariff_matcher_attached_hosts"), 192 / 12);
  EXPECT_LT(gained, 192 / 3);
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
}

TEST(Membership, ACalmHostKeepsTwoLinks) {
  Trial trial(Script(7s, kLargeRegion));
  trial.run().RunUntil(6900ms);
  EXPECT_EQ(trial.Metric(Kind::kHost, "tariff_links"), 2 * 192);
}

TEST(Membership, AHostThatWasCutOffOverAFirstCutAnswersNothingOnItsOldVersion) {
  Scenario scenario =
      Script(8s, "regions.east = { hosts = { gen1 = 4, gen2 = 4, gen3 = 2 }, rate = 500 }", R"(
      { at_s = 3, for_s = 3.4, do = "isolate", from = "everyone", fraction = 0.3 },
      { at_s = 3.07, do = "budget", value = 0.87 })");
  for (scenario.seed = 1; scenario.seed <= 6; ++scenario.seed) {
    Trial trial(scenario);
    trial.Finish();
    EXPECT_EQ(trial.Figure("answers_with_stale_version"), 0) << scenario.seed;
  }
}

// Their floor is all of a cap this tight.
TEST(Membership, AMatcherThatDiesWithHalfOfItsHostsLeavesTheOthersTheirPart) {
  Trial trial(Script(20s, "regions.east = { hosts = { gen2 = 6 }, rate = 300, budget = 0.2 }"));
  trial.run().RunUntil(6s);
  trial.engine().Kill(Busiest(trial));
  for (const int host : {0, 1, 2}) trial.engine().Kill(trial.Find(Kind::kHost, host));
  trial.run().Finish();
  EXPECT_LT(trial.Unanswered(4s, 5700ms), 30);
  EXPECT_LT(trial.Unanswered(18s), 300);
}

TEST(Membership, EveryRouterCanRestartInTurnWithoutCoordinators) {
  Trial trial(Script(20s, kOneRegion, R"({ at_s = 2, do = "kill", role = "control" })"));
  for (const Kind kind : {Kind::kMatcher, Kind::kGateway}) {
    for (const int number : {0, 1}) {
      trial.run().RunUntil(trial.run().now() + 4s);
      trial.engine().Kill(trial.Find(kind, number));
      trial.engine().Start(trial.Find(kind, number));
    }
  }
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
}

// The region is one shard, and has no other to turn to.
class OnlyShard : public ::testing::TestWithParam<std::string_view> {
 protected:
  OnlyShard() {
    trial_.run().RunUntil(4s);
    matcher_ = Busiest(trial_);
  }
  void ExpectNoLoss() {
    trial_.run().RunUntil(13900ms);
    EXPECT_EQ(trial_.Metric(Busiest(trial_), "tariff_matcher_attached_hosts"), 6);
    trial_.FinishAndCheck();
    EXPECT_EQ(trial_.Unanswered(3s), 0);
  }

  Trial trial_{Script(14s, GetParam())};
  NodeId matcher_ = 0;
};

TEST_P(OnlyShard, LosesNoRequestWhenItsMatcherDiesAndReturns) {
  trial_.engine().Kill(matcher_);
  trial_.run().RunUntil(7s);
  trial_.engine().Start(matcher_);
  ExpectNoLoss();
}

TEST_P(OnlyShard, LosesNoRequestWhenItsMatcherPauses) {
  trial_.engine().Pause(matcher_);
  trial_.run().RunUntil(6s);
  trial_.engine().Resume(matcher_);
  ExpectNoLoss();
}

TEST_P(OnlyShard, LosesNoRequestWhenItsMatcherIsToldToStop) {
  trial_.engine().Call(matcher_, [this](Time now) { trial_.run().fleet().role(matcher_)->Drain(now); });
  ExpectNoLoss();
}

INSTANTIATE_TEST_SUITE_P(
    , OnlyShard,
    ::testing::Values(kOneRegion, "regions.east = { hosts = { gen2 = 6 }, rate = 300, budget = 0.6 }"),
    [](const auto& run) { return run.index == 0 ? "Uncapped" : "Capped"; });

}  // namespace
}  // namespace tariff::lab
