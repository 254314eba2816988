// A region's coordinators lose their colleagues, but not the store.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kTwoRegions = R"(
  regions.east = { hosts = { gen2 = 6 }, rate = 300, rtt_ms = { west = 40 } }
  regions.west = { hosts = { gen2 = 6 }, rate = 300 }
)";

class SplitControl : public ::testing::TestWithParam<std::string_view> {};

TEST_P(SplitControl, HidesNoRouterAndKeepsNoRestartedOneFromServing) {
  Trial trial(Script(20s, GetParam(), R"({ at_s = 7, do = "budget", value = 0.8 })"));
  trial.run().RunUntil(3s);
  const Layout& layout = trial.run().fleet().layout();
  trial.engine().paths().SetLoss([&](sim::MachineId from, sim::MachineId to) {
    if (std::max(from, to) >= layout.size()) return 0.0;
    const Node& one = layout.nodes[from];
    const Node& other = layout.nodes[to];
    const bool colleagues = one.kind == Kind::kCoordinator && other.kind == Kind::kCoordinator;
    return colleagues && (one.region == kWest) != (other.region == kWest) ? 1.0 : 0.0;
  });
  trial.run().RunUntil(11s);
  const wire::FleetStatus status = trial.Status();
  for (const auto& laggard : status.laggards())
    EXPECT_THAT(laggard.name(), ::testing::HasSubstr("coordinator"));
  for (const int seat : {0, 1}) {
    trial.engine().Kill(trial.Find(Kind::kMatcher, seat, kWest));
    trial.engine().Start(trial.Find(Kind::kMatcher, seat, kWest));
  }
  trial.run().Finish();
  EXPECT_GT(trial.Answers(trial.Find(Kind::kHost, 0, kWest), 16s, 20s), 0);
}

INSTANTIATE_TEST_SUITE_P(, SplitControl, ::testing::Values(kThreeRegions, kTwoRegions),
                         [](const auto& fleet) { return fleet.index == 0 ? "AThird" : "Half"; });

}  // namespace
}  // namespace tariff::lab
