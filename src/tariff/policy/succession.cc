#include "tariff/policy/succession.h"

#include <algorithm>

#include "tariff/policy/budgets.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"
#include "tariff/policy/process_drains.h"
#include "tariff/policy/snapshot.h"
#include "tariff/policy/stored_form.h"
#include "tariff/policy/validate.h"
#include "tariff/policy/wishes.h"

namespace tariff {
namespace {

// `after` has its policy, and a plan with as many regions.
void CarryPricesAndRoutes(const wire::State& before, wire::State& after) {
  const wire::Policy& policy = after.policy();
  const auto name = [](const auto& item) { return item.name(); };
  const bool same_regions = std::ranges::equal(before.policy().regions(), policy.regions(), {}, name, name);
  wire::Plan& plan = *after.mutable_plan();
  plan.set_planner(before.plan().planner());
  plan.set_planner_peers(before.plan().planner_peers());
  plan.set_epoch(before.plan().epoch());
  plan.set_fleet_price(before.plan().fleet_price());
  plan.set_budget_price(before.plan().budget_price());
  const bool routes_hold = same_regions && policy.max_abroad_share() == before.policy().max_abroad_share() &&
                           policy.has_max_abroad_share() == before.policy().has_max_abroad_share();
  if (routes_hold) *plan.mutable_products() = before.plan().products();
  for (int index = 0; index < policy.regions_size(); ++index) {
    const std::optional<int> old_index = PlaceOf(before.policy().regions(), policy.regions(index).name());
    if (!old_index) continue;
    const wire::Plan::Region& old = before.plan().regions(*old_index);
    wire::Plan::Region& region = *plan.mutable_regions(index) = old;
    if (!routes_hold) region.clear_routes();
    region.clear_class_prices();
    region.clear_baseline_yields();
    region.clear_class_wishes();
    for (const auto& hardware : policy.classes()) {
      const int old_class = PlaceOf(before.policy().classes(), hardware.name()).value_or(kMaxClasses);
      region.add_class_prices(old_class < old.class_prices_size() ? old.class_prices(old_class) : 0);
      region.add_baseline_yields(old_class < old.baseline_yields_size() ? old.baseline_yields(old_class) : 0);
      if (!old.class_wishes().empty())
        region.add_class_wishes(old_class < old.class_wishes_size() ? old.class_wishes(old_class) : 0);
    }
  }
}

// The figures of the plan that are in weighted lanes. The next plan makes them exact.
void ReweighPlan(const wire::Policy& before, wire::State& after) {
  const wire::Policy& policy = after.policy();
  if (LaneWeights(before) == LaneWeights(policy)) return;
  after.mutable_plan()->clear_budget_price();
  for (wire::Plan::Region& region : *after.mutable_plan()->mutable_regions()) {
    double wish = 0;
    for (int hardware = 0; hardware < region.class_wishes_size(); ++hardware)
      wish += region.class_wishes(hardware) * LaneWeight(policy, hardware);
    if (region.wish() > 0) region.set_stranded(region.stranded() * wish / region.wish());
    region.set_wish(wish);
    region.clear_budget_price();
  }
}

}  // namespace

void CarryCaps(const wire::State& before, wire::State& after) {
  after.clear_caps();
  const wire::Policy& policy = after.policy();
  const std::vector<std::optional<double>> lanes = CapLanes(policy);
  for (int scope = 0; scope <= policy.regions_size(); ++scope) {
    if (!lanes[scope]) continue;
    wire::Cap& cap = *after.add_caps();
    if (scope < policy.regions_size()) cap.set_region(policy.regions(scope).name());
    cap.set_since(after.version());
    const auto old = std::ranges::find(before.caps(), cap.region(), &wire::Cap::region);
    if (old != before.caps().end()) cap = *old;
  }
}

wire::State FirstState(const wire::Policy& policy) {
  wire::State none;
  none.set_format(kStateFormat);
  return WithPolicy(none, policy);
}

wire::State WithPolicy(const wire::State& before, const wire::Policy& policy) {
  wire::State after = before;
  after.set_version(before.version() + 1);
  *after.mutable_policy() = AsStated(policy);
  CarryExactDrains(before, after);
  wire::Plan& plan = *after.mutable_plan() = {};
  for (int region = 0; region < policy.regions_size(); ++region)
    plan.add_regions()->mutable_class_prices()->Resize(policy.classes_size(), 0);
  plan.set_former_deadline_ms(std::max(before.plan().former_deadline_ms(), before.policy().deadline_ms()));
  plan.set_restored_version(before.plan().restored_version());
  CarryPricesAndRoutes(before, after);
  ReweighPlan(before.policy(), after);
  CarryCaps(before, after);
  CarryCensus(before, after);
  FitWishes(after);
  return after;
}

wire::State RestoredState(const wire::State& backup, Version version) {
  wire::State state = backup;
  state.set_version(Number(version));
  state.mutable_plan()->clear_planner();
  state.mutable_plan()->set_restored_version(state.version());
  return state;
}

bool IsBareRestore(const wire::State& state) {
  return state.plan().restored_version() == state.version() && state.plan().planner().empty();
}

uint64_t IdOfRestore(const wire::State& bare) { return bare.mark() + bare.version(); }

wire::State TakeUpRestore(const wire::State& restored, wire::State present) {
  present.set_version(restored.version());
  wire::State next = WithPolicy(present, restored.policy());
  *next.mutable_exact_drains() = restored.exact_drains();
  *next.mutable_ended_process_drains() = restored.ended_process_drains();
  *next.mutable_change() = restored.change();
  *next.mutable_lineage() = restored.lineage();
  next.mutable_lineage()->clear_recovery();
  next.mutable_plan()->set_restored_version(restored.version());
  next.mutable_plan()->clear_planner();
  return next;
}

}  // namespace tariff
