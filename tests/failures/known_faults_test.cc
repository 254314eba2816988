// Bugs that random faults find. Each shows on some seeds only, so its test plays them until one does.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "absl/functional/function_ref.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kTwoWideRegions = R"(
  cell_hosts = 3
  min_entry_routers = 10
  regions.east = { hosts = { gen2 = 20, gen3 = 10 }, rate = 1800, rtt_ms = { west = 60 } }
  regions.west = { hosts = { gen1 = 8, gen2 = 16 }, rate = 900 }
)";
constexpr std::string_view kManyCells = R"(
  cell_hosts = 4
  min_entry_routers = 16
  regions.east = { hosts = { gen1 = 16, gen2 = 32, gen3 = 16 }, rate = 3200 }
)";

bool HoldsOnEverySeed(Scenario scenario, absl::FunctionRef<bool(const Trial&)> holds) {
  for (scenario.seed = 1; scenario.seed <= 40; ++scenario.seed) {
    Trial trial(scenario);
    trial.Finish();
    if (!holds(trial)) return false;
  }
  return true;
}

// Their baselines are lost on the way back, so their callers have little time left to go abroad.
TEST(StoppedRouters, RequestsThatTheyHadSentAbroadAreAnswered) {
  const bool holds = HoldsOnEverySeed(
      Script(6s, kTwoWideRegions, R"({ at_s = 4, do = "pause", role = "router", region = "east" })"),
      [](const Trial& trial) { return trial.Unanswered() <= std::ssize(trial.records()) / 10'000; });
  EXPECT_TRUE(holds);
}

bool EastIsServedBesideASqueezedWest(Duration duration, std::string_view fleet) {
  return HoldsOnEverySeed(
      Script(duration, fleet,
             R"({ at_s = 3, do = "squeeze", region = "west", fraction = 0.5, cores = 0.027 })"),
      [](const Trial& trial) {
        return std::ranges::none_of(trial.records(), [](const RecordRow& row) {
          return row.request.origin == kEast && row.request.due > 4s &&
                 row.outcome != RecordRow::Outcome::kAnswered;
        });
      });
}

// East has room for them, but the plan's shares go by lanes.
TEST(KnownBug, RequestsAreSentToARegionThatIsShortOfProcessorTimeAndRefusedThere) {
  const bool holds = EastIsServedBesideASqueezedWest(6s, R"(
      cell_hosts = 3
      regions.east = { hosts = { gen2 = 6 }, rate = 900, rtt_ms = { west = 60 } }
      regions.west = { hosts = { gen2 = 12 }, rate = 300 })");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(holds), "holds");
  const bool wide = EastIsServedBesideASqueezedWest(8s, kTwoWideRegions);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wide), "wide");
}

// Sixteen machines keep three tenths of what they use. But all hosts have one matcher, on one of them.
TEST(KnownBug, ASevereShortageOnManyMachinesServesAlmostNothing) {
  Scenario scenario = Script(6s, kManyCells, R"({ at_s = 2, do = "squeeze", cores = 0.036 })");
  scenario.separate_machines = true;
  Trial trial(scenario);
  trial.Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(trial.Figure("refused_by_worst_pressure"), 1), "pressure");
}

// Every hop takes its slow peers for failed ones. If none resent, under a hundred would be refused.
TEST(KnownBug, ResendsMultiplyTheRefusalsOfASuddenShortage) {
  const bool holds =
      HoldsOnEverySeed(Script(6s, "regions.east = { hosts = { gen1 = 4, gen2 = 4, gen3 = 2 }, rate = 500 }",
                              R"({ at_s = 2, for_s = 3, do = "squeeze", cores = 0.09 })"),
                       [](const Trial& trial) { return trial.Unanswered() < 200; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(holds), "holds");
}

// About a quarter of the hosts are left, and would do. Half of those restart, and must then wait until their
// earlier work is paid for. The rest carry the baselines only until their windows are full.
TEST(KnownBug, HostsThatBarelyCarryTheBaselinesRefuseSomeWhileRestartedOnesWait) {
  const bool holds = HoldsOnEverySeed(Script(6s, kManyCells, R"(
      { at_s = 2, do = "kill", role = "host", fraction = 0.5, pick = 1 },
      { at_s = 3, do = "pause", role = "host", fraction = 0.5, pick = 2 },
      { at_s = 4, for_s = 0.25, do = "kill", role = "host", fraction = 0.5, pick = 3 })"),
                                      [](const Trial& trial) { return trial.Unanswered(4250ms) == 0; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(holds), "holds");
}

// Their queues look full before most of them have timed out.
TEST(Reasons, HostsThatBeginToStallAreNotReportedAsTheHardLimit) {
  const Scenario scenario = Script(7s, R"(
      deadline_ms = 60
      cell_hosts = 6
      fleet_budget = 0.52
      regions.near = { hosts = { gen2 = 12, gen3 = 6 }, rate = 1000, rtt_ms = { next = 8, far = 45 } }
      regions.next = { hosts = { gen1 = 6, gen2 = 6 }, rate = 500, rtt_ms = { far = 50 } }
      regions.far = { hosts = { gen2 = 6 }, rate = 300 })",
                                   R"(
      { at_s = 3, do = "squeeze", region = "near", cores = 0.054 },
      { at_s = 4, do = "stall", role = "host", fraction = 0.5, pick = 1, length_ms = [10, 40], share = 0.7 })");
  const bool holds = HoldsOnEverySeed(
      scenario, [](const Trial& trial) { return trial.Figure("hard_limit_falsely_named") == 0; });
  EXPECT_TRUE(holds);
}

// Those that are refused were sent before the pause, and had gone abroad from a full region.
TEST(KnownBug, RequestsAbroadAreRefusedIfRoutersPauseInEveryRegion) {
  constexpr std::string_view kFleet = R"(
      regions.east = { hosts = { gen2 = 2 }, rate = 600, rtt_ms = { west = 100, north = 80 } }
      regions.west = { hosts = { gen2 = 6 }, rate = 100, rtt_ms = { north = 50 } }
      regions.north = { hosts = { gen2 = 4 }, rate = 100 })";
  constexpr std::string_view kPauses = R"(
      { at_s = 4, do = "pause", role = "router", fraction = 0.5, region = "east" },
      { at_s = 4, do = "pause", role = "router", fraction = 0.5, region = "west" },
      { at_s = 4, do = "pause", role = "router", fraction = 0.5, region = "north" })";
  const bool holds = HoldsOnEverySeed(Script(5s, kFleet, kPauses), [](const Trial& trial) {
    EXPECT_EQ(trial.Figure("late"), 0);
    return trial.Unanswered(3750ms, 4s) == 0;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(holds), "holds");
}

// The standby sends a host work that can run only once it has a sublease from there.
TEST(KnownBug, AHostThatChangesMatcherUnderACapKeepsRequestsUntilTheyRunOutOfTime) {
  const auto refused = [](Scenario scenario) {
    Trial trial(std::move(scenario));
    trial.run().RunUntil(4s);
    trial.engine().Kill(trial.WorkingMatcher());
    trial.run().Finish();
    return trial.Unanswered(4s);
  };
  Scenario capped =
      Script(5s, "deadline_ms = 60\nregions.east = { hosts = { gen2 = 10 }, budget = 0.5, rate = 400 }");
  Scenario uncapped = Script(5s, "deadline_ms = 60\nregions.east = { hosts = { gen2 = 10 }, rate = 400 }");
  int64_t held = 0;
  for (uint64_t seed = 1; seed <= 40 && held == 0; ++seed) {
    capped.seed = uncapped.seed = seed;
    held = refused(uncapped) == 0 ? refused(capped) : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(held, 0), "held");
}

// The other region is within the deadline, but leaves a baseline too little time.
TEST(Takeovers, AMatcherThatIsStillGatheringItsHostsComesBeforeOneThatIsTooFar) {
  Trial trial(Script(6s, R"(
      deadline_ms = 60
      regions.east = { hosts = { gen2 = 12 }, rate = 300, rtt_ms = { west = 50 } }
      regions.west = { hosts = { gen2 = 6 }, rate = 100 })"));
  const std::vector<NodeId> hosts = trial.run().fleet().layout().Find(Kind::kHost, 0);
  trial.run().RunUntil(3s);
  for (const NodeId host : hosts) trial.engine().Pause(host);
  trial.run().RunUntil(3500ms);
  for (size_t host = 0; host < hosts.size() / 2; ++host) trial.engine().Resume(hosts[host]);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(3560ms), 0);
}

// A matcher cannot tell a host that stops reading from one that the request has brought down.
TEST(Reasons, ASoundRequestThatMeetsThreeHostsWhichFallSilentIsNoFailureOfTheRanker) {
  const bool holds = HoldsOnEverySeed(
      Script(5s, "fleet_budget = 0.66" + std::string(kManyCells),
             R"({ at_s = 4, do = "isolate", role = "host", from = "everyone", direction = "in" })"),
      [](const Trial& trial) {
        return std::ranges::count(trial.records(), v1::Refusal::RANKER_FAILED, &RecordRow::reason) == 0;
      });
  EXPECT_TRUE(holds);
}

}  // namespace
}  // namespace tariff::lab
