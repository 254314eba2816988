#include "tariff/net/turns.h"

#include <gtest/gtest.h>

#include <random>

namespace tariff {
namespace {

constexpr Duration kPeriod = std::chrono::milliseconds(4);

struct Outcome {
  int turns = 0;
  Duration longest_wait{};
};

// A second of Poisson arrivals at a loop whose turns take no time.
Outcome Play(Turns& turns, Time start, double messages_a_second, Duration time_left, int sockets = 100,
             Duration period = kPeriod) {
  std::mt19937 random(1);
  std::exponential_distribution gap(messages_a_second);
  Outcome outcome;
  for (Time arrival = start; arrival < start + FromSeconds(1); ++outcome.turns) {
    const Time now = std::max(arrival, turns.next_at());
    outcome.longest_wait = std::max(outcome.longest_wait, now - arrival);
    for (; arrival <= now; arrival += FromSeconds(gap(random))) turns.CountMessage();
    turns.CountRequest(time_left);
    turns.CountReads(sockets);
    turns.Take(now, period);
  }
  return outcome;
}

class TurnsTest : public testing::Test {
 protected:
  Outcome Settled(double rate, double time_left_ms, int sockets = 100) {
    Play(turns_, start_ += FromSeconds(1.01), rate, FromMillis(time_left_ms), sockets);
    return Play(turns_, start_ += FromSeconds(1.005), rate, FromMillis(time_left_ms), sockets);
  }

  Turns turns_;
  Time start_;
};

TEST_F(TurnsTest, WaitsOfHurriedRequestsGrowWithTheLoadUpToThePeriodAndEndWithIt) {
  EXPECT_EQ(Settled(600, 20).longest_wait, Duration::zero());
  EXPECT_LE(Settled(4000, 20).longest_wait, kPeriod / 8);
  EXPECT_NEAR(Settled(12'000, 20).turns, 1000, 60);
  const Outcome busy = Settled(100'000, 20);
  EXPECT_NEAR(busy.turns, 250, 5);
  EXPECT_LE(busy.longest_wait, kPeriod);
  EXPECT_EQ(Settled(600, 20).longest_wait, Duration::zero());
}

TEST_F(TurnsTest, AFullTurnWaitsForNoMore) {
  EXPECT_NEAR(Settled(40'000, 165, /*sockets=*/4).turns, 300, 15);
  EXPECT_LT(Settled(250'000, 165, /*sockets=*/4).longest_wait, FromMillis(1));
  EXPECT_NEAR(Settled(250'000, 165, /*sockets=*/100).turns, 250, 5);
}

TEST_F(TurnsTest, AShortageOfCoresSpacesTurnsOutUntilItEndsButOneStallDoesNot) {
  const auto wait_for_cores = [&](int counts, double over_running) {
    for (int count = 0; count < counts; ++count)
      turns_.CountCoreTime(FromMillis(10 * over_running), FromMillis(10));
  };
  wait_for_cores(1, 100);
  EXPECT_GT(Settled(2000, 20).turns, 800);
  wait_for_cores(5, 3);
  EXPECT_NEAR(Settled(2000, 20).turns, 250, 5);
  EXPECT_NEAR(Settled(12'000, 20).turns, 750, 50);
  wait_for_cores(50, 0.1);
  EXPECT_GT(Settled(2000, 20).turns, 1400);
}

TEST_F(TurnsTest, AFullLoadWaitsBrieflyOnlyWhileItsThreadHasTimeAndACore) {
  const auto longest_wait = [&](double rate, double ran, double waited) {
    Settled(rate, 165);
    for (int count = 0; count < 20; ++count)
      turns_.CountSpareTime(FromMillis(100), FromMillis(100 * waited), FromMillis(100 * ran));
    return Settled(rate, 165).longest_wait;
  };
  EXPECT_LE(longest_wait(100'000, 0.5, 0), kPeriod / 10);
  EXPECT_GT(longest_wait(100'000, 0.9, 0), kPeriod * 0.9);
  EXPECT_GT(longest_wait(100'000, 0.5, 0.1), kPeriod * 0.9);
  // A kernel that does not count.
  EXPECT_GT(longest_wait(100'000, 0, 0), kPeriod * 0.9);
  longest_wait(100'000, 0.5, 0);
  EXPECT_GT(longest_wait(24'000, 0.5, 0), kPeriod * 0.45);
}

TEST_F(TurnsTest, TimersWaitForTheNextTurnOnlyUnderAHeavyLoad) {
  Settled(20'000, 165);
  EXPECT_EQ(turns_.Postpone(turns_.next_at() - FromMillis(1)), turns_.next_at() - FromMillis(1));
  Settled(100'000, 165);
  EXPECT_EQ(turns_.Postpone(turns_.next_at() - kPeriod), turns_.next_at());
  EXPECT_EQ(turns_.Postpone(turns_.next_at() + kPeriod), turns_.next_at() + kPeriod);
  EXPECT_EQ(turns_.Postpone(kNever), kNever);
}

TEST_F(TurnsTest, ASurgeIsBatchedAtOnce) {
  Settled(100, 165);
  EXPECT_LT(Play(turns_, start_ + FromSeconds(1.01), 50'000, FromMillis(165)).turns, 310);
}

TEST_F(TurnsTest, RequestsWithTimeToSpareWaitUnlessTheLoopIsQuiet) {
  EXPECT_EQ(Settled(600, 175).longest_wait, Duration::zero());
  const Outcome leisurely = Settled(4000, 5000);
  EXPECT_NEAR(leisurely.turns, 250, 5);
  EXPECT_LE(leisurely.longest_wait, kPeriod);
  EXPECT_NEAR(Settled(4000, 165).turns, 500, 10);
  EXPECT_EQ(Settled(600, 175).longest_wait, Duration::zero());
}

TEST_F(TurnsTest, RequestsWithHalfOfAShortDeadlineLeftAreNotHurried) {
  const auto turns = [&](double time_left_ms) {
    return Play(turns_, start_ += FromSeconds(1.01), 8000, FromMillis(time_left_ms), 4, FromMillis(1)).turns;
  };
  turns(25);
  EXPECT_NEAR(turns(25), 1000, 30);
  EXPECT_GT(turns(5), 3000);
}

TEST_F(TurnsTest, OneHurriedRequestShortensTheVeryNextWait) {
  Settled(4000, 175);
  const Time now = turns_.next_at();
  turns_.CountRequest(FromMillis(30));
  turns_.Take(now, kPeriod);
  EXPECT_LE(turns_.next_at(), now + kPeriod / 8);
}

}  // namespace
}  // namespace tariff
