#include "tariff/matcher/shared_writes.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

TEST(SharedWritesTest, OffersThePoolsLeastBusyHostOfThisTurnOnly) {
  const Time now{};
  PoolView pool;
  for (const int backlog_ms : {1, 30, 20, 5}) pool.hosts.push_back({.free_at = now + FromMillis(backlog_ms)});
  SharedWrites writes;
  writes.Reset(FromMillis(1));
  writes.Add(now, {.pool = 0, .host = 1});
  writes.Add(now, {.pool = 0, .host = 2});
  writes.Add(now + FromMillis(0.9), {.pool = 1, .host = 3});
  EXPECT_EQ(writes.LeastBusy(now + FromMillis(0.9), 0, pool), 2);
  EXPECT_EQ(writes.LeastBusy(now + FromMillis(1), 0, pool), std::nullopt);

  writes.Add(now + FromMillis(1), {.pool = 0, .host = 1});
  EXPECT_EQ(writes.LeastBusy(now + FromMillis(1), 0, pool), 1);
  // A new version may have fewer hosts.
  writes.Reset(FromMillis(1));
  EXPECT_EQ(writes.LeastBusy(now + FromMillis(1), 0, pool), std::nullopt);
}

float SavingMs(int matches_a_turn, float cost_ms) {
  SharedWrites writes;
  writes.Reset(FromMillis(1));
  for (int count = 0; count < 1000 * matches_a_turn; ++count) {
    writes.Add(Time(std::chrono::milliseconds(2 * (count / matches_a_turn))), {.cost = {cost_ms}});
  }
  return writes.saving().amount;
}

TEST(SharedWritesTest, TheSavingIsSmallBesideARequestsCostAndNoneInAQuietCell) {
  for (const float cost_ms : {0.01F, 1.F, 18.F, 500.F}) {
    EXPECT_GT(SavingMs(10, cost_ms), 0);
    EXPECT_LE(SavingMs(10, cost_ms), std::min(1.F, cost_ms / 10));
    EXPECT_EQ(SavingMs(2, cost_ms), 0);
  }
}

}  // namespace
}  // namespace tariff
