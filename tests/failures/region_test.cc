// Regions and links that go and come back.
#include "absl/strings/str_cat.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(RegionLoss, AtOnceGraduallyOrOneWayEndsAlike) {
  const std::vector<std::string> ways = {
      R"({ at_s = 4, do = "kill", role = "all", region = "west" })",
      R"({ at_s = 4, do = "pause", role = "all", region = "west" })",
      R"({ at_s = 4, do = "isolate", from = "everyone", role = "all", region = "west", direction = "in" })",
      R"({ at_s = 4, do = "isolate", from = "everyone", role = "all", region = "west", direction = "out" })",
      R"({ at_s = 4, do = "pause", role = "host", region = "west" })",
      R"({ at_s = 2, do = "kill", region = "west", fraction = 0.25 },
         { at_s = 3, do = "kill", region = "west", fraction = 0.75 },
         { at_s = 4, do = "kill", region = "west" })"};
  std::optional<double> first;
  for (const std::string& way : ways) {
    SCOPED_TRACE(way);
    Trial trial(Script(10s, kThreeRegions, way));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(), 0);
    EXPECT_EQ(trial.Sum(5s, 10s, kWest).inflow, 0);
    const double lift = trial.Lift(6s, 10s);
    EXPECT_NEAR(lift / first.value_or(lift), 1, 0.04);
    first = first.value_or(lift);
  }
}

TEST(RegionLoss, SurvivorsTightenWithoutTheControlPlane) {
  Trial trial(Script(10s, kThreeRegions, R"(
      { at_s = 4, do = "kill", role = "control" }, { at_s = 4, do = "kill", role = "store" },
      { at_s = 5, do = "isolate", from = "everyone", role = "all", region = "west" })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(trial.Sum(6s, 7s).MeanPrice(), 1.25 * trial.Sum(3s, 5s).MeanPrice());
  EXPECT_GT(trial.Figure("worst_3s_share"), 0.9);
}

TEST(RegionLoss, TheReturningRegionIsNotFloodedAndReachesItsFullShare) {
  for (const std::string fault : {R"("kill")", R"("pause")", R"("isolate", from = "everyone")"}) {
    SCOPED_TRACE(fault);
    Trial trial(
        Script(18s, kThreeRegions,
               absl::StrCat(R"({ at_s = 3, for_s = 5, role = "all", region = "west", do = )", fault, "}")));
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(), 0);
    const auto share = [&](Duration from, Duration to) {
      return 3 * static_cast<double>(trial.Sum(from, to, kWest).inflow) /
             static_cast<double>(trial.Sum(from, to).inflow);
    };
    for (Duration at = 8s; at < 18s; at += 1s) EXPECT_LT(share(at, at + 1s), 1.2) << Seconds(at);
    EXPECT_GT(share(14s, 18s), 0.9);
  }
}

// East fits 1,800 baselines a second, which is less than the cut-off gateway alone is sent.
TEST(RegionLoss, AGatewayThatIsCutOffLeavesTheOverflowToAnother) {
  Trial trial(Script(12s, R"(
      regions.east = { hosts = { gen2 = 6 }, rate = [[2, 300], [4, 4000]], rtt_ms = { west = 30 } }
      regions.west = { hosts = { gen2 = 24 }, rate = 300 })",
                     R"({ at_s = 6, for_s = 4, do = "isolate", from = "other_regions", role = "router", )"
                     R"(region = "east", fraction = 0.5 })"));
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
}

// Whatever the phase of TCP's back-off and of the beats.
TEST(SilentLink, CostsNoAnswerAndIsBackWithinASecondOfHealing) {
  for (const Kind kind : {Kind::kHost, Kind::kMatcher, Kind::kGateway}) {
    Trial trial(Script(60s, "regions.east = { hosts = { gen2 = 3 }, rate = 150 }"));
    const char* answers = kind == Kind::kHost      ? "tariff_host_answers_total"
                          : kind == Kind::kMatcher ? "tariff_matcher_answers_total"
                                                   : "tariff_gateway_answers_total";
    for (const Duration cut : {100ms, 700ms, 1500ms, 7000ms}) {
      for (const auto& [in, out] : {std::pair(true, true), {true, false}, {false, true}}) {
        trial.run().RunUntil(trial.run().now() + 1370ms);
        // Of the matchers, it is the one that feeds the hosts.
        const bool second =
            kind == Kind::kMatcher && trial.Metric(trial.Find(kind), "tariff_open_requests") == 0;
        const NodeId victim = trial.Find(kind, second ? 1 : 0);
        trial.engine().paths().SetLoss([victim, in = in, out = out](sim::MachineId from, sim::MachineId to) {
          return (out && from == victim) || (in && to == victim) ? 1.0 : 0.0;
        });
        trial.run().RunUntil(trial.run().now() + cut);
        trial.engine().paths().SetLoss(nullptr);
        SCOPED_TRACE(testing::Message() << answers << " " << Millis(cut) << " " << in << out);
        const auto after = [&](Duration wait) {
          trial.run().RunUntil(trial.run().now() + wait);
          return std::pair(trial.Metric(victim, answers), trial.Metric(victim, "tariff_open_requests"));
        };
        // By then, all that it held before the healing is past its deadline.
        const auto old_work_ended = after(200ms);
        const auto before = after(700ms);
        const auto last = after(100ms);
        // Hosts that have left a matcher stay away. It must be able to feed them all, which the next cut
        // needs.
        if (kind == Kind::kMatcher && trial.Metric(victim, "tariff_matcher_attached_hosts") == 0) {
          EXPECT_EQ(trial.Metric(victim, "tariff_matcher_usable_hosts"), 3);
          continue;
        }
        EXPECT_GT(last.first, old_work_ended.first);
        // One deep request can hold a lane for all of the last 100 ms, so taking more work counts too.
        EXPECT_GT(last, before);
      }
    }
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(), 0);
  }
}

TEST(Addresses, TheFirstOfEveryListCanBeGoneForGood) {
  Trial trial(Script(10s, kThreeRegions, R"({ at_s = 5, do = "budget", region = "east", value = 0.5 })"));
  for (const Kind kind : {Kind::kStore, Kind::kCoordinator, Kind::kMatcher, Kind::kGateway}) {
    trial.engine().Pause(trial.Find(kind));
  }
  trial.run().RunUntil(3s);
  const std::vector<NodeId> restarted = {trial.Find(Kind::kCoordinator, 1), trial.Find(Kind::kMatcher, 1),
                                         trial.Find(Kind::kGateway, 1), trial.Find(Kind::kHost)};
  for (const NodeId node : restarted) {
    trial.engine().Kill(node);
    trial.engine().Start(node);
  }
  trial.run().RunUntil(5s);
  for (const NodeId node : restarted) EXPECT_TRUE(trial.Serving(node)) << node;
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(trial.Answers(trial.Find(Kind::kHost), 4s, 5s), 0);
  EXPECT_GT(trial.Answers(trial.Find(Kind::kHost), 8s, 10s), 0);
}

}  // namespace
}  // namespace tariff::lab
