#include "tariff/node/host/restart_turn.h"

#include <gtest/gtest.h>

#include <set>

namespace tariff {
namespace {

TEST(RestartTurn, DiffersAmongAnySixteenNeighboursOfAPool) {
  HostConfig host;
  host.hardware = "gen2";
  std::set<int> turns;
  for (host.number = 40; host.number < 56; ++host.number) turns.insert(RestartTurn(host));
  EXPECT_EQ(turns.size(), 16);
  EXPECT_EQ(*turns.begin(), 1);
}

}  // namespace
}  // namespace tariff
