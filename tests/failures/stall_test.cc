// Processes that a busy machine keeps off the processor for longer than a patience.
#include <gtest/gtest-spi.h>

#include "failures/trial.h"
#include "tariff/economy/random.h"

namespace tariff::lab {
namespace {

// Stalls the nodes for 30 to 45 ms. They run again one after the other, as processes on one machine do.
void Stall(Trial& trial, std::vector<NodeId> nodes, Random& random) {
  for (const NodeId node : nodes) trial.engine().Pause(node);
  trial.run().RunUntil(trial.run().now() + FromMillis(30 + 11 * random.Uniform()));
  std::ranges::sort(nodes, {}, [order = random.Next()](NodeId node) { return Random::Mix(order + node); });
  for (const NodeId node : nodes) {
    trial.engine().Resume(node);
    trial.run().RunUntil(trial.run().now() + 4000us / std::ssize(nodes));
  }
}

std::vector<NodeId> RequestPath(Trial& trial) {
  std::vector<NodeId> nodes;
  for (const Kind kind : {Kind::kGateway, Kind::kMatcher, Kind::kHost}) {
    std::ranges::copy(trial.run().fleet().layout().Find(kind), std::back_inserter(nodes));
  }
  return nodes;
}

class Stalls : public ::testing::TestWithParam<std::string_view> {
 protected:
  // Some stalls come close together.
  void Play(const std::function<std::vector<NodeId>()>& victims) {
    while (trial_.run().now() < 19s) {
      trial_.run().RunUntil(trial_.run().now() + FromMillis(100 + 500 * random_.Uniform()));
      Stall(trial_, victims(), random_);
    }
    trial_.FinishAndCheck();
    EXPECT_EQ(trial_.Unanswered(), 0);
  }

  Trial trial_{Script(20s, GetParam())};
  Random random_{1};
};

TEST_P(Stalls, OfOneProcessCostNoAnswer) {
  const std::vector<NodeId> nodes = RequestPath(trial_);
  Play([&] { return std::vector{nodes[random_.Next() % nodes.size()]}; });
}

TEST_P(Stalls, OfEveryProcessOfOneKindCostNoAnswer) {
  constexpr std::array kKinds = {Kind::kGateway, Kind::kMatcher, Kind::kHost};
  Play([&] { return trial_.run().fleet().layout().Find(kKinds[random_.Next() % kKinds.size()]); });
}

TEST_P(Stalls, OfAllAtOnceCostNoAnswerAndLittleWorth) {
  Play([&] { return RequestPath(trial_); });
  // The lanes stand still for a tenth of the time.
  EXPECT_GT(trial_.Figure("share_of_optimum"), 0.9);
}

TEST(StalledGateway, NoHostRunsABaselineTwiceForItsRequestsAndTheirSecondCopies) {
  Trial trial(Script(20s, kOneRegion));
  Random random(1);
  while (trial.run().now() < 19s) {
    trial.run().RunUntil(trial.run().now() + 1100ms);
    Stall(trial, {trial.Find(Kind::kGateway, static_cast<int>(trial.run().now() / 1100ms % 2))}, random);
  }
  trial.FinishAndCheck();
  // There were second copies. The losing one is cancelled, though some are over by then.
  EXPECT_GT(trial.Metric(Kind::kHost, "tariff_host_answers_total") +
                trial.Metric(Kind::kHost, "tariff_host_cancels_total"),
            trial.Figure("requests") + 10);
  EXPECT_EQ(trial.Figure("optional_work_called_baseline"), 0);
}

TEST(StalledFastHosts, AreNotBuriedUnderCopiesOfEachOthersRequests) {
  Trial trial(Script(
      4s, R"(
    deadline_ms = 50
    classes.fat = { lanes = 64, speed = { light = 6, medium = 6, large = 6, rerank = 6 } }
    regions.east = { hosts = { fat = 2 }, rate = 40000 }
  )",
      R"({ at_s = 0.1, for_s = 3.8, do = "stall", role = "host", length_ms = [1, 10], share = 0.15 })"));
  trial.Finish();
  EXPECT_EQ(trial.Figure("late"), 0);
  EXPECT_LT(trial.Figure("refused"), 0.002 * trial.Figure("requests"));
}

TEST(KnownBug, FastHostsThatStallAtTwentyMillisecondsRefuse) {
  Trial trial(Script(
      4s, R"(
    deadline_ms = 20
    regions.east = { hosts = { fat = 2 }, rate = 40000 }
    classes.fat.lanes = 8
    classes.fat.speed = { light = 30, medium = 54, large = 90, rerank = 105 }
    classes.fat.call_us = 500
    classes.fat.batch_items = 16384
  )",
      R"({ at_s = 0.1, for_s = 3.8, do = "stall", role = "host", length_ms = [1, 4], share = 0.15 })"));
  trial.Finish();
  EXPECT_EQ(trial.Figure("late"), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(trial.Figure("refused"), 1e-4 * trial.Figure("requests")), "refused");
}

// With many gateways, each link is idle most of the time.
constexpr std::string_view kManyGateways = R"(
  min_entry_routers = 12
  regions.east = { hosts = { gen1 = 4, gen3 = 2 }, rate = 450, rtt_ms = { west = 60, europe = 75 } }
  regions.west = { hosts = { gen2 = 4, gen3 = 2 }, rate = 150, rtt_ms = { europe = 135 } }
  regions.europe = { hosts = { gen2 = 4, gen3 = 2 }, rate = 300 }
)";

INSTANTIATE_TEST_SUITE_P(, Stalls, ::testing::Values(kOneRegion, kThreeRegions, kManyGateways),
                         [](const auto& fleet) { return std::to_string(fleet.index); });

// No host answers, so the library's own timer ends the requests, just when its thread waits for a core.
TEST(StalledCaller, IsNotLateAtAShortDeadlineAfterOneWaitForACore) {
  Trial trial(Script(3400ms, "deadline_ms = 50\nregions.east = { hosts = { gen2 = 12 }, rate = 2000 }",
                     R"({ at_s = 3, do = "pause", role = "router" })"),
              {{.noise = {.stalls_per_second = 0}}});
  const auto callers = trial.run().fleet().MachinesOf(Kind::kUsers);
  trial.run().RunUntil(3045ms);
  for (const sim::Machine* caller : callers) trial.engine().Pause(caller->id());
  trial.run().RunUntil(3048500us);
  for (const sim::Machine* caller : callers) trial.engine().Resume(caller->id());
  trial.run().Finish();
  int ended = 0;
  for (const RecordRow& row : trial.records()) {
    ended += row.received >= 3045ms && row.received < 3049ms ? 1 : 0;
    EXPECT_LE(row.received - row.request.due, 50ms);
  }
  EXPECT_GT(ended, 3);
}

// Only the count is expected to fail: on some seeds, too few of the requests under way have their baseline by
// the pause. The limit on those is from journal/bugs/tests-of-one-seed-silence.md.
TEST(KnownBugOfHandOver, ABaselineWhoseFinalAnswerNeverComesLeavesRoomForAFreezeOfTheCaller) {
  int seeds_with_few = 0;
  Scenario scenario = Script(4s, "regions.east = { hosts = { gen2 = 12 }, rate = 600 }",
                             R"({ at_s = 3, do = "pause", role = "router" })");
  for (scenario.seed = 1; scenario.seed <= 64; ++scenario.seed) {
    SCOPED_TRACE(scenario.seed);
    Trial trial(scenario, {{.noise = {.stalls_per_second = 0}}});
    trial.run().Finish();
    int held = 0;
    for (const RecordRow& row : trial.records()) {
      if (row.outcome != RecordRow::Outcome::kAnswered || row.received < 3010ms) continue;
      ++held;
      EXPECT_LT(row.received - row.request.due, 171ms);
    }
    EXPECT_GT(held, 0);
    seeds_with_few += held > 10 ? 0 : 1;
  }
  EXPECT_LE(seeds_with_few, 43);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seeds_with_few, 0), "seeds_with_few");
}

}  // namespace
}  // namespace tariff::lab
