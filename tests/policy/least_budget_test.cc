#include <gmock/gmock.h>

#include <limits>

#include "policy/sample_policy.h"
#include "tariff/policy/overload.h"

namespace tariff {
namespace {

TEST(Overload, ABudgetTooSmallToSliceGivesNothing) {
  const std::vector<BaselineSource> sources = {{0, 4, 300}, {1, 4, 300}};
  const LaneTotals budgets{{4, 4}, std::numeric_limits<double>::denorm_min()};
  EXPECT_THAT(DivideForBaselines(SamplePolicy(), sources, {100, 100}, budgets), ::testing::Each(0));
}

}  // namespace
}  // namespace tariff
