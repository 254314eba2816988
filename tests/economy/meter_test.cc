#include "tariff/economy/meter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <vector>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

struct Spent {
  Time start;
  Time end;
};

double SpendIn(const std::vector<Spent>& runs, Time from, Time to) {
  Duration sum{};
  for (const Spent& run : runs)
    sum += std::max(Duration::zero(), std::min(run.end, to) - std::max(run.start, from));
  return Seconds(sum);
}

TEST(WindowMeter, NoWindowPassesTheLoosestAllowanceThatItTouches) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Random random(seed);
    WindowMeter meter;
    std::vector<Spent> runs;
    std::vector<std::pair<Time, double>> allowances;
    for (Time now{}; now < Time(FromSeconds(8));) {
      if (allowances.empty() || random.Uniform() < 0.01) {
        allowances.emplace_back(now, random.Uniform() < 0.1 ? 0 : random.Uniform());
        meter.SetAllowance(now, allowances.back().second);
      }
      const Duration run = meter.Longest(now, 1.04, FromMillis(80 * random.Uniform()));
      meter.Record(now, run);
      runs.push_back({now, now + run});
      now += run + FromMillis(0.1 + (random.Uniform() < 0.02 ? 400 : 8) * random.Uniform());
    }
    for (const Spent& run : runs) {
      double loosest = 0;
      for (size_t index = 0; index < allowances.size(); ++index) {
        const bool ended = index + 1 < allowances.size() && allowances[index + 1].first <= run.end - kWindow;
        if (!ended && allowances[index].first <= run.end)
          loosest = std::max(loosest, allowances[index].second);
      }
      ASSERT_LE(SpendIn(runs, run.end - kWindow, run.end), 1.04 * loosest + 1e-5) << "seed " << seed;
    }
  }
}

TEST(WindowMeter, SureRoomIsNeverMoreThanIsAvailableAndIsUsuallyEnoughForARun) {
  int enough = 0;
  int asked = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Random random(seed);
    WindowMeter meter;
    for (Time now{}; now < Time(FromSeconds(8)); ++asked) {
      if (now == Time{} || random.Uniform() < 0.001) meter.SetAllowance(now, random.Uniform());
      const Duration sure = meter.SureRoom(now, kWindowLimit);
      const Duration span = FromMillis(1500 * random.Uniform());
      ASSERT_GE(meter.Available(now, kWindowLimit, span), std::min({sure, span, kWindow})) << "seed " << seed;
      ASSERT_GE(meter.Longest(now, kWindowLimit, kWindow * 2), sure) << "seed " << seed;
      const Duration run = FromMillis(4 * meter.allowance() * random.Uniform());
      enough += run <= sure ? 1 : 0;
      meter.Record(now, meter.Longest(now, kWindowLimit, run));
      now += FromMillis(4);
    }
  }
  EXPECT_GT(enough, asked / 2);
}

TEST(WindowMeter, AFullLaneCouldSpendWhatLeavesItsWindowAndTellsThatFromAFewWindows) {
  WindowMeter meter;
  meter.SetAllowance({}, 0.5);
  Time now{};
  for (; now < Time(FromSeconds(3)); now += Duration(100)) meter.Record(now, Duration(52));
  const int64_t before = meter.examined();
  // The window holds 520.52 ms of its 523, and 52% of 40 ms leaves it.
  EXPECT_NEAR(Millis(meter.Available(now, kWindowLimit, FromMillis(40))), 2.48 + 20.8, 0.01);
  EXPECT_LE(meter.examined() - before, 5);
}

// A greedy lane that sometimes rests. Its matchers hear from it only while it is fed.
struct Lane {
  WindowMeter meter;
  Time free_at{};
  Time idle_since{};
  bool fed = true;

  void Work(Time now, Random& random, std::vector<Spent>& runs) {
    if (!fed || now < free_at) return;
    const Duration run = meter.Longest(now, kWindowLimit, FromMillis(120 * random.Uniform()));
    meter.Record(now, run);
    runs.push_back({now, now + run});
    idle_since = now + run;
    free_at = idle_since + FromMillis(random.Uniform() < 0.01 ? 900 * random.Uniform() : 0);
  }
};

TEST(WindowMeter, TwoLanesThatPassAnAllowanceToAndFroFitItsSumInEveryWindow) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Random random(seed);
    const double budget = 0.05 + 0.9 * random.Uniform();
    std::array<Lane, 2> lanes;
    lanes[0].meter.SetAllowance({}, budget);
    std::vector<Spent> runs;
    int giver = 0;
    double kept = budget;
    Time lend_at = kNever;
    int moves = 0;
    for (Time now{}; now < Time(FromSeconds(12)); now += FromMillis(2)) {
      Lane& from = lanes[giver];
      Lane& to = lanes[1 - giver];
      if (lend_at == kNever && now >= from.idle_since && from.fed && random.Uniform() < 0.01) {
        // A silent giver is lent out unasked, and learns of it much later.
        kept = from.meter.allowance() * random.Uniform() * random.Uniform();
        from.fed = random.Uniform() < 0.6;
        if (from.fed) from.meter.SetAllowance(now, kept);
        lend_at = from.fed ? from.meter.settled_at() : from.idle_since + kLongestLead;
      } else if (now >= lend_at && now >= to.idle_since) {
        to.meter.SetAllowance(now, budget - kept);
        lend_at = kNever;
        giver = from.fed ? 1 - giver : giver;
        ++moves;
      } else if (lend_at == kNever && !from.fed && random.Uniform() < 0.005) {
        from.meter.SetAllowance(now, kept, now, from.idle_since + kLongestLead);
        from.fed = true;
        giver = 1 - giver;
      }
      for (Lane& lane : lanes) lane.Work(now, random, runs);
    }
    ASSERT_GT(moves, 5);
    std::erase_if(runs, [](const Spent& run) { return run.start == run.end; });
    for (const Spent& run : runs) {
      for (const Time start : {run.start, run.end - kWindow}) {
        ASSERT_LE(SpendIn(runs, start, start + kWindow), kWindowLimit * budget + 1e-3) << "seed " << seed;
      }
    }
  }
}

TEST(WindowMeter, APacedLanesCutSettlesAtOnce) {
  WindowMeter meter;
  meter.SetAllowance({}, 0.5);
  Time now{};
  for (; now < Time(FromSeconds(2)); now += FromMillis(20)) meter.Record(now, FromMillis(10));
  meter.SetAllowance(now, 0.1);
  EXPECT_EQ(meter.settled_at(), now);
  EXPECT_GT(meter.Longest(now, kWindowLimit, FromMillis(10)), FromMillis(5));
}

TEST(WindowMeter, ARunFitsWhenItWasToldTo) {
  Random random(1);
  WindowMeter meter;
  meter.SetAllowance({}, 0.4);
  Time now{};
  Duration total{};
  while (now < Time(FromSeconds(20))) {
    const Duration length = FromMillis(1 + 10 * random.Uniform());
    now = meter.WhenFits(now, 1, length);
    ASSERT_EQ(meter.Longest(now, 1, length), length);
    meter.Record(now, length);
    now += length;
    total += length;
  }
  EXPECT_GT(Seconds(total), 0.97 * 0.4 * 20);
}

TEST(WindowMeter, AvailableIsWhatAGreedyLaneGets) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Random random(seed);
    WindowMeter meter;
    meter.SetAllowance({}, 0.5);
    Time now{};
    while (now < Time(FromSeconds(1.5))) {
      const Duration run = meter.Longest(now, 1, FromMillis(60 * random.Uniform()));
      meter.Record(now, run);
      now += run + FromMillis(1 + 40 * random.Uniform());
    }
    const Time end = now + FromMillis(seed % 5 == 0 ? 2300 : 200);
    const Duration promised = meter.Available(now, 1, end - now);
    Duration got{};
    while (now < end) {
      const Duration run = meter.Longest(now, 1, end - now);
      meter.Record(now, run);
      got += run;
      now += std::max(run, Duration(20));
    }
    EXPECT_NEAR(Millis(got), Millis(promised), 0.5) << "seed " << seed;
  }
}

TEST(WindowMeter, ACutDoesNotChargeForWhatCameBeforeIt) {
  WindowMeter meter;
  meter.SetAllowance(Time{} - kWindow, 0.9);
  meter.Record({}, FromMillis(800));
  const Time cut(FromMillis(900));
  meter.SetAllowance(cut, 0.05);
  const double pace = kWindowLimit * 0.05;
  EXPECT_NEAR(Millis(meter.Longest(cut, kWindowLimit, FromMillis(90))),
              Millis(kLongestLead) * pace / (1 - pace), 0.01);
}

// A fast lane makes thousands of runs in a window, and its host asks the meter several times for each.
TEST(WindowMeter, AQueryExaminesFewWindowsHoweverTheAllowanceMoves) {
  // Each allowance lasts for half a second. The last history leaves less room than the 50 ms that are asked
  // about, so it examines both ends of as many runs as begin in that time.
  const std::vector<std::pair<std::vector<double>, int>> histories = {{{0, 0, 1, 1, 1}, 30},
                                                                      {{0, 0.6, 0.59, 0.61, 0.6}, 30},
                                                                      {{1, 1, 0.2, 0.2, 0.2}, 30},
                                                                      {{0.8, 0, 0.8, 0.05, 0.8}, 500}};
  for (const auto& [allowances, limit] : histories) {
    WindowMeter meter;
    Time now{};
    int64_t most = 0;
    for (const double allowance : allowances) {
      meter.SetAllowance(now, allowance);
      for (const Time until = now + kWindow / 2; now < until; now += Duration(200)) {
        const Duration run = FromMillis(0.1 * allowance);
        const int64_t before = meter.examined();
        meter.Available(now, kWindowLimit, FromMillis(50));
        if (run > Duration::zero() && meter.WhenFits(now, kWindowLimit, run) == now) meter.Record(now, run);
        most = std::max(most, meter.examined() - before);
      }
    }
    EXPECT_LE(most, limit) << testing::PrintToString(allowances);
  }
}

TEST(Pacer, SpreadsTheAllowanceEvenly) {
  for (const double allowance : {0.1, 0.5, 0.9, 1.0}) {
    Pacer pacer;
    Time now(FromSeconds(100));
    const Time start = now;
    pacer.SetAllowance(now, allowance);
    std::vector<Spent> runs;
    while (now < start + FromSeconds(10)) {
      now = pacer.WhenReady(now, FromMillis(50));
      const Duration run = pacer.Longest(now, FromMillis(50));
      ASSERT_GT(run, Duration::zero());
      pacer.Record(now, run);
      runs.push_back({now, now + run});
      now += run;
    }
    EXPECT_NEAR(SpendIn(runs, start, start + FromSeconds(10)) / 10, allowance, 0.01 * allowance);
    EXPECT_NEAR(SpendIn(runs, start + FromSeconds(5), start + FromSeconds(5.25)) * 4, allowance,
                0.1 * allowance);
  }
}

TEST(Pacer, IsOverdrawnBeforeItsDebtIsAHundredthOfTenSeconds) {
  for (const double allowance : {0.01, 0.036, 0.1, 0.3, 0.9}) {
    Pacer pacer;
    Time now;
    pacer.SetAllowance(now, allowance);
    for (; pacer.Overdrawn(now) < 1; now += FromMillis(0.1)) {
      ASSERT_GT(pacer.Balance(now).amount, -100 * allowance) << allowance;
      pacer.Record(now, FromMillis(0.1));
    }
  }
}

}  // namespace
}  // namespace tariff
