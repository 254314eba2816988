#include "tariff/gateway/widening.h"

#include <gtest/gtest.h>

#include <vector>

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

// A gateway with six cells of its own, in a region of a hundred.
class WideningTest : public testing::Test {
 protected:
  // Returns how many more it then links to.
  size_t Run(Duration length, bool crowded, bool finds_room) {
    for (const Time end = now_ + length; now_ < end; now_ += 250ms) {
      for (Widening::Cell& cell : cells_) cell.crowding.at = crowded ? now_ : cell.crowding.at;
      cells_.resize(6 + widening_.Update(now_, cells_, 94),
                    {true, {.met_at = now_ + 10ms, .had_room = finds_room}});
    }
    return cells_.size() - 6;
  }

  Time now_{};
  Widening widening_;
  std::vector<Widening::Cell> cells_{6};
};

TEST_F(WideningTest, ItReachesAWholeIdleRegionInTwoSecondsAndLetsGoAfterwards) {
  EXPECT_EQ(Run(5000ms, false, true), 0);
  EXPECT_EQ(Run(2000ms, true, true), 94);
  EXPECT_EQ(Run(9000ms, false, true), 94);
  EXPECT_EQ(Run(2000ms, false, true), 0);
}

TEST_F(WideningTest, AFullRegionDrawsFewLinks) { EXPECT_LE(Run(60'000ms, true, false), 12); }

}  // namespace
}  // namespace tariff
