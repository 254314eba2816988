// The policy changes shape while crews, deep cuts and their holds are in the plan.
#include <gmock/gmock.h>

#include "control/paper_fleet.h"
#include "tariff/policy/places.h"

namespace tariff {
namespace {

int Below(Random& random, int count) { return static_cast<int>(random.Next() % count); }

void Edit(Random& random, wire::Policy& policy) {
  const double budget = 0.02 + 0.9 * std::pow(random.Uniform(), 2);
  auto& pools = *policy.mutable_cells(Below(random, policy.cells_size()))->mutable_pools();
  wire::Policy::Pool& pool = pools[Below(random, pools.size())];
  switch (Below(random, 8)) {
    case 0:
      return policy.mutable_regions(Below(random, policy.regions_size()))->set_budget(budget);
    case 1:
      return pool.set_count(1 + Below(random, 30));
    case 2:
      return pool.set_first(Below(random, 10));
    case 3:
      if (pools.size() > 1) pools.RemoveLast();
      return;
    case 4:
      return policy.mutable_classes()->SwapElements(0, Below(random, policy.classes_size()));
    case 5:
      return policy.mutable_classes(Below(random, policy.classes_size()))->set_lanes(1 + Below(random, 3));
    default:
      return policy.set_fleet_budget(budget);
  }
}

void Check(const wire::Policy& policy, const wire::Plan& plan) {
  for (const allowances::Place& place : allowances::Places(policy)) {
    const auto& excluded = place.In(plan).excluded();
    ASSERT_TRUE(std::ranges::is_sorted(excluded));
    ASSERT_EQ(place.Included(place.In(plan)).size() + excluded.size(), place.hosts->count());
  }
  const LaneTotals granted = Granted(policy, plan);
  const LaneTotals budgets = Budgets(policy);
  ASSERT_LE(granted.fleet, budgets.fleet + 1e-6);
  for (int region = 0; region < policy.regions_size(); ++region) {
    ASSERT_LE(granted.regions[region], budgets.regions[region] + 1e-6);
  }
}

TEST(PolicyEdits, LeaveAPlanThatFitsAndThatComesToUseTheBudget) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    PaperFleet fleet(
        FourRegions({"rate = 300", "rate = 100", "rate = 200", "rate = 200"}, "fleet_budget = 0.2"));
    double second = 2;
    for (int edit = 0; edit < 12; ++edit) {
      fleet.RunUntil(second += 0.5 * Below(random, 3));
      ASSERT_NO_FATAL_FAILURE(Check(fleet.snapshot().policy(), fleet.plan()));
      fleet.Change([&](wire::Policy& policy) { Edit(random, policy); });
      ASSERT_NO_FATAL_FAILURE(Check(fleet.snapshot().policy(), fleet.plan()));
    }
    fleet.RunUntil(second + 12);
    const wire::Policy& policy = fleet.snapshot().policy();
    ASSERT_NO_FATAL_FAILURE(Check(policy, fleet.plan()));
    EXPECT_THAT(Granted(policy, fleet.plan()).regions, testing::Each(testing::Gt(0)));
    EXPECT_GT(Ceilings(policy, fleet.plan()).fleet, 0.97 * Granted(policy, FirstState(policy).plan()).fleet);
    EXPECT_GT(Granted(policy, fleet.plan()).fleet, 0.7 * Granted(policy, FirstState(policy).plan()).fleet);
  }
}

}  // namespace
}  // namespace tariff
