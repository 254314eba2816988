// A shard's hosts stay together, or soon find each other again. journal/split-shards.md has the causes.
#include <algorithm>

#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

constexpr uint64_t kSeeds = 12;

Scenario Seeded(uint64_t seed, Duration duration, std::string_view fleet) {
  Scenario scenario = Script(duration, fleet);
  scenario.seed = seed;
  return scenario;
}

double MostAttached(Trial& trial) {
  return trial.Metric(trial.WorkingMatcher(), "tariff_matcher_attached_hosts");
}

TEST(Shard, OfAStartingFleetIsWholeBeforeItsFirstRequest) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Trial trial(Seeded(seed, 3s,
                       "cell_hosts = 2\nregions.east = { hosts = { gen2 = 10 }, budget = 0.3, rate = 100 }"));
    EXPECT_EQ(MostAttached(trial), 10) << seed;
  }
}

TEST(Shard, IsWholeASecondAfterAllItsMatchersRestart) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Reshaping trial(Seeded(seed, 6s, kOneRegion));
    trial.Until(2s);
    trial.Kill(trial.All(Kind::kMatcher));
    trial.Until(4s);
    trial.Start(trial.All(Kind::kMatcher));
    trial.Until(5s);
    EXPECT_EQ(MostAttached(trial), 6) << seed;
  }
}

// The baselines take 1.5 lanes of a cap of 4, from the start.
TEST(Shard, HasAStoredFloorForItsBaselinesTwoSecondsAfterTheyBegin) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Reshaping trial(Seeded(seed, 3s, "regions.east = { hosts = { gen2 = 10 }, budget = 0.4, rate = 500 }"));
    trial.Until(2s);
    double floor = 0;
    for (const wire::Floors::Entry& entry : trial.newest().caps(0).floors().entries())
      floor = std::max(floor, entry.floor());
    EXPECT_GT(4 * floor, 1.1 * 1.5) << seed;
  }
}

}  // namespace
}  // namespace tariff::lab
