#include "tariff/policy/former_budgets.h"

#include "tariff/policy/places.h"
#include "tariff/policy/restore.h"

namespace tariff {
namespace {

using Former = wire::Plan::FormerBudgets;

bool HasHoldIn(uint64_t after, uint64_t until, const wire::Plan& plan) {
  return std::ranges::any_of(plan.holds(), [&](const wire::Plan::Hold& hold) {
    return hold.until() > after && hold.until() <= until && !IsOfTheRestore(hold, plan);
  });
}

// Null if there is none, or every cell has confirmed the restore.
const Former* FirstSinceTheRestore(const wire::Plan& plan) {
  const auto first =
      std::ranges::upper_bound(plan.former_budgets(), plan.restored_version(), {}, &Former::until);
  return first != plan.former_budgets().end() && IsRestoreOpen(plan) ? &*first : nullptr;
}

}  // namespace

void NoteFormerBudgets(const wire::State& before, wire::State& after) {
  wire::Plan& plan = *after.mutable_plan();
  const Former* unconfirmed = FirstSinceTheRestore(before.plan());
  for (uint64_t from = 0; const Former& former : before.plan().former_budgets()) {
    if (HasHoldIn(std::exchange(from, former.until()), former.until(), before.plan()) ||
        &former == unconfirmed)
      *plan.add_former_budgets() = former;
  }
  const LaneTotals old = Budgets(before.policy());
  Former former;
  former.set_until(after.version());
  former.set_host_share(before.policy().host_budget());
  former.set_fleet_lanes(old.fleet);
  for (int index = 0; index < before.policy().regions_size(); ++index) {
    Former::Region& region = *former.add_regions();
    region.set_name(before.policy().regions(index).name());
    region.set_lanes(old.regions[index]);
  }
  // A cell that has missed an earlier cut has missed any raise since, under which the others were granted
  // more.
  for (Former& earlier : *plan.mutable_former_budgets()) {
    earlier.set_fleet_lanes(std::max(earlier.fleet_lanes(), old.fleet));
    for (Former::Region& region : *earlier.mutable_regions()) {
      if (const int index = allowances::IndexOf(before.policy().regions(), region.name());
          index < before.policy().regions_size())
        region.set_lanes(std::max(region.lanes(), old.regions[index]));
    }
  }
  const LaneTotals budgets = Budgets(after.policy());
  const LaneTotals looser = Looser(after.policy(), former, budgets);
  if (looser.fleet != budgets.fleet || looser.regions != budgets.regions ||
      former.host_share() != after.policy().host_budget())
    *plan.add_former_budgets() = std::move(former);
}

void RescaleLeaversBudgets(const wire::Policy& before, wire::State& after) {
  const wire::Policy& policy = after.policy();
  for (wire::Plan::Hold& hold : *after.mutable_plan()->mutable_holds()) {
    if (!hold.left()) continue;
    hold.set_former_fleet_budget(hold.former_fleet_budget() *
                                 (policy.fleet_budget() / before.fleet_budget()));
    const int region = allowances::IndexOf(policy.regions(), hold.region());
    const int old = allowances::IndexOf(before.regions(), hold.region());
    if (region == policy.regions_size() || old == before.regions_size()) continue;
    hold.set_former_region_budget(hold.former_region_budget() *
                                  (policy.regions(region).budget() / before.regions(old).budget()));
  }
}

LaneTotals LoosestFor(const wire::Plan::Hold& hold, const wire::Policy& policy, const wire::Plan& plan,
                      const LaneTotals& budgets) {
  const auto former = std::ranges::lower_bound(plan.former_budgets(), hold.until(), {}, &Former::until);
  return former == plan.former_budgets().end() ? budgets : Looser(policy, *former, budgets);
}

double HostBudgetOf(const wire::Plan::Hold& hold, const wire::Policy& policy, const wire::Plan& plan) {
  for (const Former& former : plan.former_budgets()) {
    if (hold.until() <= former.until()) return former.host_share();
  }
  return policy.host_budget();
}

bool MarkMissedCuts(const wire::Plan& stuck, wire::Plan& plan) {
  bool marked = false;
  for (uint64_t from = 0; Former & former : *plan.mutable_former_budgets()) {
    if (!HasHoldIn(std::exchange(from, former.until()), former.until(), stuck) || former.missed()) continue;
    former.set_missed(true);
    marked = true;
  }
  return marked;
}

uint64_t LastMissedCut(const wire::Plan& plan) {
  uint64_t last = 0;
  for (const Former& former : plan.former_budgets()) {
    if (former.missed() && HasHoldIn(last, former.until(), plan)) last = former.until();
  }
  return last;
}

LaneTotals Looser(const wire::Policy& policy, const Former& former, LaneTotals budgets) {
  budgets.fleet = std::max(budgets.fleet, former.fleet_lanes());
  for (const Former::Region& region : former.regions()) {
    if (const int index = allowances::IndexOf(policy.regions(), region.name()); index < policy.regions_size())
      budgets.regions[index] = std::max(budgets.regions[index], region.lanes());
  }
  return budgets;
}

LaneTotals LoosestSinceTheRestore(const wire::Policy& policy, const wire::Plan& plan) {
  const Former* first = FirstSinceTheRestore(plan);
  return first != nullptr ? Looser(policy, *first, Budgets(policy)) : Budgets(policy);
}

}  // namespace tariff
