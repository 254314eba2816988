// A cap that is ample for the baselines, but a sliver of each lane and each host.
#include "absl/strings/str_format.h"
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

// By hosts, their lanes, and the hosts of a cell.
class Slivers : public testing::TestWithParam<std::tuple<int, int, int>> {};

// A baseline is one call of about 30 ms, so all of them take 0.6 lanes.
TEST_P(Slivers, ServeBaselinesThatFitTheCap) {
  const auto [hosts, lanes, cell_hosts] = GetParam();
  for (const bool from_the_start : {false, true}) {
    SCOPED_TRACE(from_the_start);
    const auto cap = [](wire::Policy& policy) { policy.set_fleet_budget_lanes(4); };
    Reshaping trial(Script(14s, absl::StrFormat(R"(cell_hosts = %d
        classes.wide = { lanes = %d, call_us = 27000, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
        regions.east = { hosts = { wide = %d }, rate = 20 })",
                                                cell_hosts, lanes, hosts)),
                    from_the_start ? WithFirstPolicy(cap) : sim::Options());
    trial.Until(4s);
    if (!from_the_start) trial.Edit(cap);
    trial.Finish();
    EXPECT_EQ(trial.Unanswered(1s), 0);
    EXPECT_LE(trial.MostLanes(5s, 14s), 1.05 * 4);
    EXPECT_LE(trial.Figure("host_allowance_peak"), 1.05);
  }
}

INSTANTIATE_TEST_SUITE_P(, Slivers,
                         testing::Values(std::tuple(2, 64, 100), std::tuple(8, 64, 100),
                                         std::tuple(40, 8, 100), std::tuple(80, 1, 100),
                                         std::tuple(16, 64, 4)));

}  // namespace
}  // namespace tariff::lab
