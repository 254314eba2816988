// A new fleet's first reports, while nobody knows how long the rest will take.
#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "learn/three_depths.h"

namespace tariff {
namespace {

struct Habit {
  const char* name;
  int learned_by;
  // From a uniform draw.
  double (*seconds_late)(bool clicked, double draw);
};

struct Learned {
  // The policy says 0.1, and the truth is 0.3.
  float least_gain = 0.1F;
  bool right = false;
};

Learned Play(const Habit& habit, uint64_t seed) {
  ThreeDepths fleet(seed);
  const ThreeDepths::Outcome click = [&](int depth, double) {
    return fleet.random.Uniform() < (depth == ThreeDepths::kDeep ? 0.4 : 0.1) ? 1 : 0;
  };
  std::map<int, std::vector<wire::Sample>> due;
  Learned learned;
  for (int second = 0; second < habit.learned_by && !learned.right; ++second) {
    for (wire::Sample& sample : fleet.Answer(800, {ThreeDepths::kBase, ThreeDepths::kDeep}, click)) {
      const double late = habit.seconds_late(sample.quality() > 0, fleet.random.Uniform());
      due[second + static_cast<int>(late)].push_back(std::move(sample));
    }
    std::ranges::sort(due[second], {}, &wire::Sample::id);
    fleet.Report(due[second]);
    fleet.Learn();
    const float gain = fleet.Gain(ThreeDepths::kDeep);
    learned.least_gain = std::min(learned.least_gain, gain);
    learned.right = std::abs(gain - 0.3) < 0.06;
  }
  return learned;
}

constexpr Habit kHabits[] = {
    {"ClicksSpread", 55, [](bool clicked, double draw) { return 8 + (clicked ? 30 * draw : 0); }},
    {"ClicksSpreadFromTheStart", 47, [](bool clicked, double draw) { return clicked ? 30 * draw : 0; }},
    {"ClicksSpreadFurtherThanZeros", 55,
     [](bool clicked, double draw) { return 8 + (clicked ? 30 : 4) * draw; }},
    {"ClicksThatPeakLate", 55,
     [](bool clicked, double draw) { return 2 + (clicked ? 30 * std::sqrt(draw) : draw); }},
    {"ClicksWithALongTail", 47,
     [](bool clicked, double draw) { return -(clicked ? 10 : 2) * std::log(1 - draw); }},
    {"AllSpreadAlike", 30, [](bool, double draw) { return 20 * draw; }},
    {"AllWithALongTail", 20, [](bool, double draw) { return -10 * std::log(1 - draw); }},
    {"AllEquallyLate", 20, [](bool, double) { return 8.0; }},
    {"AllAtOnce", 12, [](bool, double) { return 0.0; }},
};

class FirstReports : public testing::TestWithParam<Habit> {};

TEST_P(FirstReports, NeverTeachTooSmallAGainAndSoonTeachTheTrueOne) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const Learned learned = Play(GetParam(), seed);
    EXPECT_GE(learned.least_gain, 0.09) << "seed " << seed;
    EXPECT_TRUE(learned.right) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Habits, FirstReports, testing::ValuesIn(kHabits),
                         [](const auto& habit) { return habit.param.name; });

}  // namespace
}  // namespace tariff
