// A region whose cells and hosts come back one after another.
#include <algorithm>

#include "absl/strings/str_cat.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kTwoRegions = R"(
    regions.east = { hosts = { gen2 = 24 }, rate = 1200, rtt_ms = { west = 30 } }
    regions.west = { hosts = { gen2 = 24 }, rate = 1200 })";
constexpr std::string_view kEastDies =
    R"({ at_s = 3, for_s = 3, do = "kill", role = "all", region = "east" })";

// A fraction takes the lowest numbers, so the last cell's hosts are the first to return.
std::string HostsStayDown(double fraction, double until_s) {
  return absl::StrCat(R"(, { at_s = 3, do = "kill", region = "east", fraction = )", fraction,
                      ", for_s = ", until_s - 3, " }");
}

// The most answers that the last host gave in a fifth of a second. Its fair share is 10.
int Busiest(Trial& trial) {
  int most = 0;
  for (Duration at = 6s; at < 9s; at += 100ms) {
    most = std::max(most, trial.Answers(trial.Find(Kind::kHost, 23), at, at + 200ms));
  }
  return most;
}

TEST(Return, TheFirstCellBackDoesNotGetTheWholeRegionsTraffic) {
  Scenario scenario =
      Script(10s, kTwoRegions, absl::StrCat(std::string(kEastDies), HostsStayDown(0.83, 6.8)));
  scenario.cell_hosts = 4;
  Trial trial(scenario);
  trial.FinishAndCheck();
  EXPECT_LT(Busiest(trial), 30);
}

TEST(Return, ACellWaitsForAsLongAsHostsKeepComing) {
  std::string events(kEastDies);
  for (int step = 1; step < 12; ++step) events += HostsStayDown(1 - step / 12.0 - 0.001, 6.4 + 0.15 * step);
  Trial trial(Script(10s, kTwoRegions, events));
  trial.FinishAndCheck();
  EXPECT_LT(Busiest(trial), 30);
}

std::string EastReturnsHostByHost() {
  std::string events(kEastDies);
  for (int step = 1; step < 12; ++step) events += HostsStayDown(1 - step / 12.0 - 0.001, 6.2 + 0.15 * step);
  return events;
}

TEST(Return, AGatewayThatHasYetToLinkAbroadDrawsNoCallersToTheFirstHosts) {
  Trial trial(Script(10s, kTwoRegions, EastReturnsHostByHost()));
  trial.run().RunUntil(5s);
  // The users still reach west.
  const auto& nodes = trial.run().fleet().layout().nodes;
  const auto leaves_east = [&](NodeId router, NodeId other) {
    return std::max(router, other) < std::ssize(nodes) && nodes[router].IsRouter() &&
           nodes[router].region == kEast && nodes[other].region != kEast;
  };
  trial.engine().paths().SetLoss(
      [&](NodeId from, NodeId to) { return leaves_east(from, to) || leaves_east(to, from) ? 1.0 : 0.0; });
  trial.run().RunUntil(6800ms);
  trial.engine().paths().SetLoss(nullptr);
  trial.FinishAndCheck();
  EXPECT_LT(Busiest(trial), 30);
  EXPECT_EQ(trial.Unanswered(5s), 0);
}

TEST(Return, CallersWithNoOtherWayUseTheFirstHosts) {
  Trial trial(Script(10s, kTwoRegions,
                     EastReturnsHostByHost() + R"(, { at_s = 3, for_s = 3.8, do = "isolate", )" +
                         R"(from = "other_regions", role = "router", region = "east" })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(6500ms), 0);
}

// West's cells wait for their paused hosts, and its gateways for most of the cells.
TEST(Return, ARegionThatIsJustBackIsUsedWhenTheOnlyOtherOneStops) {
  Scenario scenario = Script(7s, R"(
      cell_hosts = 3
      min_entry_routers = 10
      regions.east = { hosts = { gen2 = 30 }, rate = 1200, rtt_ms = { west = 60 } }
      regions.west = { hosts = { gen2 = 24 }, rate = 600 })",
                             R"({ at_s = 2, for_s = 3, do = "kill", role = "router", region = "west" },
                        { at_s = 3, do = "pause", region = "west", fraction = 0.4, pick = 2 },
                        { at_s = 5.2, for_s = 1, do = "pause", role = "all", region = "east" })");
  for (scenario.seed = 1; scenario.seed <= 4; ++scenario.seed) {
    Trial trial(scenario);
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(5s), 0) << scenario.seed;
  }
}

TEST(Return, CellsThatStayDownHoldTheRestBackOnlyForASecond) {
  Scenario scenario = Script(10s, kTwoRegions, absl::StrCat(std::string(kEastDies), HostsStayDown(0.5, 20)));
  scenario.cell_hosts = 4;
  Trial trial(scenario);
  trial.FinishAndCheck();
  EXPECT_GT(trial.Answers(trial.Find(Kind::kHost, 23), 8s, 9s), 30);
}

}  // namespace
}  // namespace tariff::lab
