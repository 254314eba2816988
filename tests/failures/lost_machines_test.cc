// A fleet without cells loses machines, gains some that nobody expected, or has no planner or two.
#include <deque>

#include "absl/strings/str_format.h"
#include "failures/liar.h"
#include "failures/reshaping.h"
#include "lab/random_faults.h"
#include "tariff/budget/terms.h"

namespace tariff::lab {
namespace {

constexpr int kNorth = 2;

// 48 hosts and 8 matchers.
std::string WideRegion(double budget) {
  return absl::StrFormat(
      "cell_hosts = 12\nregions.east = { hosts = { gen2 = 48 }, rate = 2000, budget = %f }", budget);
}

std::string ThreeRegionsUnder(double fleet_budget) {
  return absl::StrFormat("fleet_budget = %f\n%s", fleet_budget, std::string(kThreeRegions));
}

TEST(LostMatchers, TheirHostsWorkAgainWithinASecondUnderAnyThatIsLeft) {
  for (const double budget : {0.9, 0.6}) {
    for (const int survivor : {0, 3, 6}) {
      SCOPED_TRACE(absl::StrFormat("budget %.1f, matcher %d", budget, survivor));
      Reshaping trial(Script(11s, WideRegion(budget)));
      trial.Until(8s);
      for (int matcher = 0; matcher < 8; ++matcher) {
        if (matcher != survivor) trial.engine().Kill(trial.Find(Kind::kMatcher, matcher));
      }
      trial.Finish();
      EXPECT_GT(trial.Lanes(9s, 10s), 0.9 * 48 * budget);
      EXPECT_EQ(trial.Unanswered(9s), 0);
      EXPECT_LE(trial.Figure("region_spend_peak"), 1.05);
    }
  }
}

TEST(LostMatchers, ThatFallSilentAreLeftWithinASecondToo) {
  for (const double budget : {0.9, 0.6}) {
    Reshaping trial(Script(11s, WideRegion(budget), R"(
      { at_s = 8, do = "isolate", from = "everyone", role = "router", only_matchers = true, fraction = 0.85 })"));
    trial.Finish();
    EXPECT_GT(trial.Lanes(9s, 10s), 0.9 * 48 * budget) << budget;
    EXPECT_EQ(trial.Unanswered(9s), 0) << budget;
    EXPECT_LE(trial.Figure("region_spend_peak"), 1.05) << budget;
  }
}

TEST(LostMatchers, MayAllBeReplacedUnderNewNames) {
  Reshaping trial(Script(14s, WideRegion(0.6), R"(
    { at_s = 8, for_s = 1, do = "kill", role = "router", only_matchers = true, replace = true })"));
  trial.Finish();
  EXPECT_GT(trial.Lanes(11s, 14s), 0.95 * 48 * 0.6);
  EXPECT_EQ(trial.Unanswered(10s), 0);
  EXPECT_LE(trial.Figure("region_spend_peak"), 1.05);
}

TEST(LostRegion, LeavesAllButItsFloorWithinTenSecondsAndThatOnceItIsRetired) {
  constexpr double kCap = 18 * 0.5;
  Reshaping trial(
      Script(26s, ThreeRegionsUnder(0.5), R"({ at_s = 8, do = "kill", role = "all", region = "north" })"));
  trial.Until(20s);
  const double floors = trial.Status().regions(kNorth).stranded();
  trial.Retire("north");
  trial.FinishAndCheck();
  // Either of two regions that are left has room for half of 900 baselines a second, of 3 ms each.
  EXPECT_NEAR(floors / (budget::kHeadroom * 900 * 0.003 / 2), 1, 0.1);
  EXPECT_LT(floors, 1.9);
  EXPECT_GT(trial.Lanes(18s, 20s), 0.95 * (kCap - floors));
  EXPECT_GT(trial.Lanes(23s, 26s), 0.95 * kCap);
}

TEST(UnexpectedHosts, ShareTheCapAndAddNothingToIt) {
  Reshaping trial(Script(
      16s, "regions.east = { hosts = { gen2 = 24 }, expected = { gen2 = 8 }, rate = 400, budget = 0.6 }",
      R"({ at_s = 0, for_s = 5, do = "kill", fraction = 0.66 })"));
  trial.FinishAndCheck();
  EXPECT_LE(trial.MostLanes(0s, 16s), 1.05 * 8 * 0.6);
  EXPECT_GT(trial.Lanes(8s, 16s), 0.95 * 8 * 0.6);
  EXPECT_GT(trial.run().fleet().leased_peak().share, 0.95);
}

TEST(TwoPlanners, LeaseOneBudgetBetweenThem) {
  Reshaping trial(Script(
      24s, ThreeRegionsUnder(0.5),
      R"({ at_s = 6, for_s = 12, do = "isolate", role = "control", fraction = 0.5, from = "coordinators" })"));
  trial.Until(6s);
  const uint64_t epoch = trial.newest().plan().epoch();
  trial.FinishAndCheck();
  EXPECT_GT(trial.newest().plan().epoch(), epoch);
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(trial.Lanes(6s, 24s), 0.9 * 18 * 0.5);
}

TEST(LostControlPlane, TenMinutesUnderACapCostNoBaseline) {
  Reshaping trial(Script(620s, R"(
    fleet_budget = 0.5
    regions.east = { hosts = { gen2 = 4 }, rate = 150, budget = 0.6, rtt_ms = { west = 40 } }
    regions.west = { hosts = { gen2 = 4 }, rate = 100 })",
                         R"(
    { at_s = 8, for_s = 600, do = "kill", role = "control" },
    { at_s = 8, for_s = 600, do = "kill", role = "store" })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(trial.Lanes(617s, 620s), 0.9 * 8 * 0.5);
}

TEST(LeaseWatch, CatchesAMatcherThatSubleasesAFiftiethTooMuch) {
  std::deque<Liar> liars;
  sim::Options options;
  options.parts.matcher = [&](MatcherConfig config, Network& network) {
    return MakeMatcher(std::move(config), liars.emplace_back(network, [](wire::Message& message) {
      if (!message.work().has_sublease()) return;
      message.mutable_work()->mutable_sublease()->set_lanes(1.02 * message.work().sublease().lanes());
    }));
  };
  Trial trial(Script(4s, ThreeRegionsUnder(0.5)), options);
  trial.run().Finish();
  EXPECT_FALSE(trial.run().fleet().leased_peak().Fits());
}

class RandomChurn : public ::testing::TestWithParam<int> {};

TEST_P(RandomChurn, OverspendsNothingAndLeavesNothingBehind) {
  Scenario scenario = Script(32s, ThreeRegionsUnder(0.6));
  scenario.seed = GetParam();
  AddRandomChurn(scenario, scenario.seed);
  Reshaping trial(scenario);
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(26s), 0);
  EXPECT_EQ(trial.run().fleet().Scrape().Sum("tariff_open_requests"), 0);
}

INSTANTIATE_TEST_SUITE_P(, RandomChurn, ::testing::Range(1, 9));

}  // namespace
}  // namespace tariff::lab
