#include "tariff/mesh/hedges.h"

#include <gtest/gtest.h>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

constexpr Rhythm kRhythm = Rhythm::For(FromMillis(180));
constexpr Time kStart = kLongAgo + std::chrono::hours(1);

TEST(Hedges, ACopyIsNeverEarlyNorTooLateForItsWay) {
  Random random(1);
  int planned = 0;
  for (uint64_t id = 1; id <= 2000; ++id) {
    const auto ms = [&](double most) { return FromMillis(most * random.Uniform()); };
    const Hedges::Ways ways{
        .trip = ms(120), .elsewhere = ms(200), .usual = ms(20), .least = ms(8), .heard_at = kStart};
    const Time due = kStart + ms(180);
    const Time at = Hedges().Plan(kStart, id, due, ways, kRhythm);
    const Time overdue = kStart + ways.trip + ways.usual;
    const bool fits_elsewhere = overdue + ways.elsewhere + ways.least <= due;
    ASSERT_EQ(at != kNever, fits_elsewhere || overdue + ways.trip + ways.least <= due);
    if (at == kNever) continue;
    ++planned;
    EXPECT_GE(at, overdue);
    EXPECT_LE(at + (fits_elsewhere ? ways.elsewhere : ways.trip) + ways.least, due);
  }
  EXPECT_GT(planned, 200);
}

TEST(Hedges, ALastTryGoesTwiceOnlyWhileTroubleIsFreshAndCopiesAreCheap) {
  Hedges hedges;
  const auto plan = [&](Time now) {
    const Hedges::Ways ways{.trip = FromMillis(95), .elsewhere = FromMillis(120), .heard_at = now};
    return hedges.Plan(now, 1, now + FromMillis(175), ways, kRhythm);
  };
  EXPECT_EQ(plan(kStart), kNever);
  hedges.OnTrouble(kStart);
  EXPECT_EQ(plan(kStart), kStart);
  EXPECT_EQ(plan(kStart + 2 * kWindow), kNever);
  while (hedges.plentiful()) hedges.OnCopy();
  EXPECT_EQ(plan(kStart), kNever);
  EXPECT_TRUE(hedges.affordable());
}

TEST(Vigil, ForgivesItsOwnStallButNotForEver) {
  Vigil vigil;
  const Time silent_at = kStart + kRhythm.patience;
  vigil.Watch(kStart, silent_at, kRhythm);
  Time now = silent_at + FromMillis(1);
  vigil.BeginCheck(now, kRhythm);
  EXPECT_FALSE(vigil.IsSilent(now, silent_at));
  vigil.Watch(now, silent_at, kRhythm);
  now = vigil.NextCheck() + kRhythm.pulse;
  vigil.BeginCheck(now, kRhythm);
  EXPECT_TRUE(vigil.IsSilent(now, silent_at));
}

TEST(Vigil, ThatRunsOnTimeJudgesAfterOnePatience) {
  Vigil vigil;
  const Time silent_at = kStart + kRhythm.patience;
  Time now = kStart;
  while (!vigil.IsSilent(now, silent_at)) {
    vigil.Watch(now, silent_at, kRhythm);
    now = vigil.NextCheck();
    vigil.BeginCheck(now, kRhythm);
  }
  EXPECT_EQ(now, silent_at);
}

}  // namespace
}  // namespace tariff
