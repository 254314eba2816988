// A cheap region's own users return while no plan can follow.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(Recall, WorksWhileTheRegionsOwnGatewaysUseTheStandby) {
  Trial trial(Script(9s, R"(
      regions.east = { hosts = { gen2 = 16 }, rate = [[6, 100], [6.2, 1000]], rtt_ms = { west = 30 } }
      regions.west = { hosts = { gen2 = 16 }, rate = 1000 })",
                     R"({ at_s = 4, do = "kill", role = "control" })"));
  trial.run().RunUntil(4s);
  const NodeId owner = trial.Find(Kind::kMatcher);
  const std::array gateways = {trial.Find(Kind::kGateway, 0), trial.Find(Kind::kGateway, 1)};
  trial.engine().paths().SetDelay(
      [=](sim::MachineId from, sim::MachineId to, sim::Instant, const sim::Packet&) {
        return from == owner && std::ranges::count(gateways, to) > 0 ? 25ms : 0ms;
      });
  trial.FinishAndCheck();
  const auto imports = [&](Duration from) {
    const Series::Point east = trial.Sum(from, from + 1s, kEast);
    return east.inflow - east.offered;
  };
  EXPECT_GT(imports(5s), 250);
  EXPECT_LT(imports(8s), 60);
}

}  // namespace
}  // namespace tariff::lab
