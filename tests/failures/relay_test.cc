// Regions whose routers reach the coordinators through relays.
#include "absl/strings/str_format.h"
#include "failures/trial.h"
#include "lab/sim/control_load.h"

namespace tariff::lab {
namespace {

const std::string kRelayed =
    "cell_hosts = 3\nrelay_cells = 1\nmin_entry_routers = 4" + std::string(kThreeRegions);

TEST(Relays, CarryCutsDownAndReportsUpThoughAPairIsLost) {
  Trial trial(Script(9s, kRelayed, R"({ at_s = 4, do = "budget", value = 0.4 })"));
  trial.run().RunUntil(2s);
  for (const int number : {0, 1, 2}) trial.engine().Kill(trial.Find(Kind::kRelay, number));
  trial.run().RunUntil(7s);
  const wire::FleetStatus status = trial.Status();
  EXPECT_TRUE(status.in_force());
  EXPECT_EQ(status.laggard_count(), 0);
  EXPECT_NEAR(status.traffic().answers(), 900, 150);
  trial.FinishAndCheck();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_GT(Seconds(trial.Sum(8s, 9s).spend), 0.85 * 0.4 * 18);
}

TEST(Relays, RestartedNodesCatchUpThroughThemWithoutTheStore) {
  // With a coordinator of each region gone too, a read needs all that are left.
  for (const bool half_gone : {false, true}) {
    Trial trial(Script(7s, kRelayed, R"({ at_s = 2, do = "kill", role = "store" },
                                        { at_s = 4, for_s = 0.2, do = "kill", role = "router" })"));
    trial.run().RunUntil(3s);
    for (int region = 0; half_gone && region < 3; ++region)
      trial.engine().Kill(trial.Find(Kind::kCoordinator, 0, region));
    for (const NodeId relay : trial.run().fleet().layout().Find(Kind::kRelay)) {
      trial.engine().Kill(relay);
      trial.engine().Start(relay);
    }
    trial.Finish();
    EXPECT_EQ(trial.Unanswered(5s), 0) << half_gone;
    EXPECT_EQ(trial.Figure("host_version_reversions"), 0);
  }
}

// Half of its hosts are too few to bear witness.
TEST(Relays, NoRestartedMatcherServesOnARelaysWordAlone) {
  Trial trial(Script(7s, kRelayed, R"({ at_s = 4, for_s = 0.2, do = "kill", role = "router" },
                                      { at_s = 3.9, do = "kill", fraction = 0.5, region = "east" })"));
  trial.run().RunUntil(3900ms);
  for (const NodeId coordinator : trial.run().fleet().layout().Find(Kind::kCoordinator))
    trial.engine().Kill(coordinator);
  trial.run().RunUntil(6s);
  for (const int seat : {0, 1}) EXPECT_FALSE(trial.Serving(trial.Find(Kind::kMatcher, seat)));
}

nlohmann::ordered_json ControlFigures(int cells) {
  const Scenario scenario =
      Script(3s,
             absl::StrFormat("cell_hosts = 2\nrelay_cells = 16\nmin_entry_routers = %d\n"
                             "regions.east = { hosts = { gen2 = %d }, rate = %d }",
                             cells / 2, 2 * cells, 5 * cells),
             R"({ at_s = 1, do = "budget", value = 0.3 })");
  sim::ControlLoad load;
  sim::Options options;
  options.score = false;
  options.meter_control = true;
  sim::Simulation run(scenario, options, {&load});
  load.Begin(run.fleet());
  run.RunUntil(scenario.duration);
  load.End(scenario, run.fleet());
  run.Finish();
  return load.ToJson();
}

TEST(Growth, TenTimesTheCellsAtMostDoubleARoutersTrafficAndACoordinatorsLinks) {
  const nlohmann::ordered_json small = ControlFigures(16);
  const nlohmann::ordered_json large = ControlFigures(160);
  for (const auto& [role, figure] : {std::pair("gateway_bytes_per_s", "mean"),
                                     {"matcher_bytes_per_s", "mean"},
                                     {"busiest_coordinator", "network"}}) {
    EXPECT_LT(large[role][figure].get<double>(), 2 * small[role][figure].get<double>()) << role;
  }
  EXPECT_LT(large["change_to_last_host_ms"][0].get<double>(), 1000);
  EXPECT_LE(large["most_links_of_a_caller"].get<int>(), 16);
}

}  // namespace
}  // namespace tariff::lab
