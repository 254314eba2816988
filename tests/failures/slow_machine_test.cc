// Machines that are alive, but keep their processes waiting again and again.
#include "failures/crawl.h"

namespace tariff::lab {
namespace {

constexpr Duration kEnd = 12s;

// West's users are served in east's four cells, and have 40 ms to spare.
Scenario FarFromHosts() {
  return Script(kEnd, R"(
      cell_hosts = 6
      min_entry_routers = 4
      regions.east = { hosts = { gen2 = 24 }, rate = 600, rtt_ms = { west = 135 } }
      regions.west = { hosts = { gen2 = 1 }, rate = 600 })",
                R"({ at_s = 0.5, do = "kill", region = "west" })");
}

int AnswersOfFirstCell(Trial& trial, Duration from, Duration to) {
  int answers = 0;
  for (int host = 0; host < 6; ++host) answers += trial.Answers(trial.Find(Kind::kHost, host), from, to);
  return answers;
}

TEST(SlowMachine, AnOwnerThatLagsLeavesItsHostsToTheStandby) {
  Trial trial(FarFromHosts(), {{.noise = {.stalls_per_second = 0}}});
  Crawl(trial, {{trial.Find(Kind::kMatcher)}}, kEnd);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(3s), 0);
  EXPECT_GT(AnswersOfFirstCell(trial, 3s, kEnd), 0.2 * 1200 * 9);
}

TEST(SlowMachine, ACellWhoseMatchersLagGetsLessAndNothingUrgentUntilTheyRecover) {
  Trial trial(FarFromHosts(), {{.noise = {.stalls_per_second = 0}}});
  Crawl(trial, {{trial.Find(Kind::kMatcher, 0), trial.Find(Kind::kMatcher, 1)}}, 8s);
  const auto answers_by = [&](Duration time) {
    trial.run().RunUntil(time);
    return trial.Metric(trial.Find(Kind::kMatcher, 0), "tariff_matcher_answers_total") +
           trial.Metric(trial.Find(Kind::kMatcher, 1), "tariff_matcher_answers_total");
  };
  const double before = answers_by(3s);
  EXPECT_LT(answers_by(8s) - before, 0.1 * 1200 * 5);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(3s), 0);
  EXPECT_GT(AnswersOfFirstCell(trial, 10s, kEnd), 0.2 * 1200 * 2);
}

// Each machine has a cell's hosts and owner, the next cell's standby, and a gateway. So a matcher on a sound
// machine takes over hosts that crawl, and goes on speaking while they hold its work.
TEST(SlowMachine, WithHostsMatchersAndAGatewayOnItCostsNoAnswer) {
  Trial trial(Script(kEnd, R"(
      cell_hosts = 6
      min_entry_routers = 4
      regions.east = { hosts = { gen2 = 24 }, rate = 800, rtt_ms = { west = 25, north = 40 } }
      regions.west = { hosts = { gen2 = 1 }, rate = 800, rtt_ms = { north = 60 } }
      regions.north = { hosts = { gen2 = 12 }, rate = 400 })",
                     R"({ at_s = 0.5, do = "kill", role = "all", region = "west" })"),
              {{.noise = {.stalls_per_second = 0}}});
  const std::vector<Cell>& cells = trial.run().fleet().layout().cells;
  std::vector<NodeId> machine = cells[0].hosts;
  machine.insert(machine.end(), {cells[0].matchers[0], cells[1].matchers[1], trial.Find(Kind::kGateway)});
  Crawl(trial, {machine}, kEnd);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(2s), 0);
}

TEST(SlowMachine, WhenEveryRouterLagsRetriesDoNotMultiplyTheWork) {
  Trial trial(Script(kEnd, R"(
      cell_hosts = 6
      min_entry_routers = 4
      regions.east = { hosts = { gen2 = 24 }, rate = 1200, rtt_ms = { west = 60 } }
      regions.west = { hosts = { gen2 = 6 }, rate = 900 })"));
  std::vector<std::vector<NodeId>> routers;
  for (const Kind kind : {Kind::kGateway, Kind::kMatcher}) {
    for (const NodeId node : trial.run().fleet().layout().Find(kind)) routers.push_back({node});
  }
  Crawl(trial, routers, kEnd);
  trial.run().Finish();
  EXPECT_LT(trial.Metric(Kind::kHost, "tariff_host_answers_total"),
            1.4 * static_cast<double>(trial.records().size()));
  EXPECT_EQ(trial.Sum(0s, kEnd).late, 0);
}

Scenario TwoRegionsOfCells(std::string_view events = "") {
  return Script(kEnd, R"(
      cell_hosts = 6
      regions.east = { hosts = { gen2 = 24 }, rate = 1200, rtt_ms = { west = 60 } }
      regions.west = { hosts = { gen2 = 12 }, rate = 600 })",
                events);
}

void CrawlMatchers(Trial& trial, Duration end) {
  std::vector<std::vector<NodeId>> matchers;
  for (const NodeId node : trial.run().fleet().layout().Find(Kind::kMatcher)) matchers.push_back({node});
  Crawl(trial, matchers, end);
}

TEST(Sluggish, RequestsRunOnceAndKeepTheirDepth) {
  Trial trial(TwoRegionsOfCells());
  CrawlMatchers(trial, 8s);
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_LT(trial.Metric(Kind::kHost, "tariff_host_answers_total"), 1.05 * trial.Figure("requests"));
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.93);
}

// This is a second fault, so a few of the requests in flight may find no way in time.
TEST(Sluggish, APeerThatHasReallyFailedIsStillLeft) {
  for (const std::string victims : {R"(role = "router", fraction = 0.5)", "fraction = 0.25"}) {
    SCOPED_TRACE(victims);
    Trial trial(TwoRegionsOfCells(R"({ at_s = 5, do = "isolate", from = "everyone", )" + victims + " }"));
    CrawlMatchers(trial, 8s);
    trial.run().Finish();
    EXPECT_LE(trial.Unanswered(), 5);
    EXPECT_EQ(trial.Unanswered(5100ms), 0);
  }
}

// Runs of slow baselines overdraw the hosts' pace, and depth must wait until that is paid for.
TEST(SlowRegion, UnderALongDeadlineDoesNotLiveOnItsSlack) {
  for (const std::string terms :
       {"deadline_ms = 800\nhost_budget = 0.4", "deadline_ms = 2000\nhost_budget = 0.4"}) {
    SCOPED_TRACE(terms);
    Trial trial(Script(16s, terms + R"(
        regions.east = { hosts = { gen2 = 8 }, rate = 360, rtt_ms = { west = 200 } }
        regions.west = { hosts = { gen1 = 8 }, rate = 120 })",
                       R"({ at_s = 4, do = "slow", region = "west", factor = 0.3 })"));
    trial.FinishAndCheck();
    EXPECT_THAT(trial.Figure("spend_peak_over_10s"),
                ::testing::AllOf(::testing::Gt(0.99), ::testing::Le(1.01)));
  }
}

}  // namespace
}  // namespace tariff::lab
