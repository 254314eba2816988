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

TEST(Return, AGatewayThatHasYetToLinkAbroadDrawsNoCallersToTheFirstHosts) {
  std::string events(kEastDies);
  absl::StrAppend(&events, R"(, { at_s = 3, for_s = 3.8, do = "isolate", from = "other_regions", )",
                  R"(role = "router", region = "east" })");
  for (int step = 1; step < 12; ++step) events += HostsStayDown(1 - step / 12.0 - 0.001, 6.2 + 0.15 * step);
  Trial trial(Script(10s, kTwoRegions, events));
  trial.FinishAndCheck();
  EXPECT_LT(Busiest(trial), 30);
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
