#include "tariff/host/lane_set.h"

#include <gtest/gtest.h>

#include <vector>

namespace tariff {
namespace {

TEST(LaneSet, GoesThroughItsLanesInOrderAndRoundAgainAcrossWords) {
  const std::vector<int> lanes{0, 63, 64, 200, 1023};
  LaneSet set(1024);
  set.Insert(70);
  for (const int lane : lanes) set.Insert(lane);
  set.Erase(70);
  EXPECT_EQ(set.size(), 5);
  std::vector<int> visited;
  set.ForEach([&](int lane) { visited.push_back(lane); });
  EXPECT_EQ(visited, lanes);
  for (size_t index = 0; index < lanes.size(); ++index)
    EXPECT_EQ(set.After(lanes[index]), lanes[(index + 1) % lanes.size()]);
}

TEST(LaneSet, ALoneLaneComesAfterItself) {
  LaneSet set(100);
  set.Insert(5);
  EXPECT_EQ(set.After(5), 5);
}

}  // namespace
}  // namespace tariff
