#include "tariff/net/turns.h"

#include <gtest/gtest.h>

#include <random>

namespace tariff {
namespace {

constexpr Duration kPeriod = std::chrono::milliseconds(2);

struct Outcome {
  int turns = 0;
  Duration longest_wait{};
};

// A second of Poisson arrivals at a loop whose turns take no time.
Outcome Play(Turns& turns, Time start, double messages_a_second) {
  std::mt19937 random(1);
  std::exponential_distribution gap(messages_a_second);
  Outcome outcome;
  for (Time arrival = start; arrival < start + FromSeconds(1); ++outcome.turns) {
    const Time now = std::max(arrival, turns.next_at());
    outcome.longest_wait = std::max(outcome.longest_wait, now - arrival);
    for (; arrival <= now; arrival += FromSeconds(gap(random))) turns.CountMessage();
    turns.Take(now, kPeriod);
  }
  return outcome;
}

TEST(TurnsTest, WaitsGrowWithTheLoadUpToThePeriodAndEndWithIt) {
  Turns turns;
  Time start{};
  const auto settled = [&](double rate) {
    Play(turns, start += FromSeconds(1.01), rate);
    return Play(turns, start += FromSeconds(1.002), rate);
  };
  EXPECT_EQ(settled(600).longest_wait, Duration::zero());
  EXPECT_LE(settled(4000).longest_wait, kPeriod / 4);
  EXPECT_NEAR(settled(12'000).turns, 1000, 60);
  const Outcome busy = settled(100'000);
  EXPECT_NEAR(busy.turns, 500, 5);
  EXPECT_LE(busy.longest_wait, kPeriod);
  EXPECT_EQ(settled(600).longest_wait, Duration::zero());
}

}  // namespace
}  // namespace tariff
