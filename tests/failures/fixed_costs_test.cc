// What a fleet spends on itself: beats, reports and versions.
#include <map>

#include "absl/strings/str_cat.h"
#include "failures/trial.h"
#include "tariff/economy/demand.h"

namespace tariff::lab {
namespace {

// Along a line, 30 ms apart, so each reaches only the next.
std::string Sites(int count, int rate) {
  std::string fleet = "deadline_ms = 55\n";
  for (int site = 0; site < count; ++site) {
    absl::StrAppend(&fleet, "[regions.s", site, "]\nhosts = { gen2 = 4 }\nrate = ", rate * (1 + site % 2),
                    "\n");
    for (int other = site + 1; other < count; ++other)
      absl::StrAppend(&fleet, "rtt_ms.s", other, " = ", 30 * (other - site), "\n");
  }
  return fleet;
}

Scenario OfSites(int count, int rate) {
  return ParseScenario("seed = 1\nwarmup_s = 2\nduration_s = 12\n" + Sites(count, rate)).value();
}

double Mean(Trial& trial, Kind kind, sim::Chore chore) {
  const std::vector<NodeId> nodes = trial.run().fleet().layout().Find(kind);
  double sum = 0;
  for (const NodeId node : nodes) sum += trial.engine().machine(node).chores()[chore];
  return sum / static_cast<double>(nodes.size());
}

double WritesASecond(int sites, Kind kind) {
  Trial trial(OfSites(sites, 1));
  trial.run().RunUntil(5s);
  const double before = Mean(trial, kind, sim::kWrite);
  trial.run().RunUntil(10s);
  return (Mean(trial, kind, sim::kWrite) - before) / 5;
}

TEST(FixedCosts, SitesBeyondReachCostAMatcherLittle) {
  EXPECT_LT(WritesASecond(15, Kind::kMatcher), 1.5 * WritesASecond(5, Kind::kMatcher));
}

TEST(FixedCosts, ACoordinatorWritesToAColleagueAboutTwiceASecond) {
  const double more = WritesASecond(9, Kind::kCoordinator) - WritesASecond(5, Kind::kCoordinator);
  EXPECT_LT(more / 8, 3);
}

TEST(FixedCosts, APlanIsSmallAndReachesARouterByFewLinks) {
  Trial trial(OfSites(8, 150));
  const auto version = [&] {
    return static_cast<double>(trial.run().fleet().store().newest()->state().version());
  };
  trial.run().RunUntil(1500ms);
  const double first = version();
  const double before = Mean(trial, Kind::kMatcher, sim::kState);
  trial.run().RunUntil(10s);
  ASSERT_GT(version(), first);
  // It has 16 gateways, of which those that send it work may bring one too.
  EXPECT_LT((Mean(trial, Kind::kMatcher, sim::kState) - before) / (version() - first), 8);
  std::map<int, int> runs;
  for (const uint32_t key : trial.run().fleet().store().newest()->plan().products(0).keys())
    EXPECT_LT(++runs[DemandKey{key}.entry_region()], 150);
}

TEST(FixedCosts, AWideFleetReplacesASilentPlannerWithinTwoSeconds) {
  Trial trial(OfSites(6, 20));
  const auto planner = [&] { return trial.run().fleet().store().newest()->plan().planner(); };
  trial.run().RunUntil(5s);
  const std::string first = planner();
  for (const Node& node : trial.run().fleet().layout().nodes) {
    if (node.name == first) trial.engine().Pause(trial.Find(Kind::kCoordinator, node.number, node.region));
  }
  trial.run().RunUntil(7s);
  const std::string second = planner();
  EXPECT_NE(second, first);
  trial.FinishAndCheck();
  EXPECT_EQ(planner(), second);
}

TEST(FixedCosts, APlanReachesRoutersWhoseCoordinatorsHaveStopped) {
  Trial trial(OfSites(6, 150));
  trial.run().RunUntil(500ms);
  for (const int number : {0, 1}) trial.engine().Pause(trial.Find(Kind::kCoordinator, number, 5));
  trial.run().RunUntil(4s);
  const auto newest = static_cast<double>(trial.run().fleet().store().newest()->state().version());
  trial.run().RunUntil(5s);
  for (const Kind kind : {Kind::kGateway, Kind::kMatcher}) {
    for (const int number : {0, 1})
      EXPECT_GE(trial.Metric(trial.Find(kind, number, 5), "tariff_version"), newest);
  }
  EXPECT_GT(newest, 2);
}

TEST(FixedCosts, ThousandsOfGatewaysForOneCellAreServed) {
  Trial trial(Script(3s, "min_entry_routers = 2000\n" + std::string(kOneRegion)));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(2s), 0);
}

}  // namespace
}  // namespace tariff::lab
