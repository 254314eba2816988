// When exploring ends.
#include <gtest/gtest.h>

#include "learn/three_depths.h"

namespace tariff {
namespace {

constexpr int kBase = ThreeDepths::kBase;
constexpr int kDeep = ThreeDepths::kDeep;
constexpr int kFleets = 60;

struct Totals {
  int misjudged = 0;
  int exploring_rounds = 0;
};

// New fleets that buy the deep depth unless they explore. The policy says that it gains 0.1.
Totals RunFleets(double gain) {
  Totals totals;
  std::vector<int> explored(20, kDeep);
  explored[3] = kBase;
  explored[13] = ThreeDepths::kMid;
  for (uint64_t seed = 0; seed < kFleets; ++seed) {
    ThreeDepths fleet(seed);
    const ThreeDepths::Outcome outcome = [&](int depth, double) {
      return 5 + gain * depth / kDeep + 0.1 * fennel::Normal(fleet.random);
    };
    for (int round = 0; round < 20; ++round) {
      const wire::Guidance guidance = fleet.learner->Guide(fleet.now);
      const bool explores = guidance.explore().empty() || guidance.explore(kBase) > 0;
      if (explores) ++totals.exploring_rounds;
      fleet.Run(1, 200, explores ? explored : std::vector{kDeep}, outcome);
    }
    if (std::abs(fleet.Gain(kDeep) - gain) > 0.1) ++totals.misjudged;
  }
  return totals;
}

TEST(Exploring, GoesOnWhileAFirstFitLeadsButHasNotWon) { EXPECT_LE(RunFleets(0.3).misjudged, 3); }

// Three rounds give each depth its 30 outcomes.
TEST(Exploring, SeldomDoesSoIfThePolicyIsRight) { EXPECT_LT(RunFleets(0.1).exploring_rounds, 4 * kFleets); }

}  // namespace
}  // namespace tariff
