#include <gtest/gtest.h>

#include "policy/sample_policy.h"
#include "tariff/gateway/cost_scales.h"

namespace tariff {
namespace {

// The policy guesses 10 for the first scorer, which usually costs 100. One request in `every` truly costs
// `cheap`.
void ExpectMeteredAtLeast(float share_of_truth, float cheap, int every) {
  const SnapshotPtr snapshot = SampleSnapshot();
  CostScales scales;
  scales.Adopt(snapshot->catalog());
  for (int request = 0; request < 500; ++request) {
    const float truth = request % every == every - 1 ? cheap : 100;
    const bool understated = request % 5 == 4;
    std::array<float, 2> costs = {understated ? truth / 100 : truth, 200};
    wire::Work work;
    work.set_layout(snapshot->catalog().layout());
    scales.Correct("caller", "feed", 0b11, costs, *work.mutable_study());
    work.mutable_item_cost_us()->Add(costs.begin(), costs.end());
    const auto& feared = work.study().feared_cost_us();
    ASSERT_GT(std::max(costs[0], feared.empty() ? 0 : feared[0]), truth * share_of_truth) << request;
    v1::Measured measured;
    for (const float cost : {truth, 200.F}) measured.add_item_cost_us(cost);
    scales.OnAnswer(work, measured);
  }
}

TEST(UnderstatedCosts, AreNotBorneOutByARequestThatIsOnlySomewhatCheap) { ExpectMeteredAtLeast(0.2F, 30, 3); }

TEST(UnderstatedCosts, AreMeteredNearTheUsualThoughSomeRequestsAreTrulyThatCheap) {
  ExpectMeteredAtLeast(0.05F, 1, 31);
}

}  // namespace
}  // namespace tariff
