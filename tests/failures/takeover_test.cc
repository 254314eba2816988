// A cell's owner that can reach fewer of its hosts than the standby can.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// Under a cap there are many plans, and each reaches the two matchers' beats at different times.
TEST(Takeover, TheStandbyKeepsACellThroughNewVersionsWhileTheOwnerLacksMostHosts) {
  for (uint64_t seed = 6056; seed < 6060; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario =
        Script(8s, "fleet_budget = 0.5\nregions.east = { hosts = { gen2 = 12 }, rate = 900 }");
    scenario.seed = seed;
    Trial trial(scenario);
    trial.run().RunUntil(3s);
    const Cell& cell = trial.run().fleet().layout().cells[0];
    const auto is_cut = [&cell](sim::MachineId matcher, sim::MachineId host) {
      return matcher == cell.matchers[0] && std::count(cell.hosts.begin() + 1, cell.hosts.end(), host) > 0;
    };
    trial.engine().paths().SetDelay(
        [=](sim::MachineId from, sim::MachineId to, sim::Instant, const sim::Packet&) {
          return is_cut(from, to) || is_cut(to, from) ? Duration(60s) : Duration{};
        });
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(), 0);
  }
}

}  // namespace
}  // namespace tariff::lab
