#include "tariff/policy/leavers.h"

#include <algorithm>

#include "tariff/policy/former_budgets.h"
#include "tariff/policy/places.h"

namespace tariff {
namespace {

using allowances::IndexOf;
using allowances::kRounding;
using Hold = wire::Plan::Hold;

bool Same(double one, double other) { return one <= other * kRounding && other <= one * kRounding; }

}  // namespace

BudgetsBeforeRemoval BeforeTheRemovalOf(const Hold& hold, const wire::Policy& policy, const wire::Plan& plan,
                                        const LaneTotals& budgets) {
  const LaneTotals loosest = LoosestFor(hold, policy, plan, budgets);
  const auto limited = [](double former, double recorded, bool has_limit, double limit,
                          const Hold::Since& since) {
    former = std::min(former, std::max(recorded, since.loosest()));
    const bool keeps = limit > 0 && limit == since.kept_at();
    return has_limit && !keeps ? std::min(former, limit) : former;
  };
  BudgetsBeforeRemoval before;
  before.fleet = limited(hold.former_fleet_budget(), loosest.fleet, policy.has_fleet_budget_lanes(),
                         policy.fleet_budget_lanes(), hold.fleet_since());
  if (const int index = IndexOf(policy.regions(), hold.region()); index < policy.regions_size()) {
    const wire::Policy::Region& region = policy.regions(index);
    before.region = limited(hold.former_region_budget(), loosest.regions[index], region.has_budget_lanes(),
                            region.budget_lanes(), hold.region_since());
  }
  return before;
}

void NoteLimitsThatKeep(const wire::Policy& before, wire::State& after) {
  const wire::Policy& policy = after.policy();
  const LaneTotals old = Budgets(before);
  const LaneTotals old_lanes = AllLanes(before);
  const LaneTotals lanes = AllLanes(policy);
  const bool fleet = !before.has_fleet_budget_lanes() && Same(policy.fleet_budget_lanes(), old.fleet) &&
                     policy.fleet_budget() == before.fleet_budget() && lanes.fleet > old_lanes.fleet;
  for (Hold& hold : *after.mutable_plan()->mutable_holds()) {
    if (!hold.left()) continue;
    if (fleet) hold.mutable_fleet_since()->set_kept_at(policy.fleet_budget_lanes());
    const int index = IndexOf(policy.regions(), hold.region());
    const int was = IndexOf(before.regions(), hold.region());
    if (index == policy.regions_size() || was == before.regions_size()) continue;
    const wire::Policy::Region& region = policy.regions(index);
    if (!before.regions(was).has_budget_lanes() && Same(region.budget_lanes(), old.regions[was]) &&
        region.budget() == before.regions(was).budget() && lanes.regions[index] > old_lanes.regions[was]) {
      hold.mutable_region_since()->set_kept_at(region.budget_lanes());
    }
  }
}

void KeepLoosest(const wire::Policy& policy, const wire::Plan& plan, const LaneTotals& budgets, Hold& hold) {
  if (!hold.left()) return;
  const LaneTotals loosest = LoosestFor(hold, policy, plan, budgets);
  hold.mutable_fleet_since()->set_loosest(std::max(hold.fleet_since().loosest(), loosest.fleet));
  if (const int region = IndexOf(policy.regions(), hold.region()); region < policy.regions_size())
    hold.mutable_region_since()->set_loosest(
        std::max(hold.region_since().loosest(), loosest.regions[region]));
}

}  // namespace tariff
