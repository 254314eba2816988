// Requests that have little time, or that a second fault strikes.
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <vector>

#include "absl/strings/str_cat.h"
#include "failures/other_seeds.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// There is time to go from europe to east twice, but not to wait out a patience in between.
constexpr std::string_view kFarEurope = R"(
  regions.east = { hosts = { gen2 = 12 }, rate = 300, rtt_ms = { europe = 75 } }
  regions.europe = { hosts = { gen2 = 6 }, rate = 600 }
)";

TEST(SecondFault, OnRequestsThatAreAlreadyAbroadCostsNoAnswer) {
  for (const std::string lost : {"all", "host"}) {
    for (const std::string second : {"pause", "kill"}) {
      SCOPED_TRACE(absl::StrCat(lost, " ", second));
      Trial trial(Script(8s, kFarEurope,
                         absl::StrCat(R"({ at_s = 2, do = "kill", region = "europe", role = ")", lost, R"(" },
                             { at_s = 6, role = "router", region = "east", fraction = 0.5, do = ")",
                                      second, R"(" })")));
      trial.FinishAndCheck();
      EXPECT_EQ(trial.Unanswered(), 0);
    }
  }
}

// What the hosts' lanes ran.
class LaneLog final : public RunSink {
 public:
  bool FirstRanIn(const Request& request, int region) const {
    const auto first = std::ranges::find(grants_, request.id, &GrantRow::request_id);
    return first != grants_.end() && first->host.region == region;
  }

 private:
  void Add(const RecordRow& /*row*/) override {}
  void Add(const GrantRow& row) override { grants_.push_back(row); }
  void Add(const ChangeRow& /*row*/) override {}
  void Add(const VictimRow& /*row*/) override {}

  std::vector<GrantRow> grants_;
};

// Only requests that europe's gateways had already sent abroad are excused, since they have no time to go
// again. A baseline is due back from east after 80 ms, and from central after 100.
TEST(SecondFault, ThatClosesTheNearestRegionAsTheFirstStrikesCostsNoAnswer) {
  constexpr int kCentral = 1;
  Scenario scenario = Script(6s, R"(
      regions.east = { hosts = { gen2 = 6 }, rate = 300, rtt_ms = { central = 25, europe = 75 } }
      regions.central = { hosts = { gen2 = 12 }, rate = 300, rtt_ms = { europe = 95 } }
      regions.europe = { hosts = { gen2 = 6 }, rate = 300 })",
                             R"({ at_s = 4, do = "pause", role = "all", region = "europe" },
                                { at_s = 4, do = "pause", role = "all", region = "east" })");
  for (scenario.seed = 1; scenario.seed <= 12; ++scenario.seed) {
    SCOPED_TRACE(scenario.seed);
    LaneLog lanes;
    Trial trial(scenario, {}, &lanes);
    trial.FinishAndCheck({"refused_by_worst_fault"});
    for (const RecordRow& row : trial.records()) {
      if (row.outcome == RecordRow::Outcome::kAnswered) continue;
      SCOPED_TRACE(Millis(row.request.due));
      EXPECT_EQ(row.outcome, RecordRow::Outcome::kRefused);
      EXPECT_EQ(row.request.origin, 2);
      EXPECT_LT(row.request.due, 4s);
      EXPECT_TRUE(row.request.due > 3920ms ||
                  (row.request.due > 3900ms && lanes.FirstRanIn(row.request, kCentral)));
    }
  }
}

// A baseline takes 3 ms on gen2 and up to 5.1 ms on gen1, and the way leaves 10.
Scenario LossOfTheNearRoom() {
  return Script(10s, R"(
      deadline_ms = 60
      regions.east = { hosts = { gen1 = 6, gen2 = 8 }, rate = 400, rtt_ms = { west = 50 } }
      regions.west = { hosts = { gen2 = 6 }, rate = 300 })",
                R"({ at_s = 3, do = "kill", role = "all", region = "west" })");
}

TEST(KnownBugOfChance, ASingleFaultNowAndThenCostsARequestThatHadTimeForAnotherWay) {
  const sim::Options ideal{{.noise = {.stalls_per_second = 0}, .machines = sim::Machines::kFree}};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(RefusedOnOtherSeeds(LossOfTheNearRoom(), ideal), 0), "RefusedOn");
}

TEST(ShortDeadline, RoomFarAwayIsUsed) {
  Trial trial(LossOfTheNearRoom(), {{.noise = {.stalls_per_second = 0}}});
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
}

// Through the nearest gateway, the only hosts are 57 ms away.
TEST(ShortDeadline, AClientPicksTheGatewayWithTheShortestWayToAHost) {
  Trial trial(Script(8s, R"(
      deadline_ms = 60
      regions.east = { hosts = { gen2 = 4 }, rate = 100, rtt_ms = { west = 40, north = 17 } }
      regions.west = { hosts = { gen2 = 4 }, rate = 200, rtt_ms = { north = 45 } }
      regions.north = { hosts = { gen2 = 12 }, rate = 100 })",
                     R"({ at_s = 2, do = "kill", role = "all", region = "west" },
                        { at_s = 2, do = "kill", region = "east" })"),
              {{.noise = {.stalls_per_second = 0}}});
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(2200ms), 0);
}

// Restarted hosts wait before they serve, and their allowance must not be lent out meanwhile.
TEST(ShortDeadline, ACellThatReturnsUnderACapHasRoomForItsBaselines) {
  // Whatever the phase of the planner's rounds.
  for (Duration back = 5s; back < 7s; back += 250ms) {
    SCOPED_TRACE(Seconds(back));
    Trial trial(Script(8s, R"(
        deadline_ms = 60
        fleet_budget = 0.54
        regions.near = { hosts = { gen2 = 14 }, rate = 700, rtt_ms = { far = 45 } }
        regions.far = { hosts = { gen2 = 7 }, rate = 400 })",
                       absl::StrCat(R"({ at_s = 3, do = "kill", region = "far", for_s = )",
                                    Seconds(back - 3s), " }")),
                {{.noise = {.stalls_per_second = 0}}});
    trial.run().RunUntil(back + 450ms);
    // The baselines take 0.17 of each host. The cap pays for a crew of five, and the others are parked.
    double allowances = 0;
    int parked = 0;
    for (int host = 0; host < 7; ++host) {
      const double allowance = trial.Metric(trial.Find(Kind::kHost, host, 1), "tariff_host_allowance");
      allowances += allowance;
      if (allowance == 0) {
        ++parked;
      } else {
        EXPECT_GT(allowance, 0.2) << "host " << host;
      }
    }
    EXPECT_LE(parked, 2);
    EXPECT_GT(allowances, 7 * 0.2);
    trial.FinishAndCheck();
    EXPECT_EQ(trial.Unanswered(4s), 0);
  }
}

TEST(SustainedOverload, EndsRequestsWellBeforeTheirDeadline) {
  Trial trial(Script(6s, "regions.east = { hosts = { gen2 = 2 }, rate = [[2, 100], [2.1, 1200]] }"));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Unanswered(3s), 1000);
  EXPECT_EQ(std::ranges::count_if(trial.records(),
                                  [](const RecordRow& row) {
                                    return row.request.due > 3s && row.received - row.request.due > 168ms;
                                  }),
            0);
}

// Whatever the phase of TCP's back-off and of the beats, and though some of the hosts never return.
TEST(OnlyCell, ServesWithinASecondOfItsHostsReturning) {
  Trial trial(Script(60s, kOneRegion, R"({ at_s = 1, do = "kill", fraction = 0.3 })"));
  const NodeId first_host = trial.Find(Kind::kHost);
  std::vector<Duration> healed;
  for (Duration cut = 300ms; cut < 2500ms; cut += 170ms) {
    trial.run().RunUntil(trial.run().now() + 2s);
    trial.engine().paths().SetLoss([first_host](sim::MachineId from, sim::MachineId to) {
      const auto is_host = [&](NodeId node) { return node >= first_host && node < first_host + 6; };
      return is_host(from) || is_host(to) ? 1.0 : 0.0;
    });
    trial.run().RunUntil(trial.run().now() + cut);
    trial.engine().paths().SetLoss(nullptr);
    healed.push_back(trial.run().now());
  }
  trial.run().Finish();
  for (const Duration at : healed) {
    EXPECT_TRUE(std::ranges::none_of(trial.records(), [&](const RecordRow& row) {
      return row.outcome != RecordRow::Outcome::kAnswered && row.request.due > at + 900ms &&
             row.request.due < at + 1800ms;
    })) << Seconds(at);
  }
}

}  // namespace
}  // namespace tariff::lab
