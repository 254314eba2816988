// A policy that lists cells, and nodes that are started with only a cell's name.
#include "failures/reshaping.h"
#include "tariff/economy/random.h"

namespace tariff::lab {
namespace {

constexpr int kNorth = 2;
const std::string kTwoCellsEach = "cell_hosts = 3" + std::string(R"(
    regions.east = { hosts = { gen2 = 6 }, rate = 200, rtt_ms = { west = 40, north = 30 } }
    regions.west = { hosts = { gen2 = 6 }, rate = 200, rtt_ms = { north = 50 } }
    regions.north = { hosts = { gen2 = 6 }, rate = 200 })");
constexpr double kBudget = 7;

sim::Options Listed(double budget = kBudget) {
  sim::Options options =
      WithFirstPolicy([budget](wire::Policy& policy) { policy.set_fleet_budget_lanes(budget); });
  options.parts.needs_cells = true;
  options.parts.matcher = [](MatcherConfig config, Network& network) {
    config.region = config.name = "";
    config.advertise = "nowhere:1";
    return MakeMatcher(std::move(config), network);
  };
  return options;
}

TEST(ListedCells, GiveAMatcherItsRegionAndAddressWhicheverCoordinatorItDials) {
  const Scenario scenario = Script(8s, kTwoCellsEach);
  sim::Options options = Listed();
  options.parts.matcher = [make = options.parts.matcher, layout = Layout(scenario)](MatcherConfig config,
                                                                                    Network& network) {
    config.coordinators = layout.Addresses(layout.Find(Kind::kCoordinator, kEast));
    return make(std::move(config), network);
  };
  Reshaping trial(scenario, options);
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(2s), 0);
  for (const int region : {kEast, kWest, kNorth}) EXPECT_GT(trial.Lanes(5s, 8s, region), kBudget / 5);
  EXPECT_LE(trial.MostLanes(0s, 8s), 1.05 * kBudget);
}

TEST(ListedCells, OneThatIsDrainedTakesItsHostsOutAndNoOthers) {
  for (const int drained : {0, 1}) {
    Reshaping trial(Script(12s, kTwoCellsEach), Listed());
    trial.Until(4s);
    trial.Edit([&](wire::Policy& policy) { policy.add_drained(trial.cell(drained).name); });
    trial.Finish();
    int others = 0;
    for (const NodeId host : trial.cell(drained).hosts) EXPECT_EQ(trial.Answers(host, 5200ms, 12s), 0);
    for (const NodeId host : trial.cell(1 - drained).hosts) others += trial.Answers(host, 9s, 12s);
    EXPECT_GT(others, 300);
    EXPECT_EQ(trial.Unanswered(2s), 0);
  }
}

// That cell has both the working matcher and its standby. Lists drop nobody in their first 10 s.
TEST(ListedCells, ALoneRegionServesWhileItsHostsLeaveDrainedMatchers) {
  for (const Duration at : {4s, 13s}) {
    SCOPED_TRACE(Seconds(at));
    Reshaping trial(Script(at + 10s, "cell_hosts = 3\nregions.east = { hosts = { gen2 = 6 }, rate = 200 }"),
                    Listed(kBudget / 3));
    trial.Until(at);
    trial.Edit([&](wire::Policy& policy) { policy.add_drained(trial.cell(1).name); });
    trial.Finish();
    for (const NodeId matcher : trial.cell(1).matchers)
      EXPECT_EQ(trial.Metric(matcher, "tariff_matcher_attached_hosts"), 0);
    EXPECT_LE(trial.MostLanes(2s, at + 10s), 1.05 * kBudget / 3);
    EXPECT_EQ(trial.Unanswered(2s), 0);
  }
}

TEST(ListedCells, OneThatNeverStartsTakesNothing) {
  Reshaping trial(Script(12s, kTwoCellsEach), Listed());
  trial.Until(3s);
  trial.Edit([](wire::Policy& policy) {
    wire::Policy::Cell& added = *policy.add_cells() = policy.cells(0);
    added.set_name("unborn");
    added.set_matchers(0, "nowhere:1");
    added.set_matchers(1, "nowhere:2");
    added.mutable_pools(0)->set_first(6);
  });
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(2s), 0);
  EXPECT_GT(trial.Lanes(8s, 12s), 0.95 * kBudget);
}

void EditAtRandom(Random& random, const wire::Policy& first, wire::Policy& policy) {
  const auto below = [&](int count) { return static_cast<int>(random.Next() % count); };
  const auto pool = [&](int cell) -> wire::Policy::Pool& {
    return *policy.mutable_cells(cell)->mutable_pools(0);
  };
  const int cell = below(policy.cells_size());
  const std::string region = policy.cells(cell).region();
  switch (below(6)) {
    case 0:
      return policy.mutable_regions()->SwapElements(0, below(policy.regions_size()));
    case 1:
      return pool(cell).set_count(1 + below(pool(cell).count()));
    case 2:
      if (policy.cells_size() > 2) policy.mutable_cells()->DeleteSubrange(cell, 1);
      return;
    case 3:
      // The first cell of a region takes numbers from the second.
      if (cell == 0 || policy.cells(cell - 1).region() != region || pool(cell).count() < 2) return;
      pool(cell).set_first(pool(cell).first() + 1);
      pool(cell).set_count(pool(cell).count() - 1);
      return pool(cell - 1).set_count(pool(cell).first() - pool(cell - 1).first());
    case 4: {
      if (region != "north" || policy.cells(0).region() == region) return;
      auto& cells = *policy.mutable_cells();
      cells.erase(std::ranges::find(cells, region, &wire::Policy::Cell::region), cells.end());
      auto& regions = *policy.mutable_regions();
      regions.erase(std::ranges::find(regions, region, &wire::Policy::Region::name));
      for (wire::Policy::Region& other : regions) other.mutable_rtt_ms()->erase(region);
      return;
    }
    default:
      policy = first;
  }
}

class RandomReshaping : public ::testing::TestWithParam<int> {};

TEST_P(RandomReshaping, KeepsTheBudgetAndLeavesNothingBehind) {
  Scenario scenario = Script(28s, kTwoCellsEach);
  scenario.seed = GetParam();
  Reshaping trial(scenario, Listed());
  const wire::Policy first = trial.newest().policy();
  Random random(Random::Mix(scenario.seed));
  trial.Until(3s);
  const NodeId matcher = trial.cell(static_cast<int>(random.Next() % 6)).matchers[random.Next() % 2];
  trial.engine().Kill(matcher);
  if (scenario.seed % 2 == 0) {
    trial.CutOffCell(static_cast<int>(random.Next() % 6));
  } else {
    trial.CutOff(kNorth);
  }
  for (Duration at = 5s; at < 15s; at += 1500ms) {
    trial.Until(at);
    trial.Edit([&](wire::Policy& policy) { EditAtRandom(random, first, policy); });
  }
  trial.Until(16s);
  trial.Partition({});
  trial.engine().Start(matcher);
  trial.Edit([&](wire::Policy& policy) { policy = first; });
  trial.run().Finish();
  EXPECT_LE(trial.MostLanes(2s, 28s), 1.05 * kBudget);
  EXPECT_EQ(trial.Unanswered(24s), 0);
  EXPECT_GT(trial.Lanes(25s, 28s), 0.85 * kBudget);
}

INSTANTIATE_TEST_SUITE_P(, RandomReshaping, ::testing::Range(1, 13));

}  // namespace
}  // namespace tariff::lab
