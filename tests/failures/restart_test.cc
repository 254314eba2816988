// How soon hosts and matchers that have been restarted serve again.
#include <gtest/gtest-spi.h>

#include <array>
#include <set>

#include "absl/strings/str_format.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

Scenario AllHostsRestart(double rate, double down_s) {
  return Script(8s, absl::StrFormat("regions.east = { hosts = { gen2 = 6 }, rate = %f, budget = 0.5 }", rate),
                absl::StrFormat(R"({ at_s = 3, do = "kill", for_s = %f })", down_s));
}

class DialCounter final : public Network {
 public:
  LinkId Dial(const std::string& address) override {
    // An attempt on a coordinator that is down costs only a packet.
    dials += address.find("matcher") != std::string::npos ? 1 : 0;
    return inner->Dial(address);
  }
  void Send(LinkId link, wire::Message&& message) override { inner->Send(link, std::move(message)); }
  void SendState(LinkId link, const SnapshotPtr& snapshot) override { inner->SendState(link, snapshot); }
  void Close(LinkId link) override { inner->Close(link); }

  Network* inner = nullptr;
  int dials = 0;
};

TEST(Restart, HostsDoNotDialAgainWhileTheirMatchersHaveNoVersion) {
  std::array<DialCounter, 6> counters;
  sim::Options options;
  options.parts.host = [&](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                           Ledger* ledger) {
    DialCounter& counter = counters.at(config.number);
    counter.inner = &network;
    return MakeHost(std::move(config), counter, ranker, lanes, ledger);
  };
  Trial trial(Script(16s, kOneRegion, R"(
      { at_s = 1, for_s = 11, do = "kill", role = "control" },
      { at_s = 2, for_s = 1, do = "kill", role = "router" })"),
              options);
  trial.run().RunUntil(4s);
  counters[0].dials = 0;
  trial.run().RunUntil(11s);
  EXPECT_EQ(counters[0].dials, 0);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(15s), 0);
}

TEST(Restart, HostsThatHaveLongHadNoWorkServeAtOnce) {
  Trial trial(AllHostsRestart(300, 2));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(4900ms), 0);
}

TEST(Restart, HostsThatHaveJustWorkedFirstPayForIt) {
  Trial trial(AllHostsRestart(1200, 0.01));
  trial.run().RunUntil(3100ms);
  EXPECT_FALSE(trial.Serving(trial.Find(Kind::kHost)));
  trial.run().RunUntil(3200ms);
  EXPECT_TRUE(trial.Serving(trial.Find(Kind::kHost)));
  trial.Finish();
  EXPECT_LE(trial.Figure("host_spend_peak"), 1.05);
  EXPECT_LE(trial.Figure("host_allowance_peak"), 1.05);
  EXPECT_LE(trial.Figure("region_spend_peak"), 1.05);
}

TEST(KnownBugOfRestarts, WithoutTheStoreAMatcherGetsNoLeaseFromHalfOfTheCoordinators) {
  Trial trial(Script(14s, "regions.east = { hosts = { gen2 = 6 }, rate = 150, budget = 0.5 }", R"(
      { at_s = 2, do = "kill", role = "store" },
      { at_s = 3, do = "pause", role = "all", fraction = 0.5 },
      { at_s = 4, for_s = 5, do = "kill", role = "router" })"));
  trial.Finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.Unanswered(9700ms), 0), "Unanswered");
}

TEST(Restart, AMatcherThatIsSilentMayHaveFedTheHost) {
  Trial trial(AllHostsRestart(300, 2));
  trial.run().RunUntil(4s);
  trial.engine().Pause(trial.Find(Kind::kMatcher, 1));
  // A read would settle it.
  for (const int index : {0, 1}) trial.engine().Kill(trial.Find(Kind::kCoordinator, index));
  trial.run().RunUntil(5300ms);
  EXPECT_FALSE(trial.Serving(trial.Find(Kind::kHost)));
  trial.run().Finish();
}

TEST(Restart, ARegionsBudgetMovesThoughItsCoordinatorsFailWithItsHosts) {
  Trial trial(Script(12s, R"(fleet_budget = 0.2
      regions.east = { hosts = { gen2 = 10 }, rate = 450, rtt_ms = { west = 20 } }
      regions.west = { hosts = { gen2 = 10 }, rate = 450 })",
                     R"(
      { at_s = 5, do = "kill", role = "host", region = "west" },
      { at_s = 5, do = "kill", role = "control", region = "west" })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(8s), 0);
}

TEST(Restart, ARegionsBudgetMovesThoughTheOtherCoordinatorsHaveRestartedSinceItsOwnFailed) {
  Trial trial(Script(15s, R"(fleet_budget = 0.2
      regions.east = { hosts = { gen2 = 10 }, rate = 450, rtt_ms = { west = 20 } }
      regions.west = { hosts = { gen2 = 10 }, rate = 450 })",
                     R"(
      { at_s = 4, do = "kill", role = "control", region = "west" },
      { at_s = 5, for_s = 0.2, do = "kill", role = "control", region = "east" },
      { at_s = 8, do = "kill", role = "host", region = "west" })"));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(11s), 0);
}

TEST(Restart, ABudgetMovesWhileOneCoordinatorOfEachRegionIsDown) {
  Trial trial(Script(14s, R"(fleet_budget = 0.2
      regions.east = { hosts = { gen2 = 10 }, rate = 450, rtt_ms = { west = 20 } }
      regions.west = { hosts = { gen2 = 10 }, rate = 450 })",
                     R"(
      { at_s = 3, do = "kill", role = "control", fraction = 0.5 },
      { at_s = 7, do = "budget", region = "west", value = 0.05 })"));
  trial.run().RunUntil(11s);
  EXPECT_GT(trial.Metric(trial.Find(Kind::kHost), "tariff_host_allowance"), 0.3);
  trial.FinishAndCheck();
}

TEST(Restart, MeanwhileRefusalsSayThatThereIsNoHost) {
  std::set<v1::Refusal::Reason> reasons;
  sim::Options options;
  options.on_response = [&](const Request& request, Duration, const v1::RankResponse& response) {
    if (request.due > 3100ms && request.due < 4700ms) reasons.insert(response.refusal().reason());
  };
  Trial trial(AllHostsRestart(300, 2), options);
  trial.run().Finish();
  EXPECT_THAT(reasons, ::testing::ElementsAre(v1::Refusal::NO_HOST));
}

// A matcher, a gateway and two hosts sleep through a change, and wake with nobody left who could pass it on.
TEST(AStoppedMatcher, AnswersNothingOnTheVersionThatItSleptOn) {
  Trial trial(Script(10s, kOneRegion, R"({ at_s = 1, for_s = 5, do = "pause", role = "all", fraction = 0.3 },
                                         { at_s = 3, do = "policy", disabled = ["rerank"] })"));
  trial.run().RunUntil(5900ms);
  const Version changed = trial.run().fleet().store().newest()->version();
  std::vector<NodeId> killed;
  for (const Kind kind : {Kind::kCoordinator, Kind::kMatcher, Kind::kGateway}) {
    for (const NodeId node : {trial.Find(kind, 0), trial.Find(kind, 1)}) {
      if (kind == Kind::kCoordinator || trial.Metric(node, "tariff_version") == Number(changed))
        killed.push_back(node);
    }
  }
  ASSERT_EQ(killed.size(), 4);
  for (const NodeId node : killed) trial.engine().Kill(node);
  trial.run().RunUntil(8s);
  for (const NodeId node : killed) trial.engine().Start(node);
  trial.Finish();
  EXPECT_EQ(trial.Figure("answers_with_stale_version"), 0);
  EXPECT_EQ(trial.Unanswered(9s), 0);
}

// In this run a plan, which idle hosts could wait for, comes between their hello and the end of their read.
TEST(Restart, HostsGetTheVersionThatTheirReadNames) {
  Scenario scenario =
      Script(10s, "regions.east = { hosts = { gen1 = 4, gen2 = 4, gen3 = 2 }, rate = 500 }", R"(
      { at_s = 2.36, for_s = 1.191, do = "kill", role = "host" },
      { at_s = 2.38, for_s = 4.567, do = "pause", role = "router", fraction = 0.5, pick = 4218345176 })");
  scenario.seed = 60572;
  sim::Options options;
  options.machines = sim::Machines::kFree;
  options.noise.stalls_per_second = 0.05;
  Trial trial(scenario, options);
  trial.Finish();
  EXPECT_EQ(trial.Figure("host_version_reversions"), 0);
  EXPECT_EQ(trial.Unanswered(4s), 0);
}

TEST(AStoppedMatcher, ServesWithoutCoordinatorsIfNoHostIsAhead) {
  Trial trial(Script(8s, kOneRegion, R"({ at_s = 2, do = "kill", role = "control" },
                                        { at_s = 3, for_s = 2, do = "pause", role = "router" })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(5600ms), 0);
}

}  // namespace
}  // namespace tariff::lab
