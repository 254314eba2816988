// What a gateway's peers cost it when they stall or restart.
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

TEST(Neighbours, ARegionThatKeepsStallingRefusesLittleOfAQuietOnesTraffic) {
  Trial trial(Script(
      5s, R"(
      deadline_ms = 50
      classes.card = { lanes = 8, speed = { light = 10, medium = 10, large = 10, rerank = 10 } }
      regions.east = { hosts = { card = 1 }, rate = 4000, rtt_ms = { west = 4 } }
      regions.west = { hosts = { card = 3 }, rate = 1000 })",
      R"({ at_s = 1.5, do = "stall", role = "machine", region = "west", length_ms = [6, 60], share = 0.55 })"));
  trial.run().Finish();
  EXPECT_LT(trial.Sum(2s, 5s, kEast).refused, 0.025 * 4000 * 3);
}

TEST(Neighbours, AGatewayThatStopsAsSoonAsTheOtherHasRestartedRefusesNothing) {
  Reshaping trial(Script(9s, kOneRegion));
  const std::vector<NodeId> gateways = trial.All(Kind::kGateway);
  trial.Until(1s);
  for (size_t turn = 0; turn < 6; ++turn) {
    const NodeId gateway = gateways[turn % gateways.size()];
    trial.Stop({gateway});
    trial.Until(trial.run().now() + 40ms * turn);
    trial.Start({gateway});
    while (!trial.Serving(gateway) && trial.run().now() < 8s) trial.Until(trial.run().now() + 1ms);
  }
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
}

}  // namespace
}  // namespace tariff::lab
