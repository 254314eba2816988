#include "tariff/cost/probes.h"

#include <gtest/gtest.h>

#include <array>

namespace tariff {
namespace {

TEST(Probes, HopelessFiguresTakeEqualTurnsWithinTheShareHoweverOftenEachAsks) {
  Probes probes;
  constexpr double kLanes = 2;
  constexpr Duration kWaste = FromMillis(20);
  std::array<int, 4> turns{};
  for (int ms = 0; ms < 200'000; ++ms) {
    for (size_t caller = 0; caller < turns.size(); ++caller) {
      const Probes::Figure figure{uint64_t{caller} << 32, 0};
      const Time now = Time() + FromMillis(ms);
      if (ms % (1 << (2 * caller)) != 0 || !probes.MayRun(now, figure)) continue;
      probes.Charge(now, figure, kWaste, kLanes);
      ++turns[caller];
    }
  }
  const double each = Probes::kShare * kLanes * 200 / Seconds(kWaste) / turns.size();
  for (const int taken : turns) EXPECT_NEAR(taken, each, 2);
}

TEST(Probes, AFigureThatOwesNothingWaitsOnlyForItsOwnCallersMany) {
  Probes probes;
  const Time now;
  for (uint64_t surface = 0; surface < 2; ++surface) {
    EXPECT_TRUE(probes.MayRun(now, {surface, 0}));
    probes.Charge(now, {surface, 0}, kWindow, 1);
    EXPECT_FALSE(probes.MayRun(now, {surface, 0}));
  }
  EXPECT_FALSE(probes.MayRun(now, {3, 0}));
  EXPECT_TRUE(probes.MayRun(now, {uint64_t{5} << 32, 0}));
  EXPECT_TRUE(probes.MayRun(now + std::chrono::minutes(1), {1, 0}));
}

}  // namespace
}  // namespace tariff
