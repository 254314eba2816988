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

// One budget across a change of policy.
struct Restated {
  bool had_limit = false;
  // 0 if it has none now.
  double limit = 0;
  double old_budget = 0;
  bool same_share = false;
  bool more_lanes = false;

  // Once the operator states the budget, it counts every host, whatever its figure.
  void NoteIn(Hold::Since& since) const {
    const bool keeps = had_limit ? limit == since.kept_at() : more_lanes && Same(limit, old_budget);
    since.set_kept_at(keeps && same_share ? limit : 0);
  }
};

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
  const Restated fleet{before.has_fleet_budget_lanes(), policy.fleet_budget_lanes(), old.fleet,
                       policy.fleet_budget() == before.fleet_budget(), lanes.fleet > old_lanes.fleet};
  for (Hold& hold : *after.mutable_plan()->mutable_holds()) {
    if (!hold.left()) continue;
    fleet.NoteIn(*hold.mutable_fleet_since());
    const int index = IndexOf(policy.regions(), hold.region());
    const int was = IndexOf(before.regions(), hold.region());
    if (index == policy.regions_size() || was == before.regions_size()) continue;
    const Restated region{before.regions(was).has_budget_lanes(), policy.regions(index).budget_lanes(),
                          old.regions[was], policy.regions(index).budget() == before.regions(was).budget(),
                          lanes.regions[index] > old_lanes.regions[was]};
    region.NoteIn(*hold.mutable_region_since());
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
