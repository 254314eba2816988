#include "fennel/lane_times.h"

#include <gtest/gtest.h>

#include "tariff/economy/random.h"

namespace fennel {
namespace {

using tariff::Time;

TEST(LaneTimes, GivesTheFirstOfTheEarliestLanes) {
  tariff::Random random(5);
  for (const int lanes : {1, 2, 5, 24, 64}) {
    LaneTimes times(lanes);
    std::vector<Time> plain(lanes, tariff::kNever);
    for (int step = 0; step < 2000; ++step) {
      const auto lane = static_cast<int>(random.Next() % lanes);
      plain[lane] = step % 3 == 0 ? tariff::kNever : Time(tariff::Duration(random.Next() % 20));
      times.Set(lane, plain[lane]);
      const auto first = std::ranges::min_element(plain);
      ASSERT_EQ(times[lane], plain[lane]);
      ASSERT_EQ(times.earliest(), *first);
      ASSERT_EQ(times.EarliestLane(), first - plain.begin());
    }
  }
}

}  // namespace
}  // namespace fennel
