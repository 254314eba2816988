#include "tariff/matcher/clearing.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

// Requests come once a millisecond, each with one step of 2 ms, to a cell with room for half of the steps.
float PredictionAfterACollapse(bool haste) {
  Clearing clearing;
  Time now{};
  const std::array<Compute, 2> costs{Compute{}, Compute{2}};
  for (int request = 0; request < 1080; ++request, now += FromMillis(1)) {
    const bool collapsed = request >= 1000;
    const std::array<Worth, 2> worth{Worth{}, Worth{collapsed ? 2.F : 60.F}};
    clearing.OnArrival(now);
    clearing.OnSample({1}, ConcaveHull(worth, costs, 3, {}), 1, haste && collapsed);
  }
  return clearing.At(now, 2).value_or(Price{}).amount;
}

TEST(Clearing, FollowsACollapseOfValuesSoonerInHaste) {
  EXPECT_NEAR(PredictionAfterACollapse(false), 30, 5);
  EXPECT_NEAR(PredictionAfterACollapse(true), 1, 0.2);
}

}  // namespace
}  // namespace tariff
