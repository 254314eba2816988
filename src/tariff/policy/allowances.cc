#include "tariff/policy/allowances.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "tariff/policy/host_ranges.h"
#include "tariff/policy/places.h"
#include "tariff/policy/snapshot.h"

namespace tariff {
namespace {

using allowances::CutToFit;
using allowances::End;
using allowances::HostRanges;
using allowances::IndexOf;
using allowances::kRounding;
using allowances::Place;
using allowances::Places;
using Hold = wire::Plan::Hold;
using Pool = wire::Plan::Pool;

template <class LanesOf>
LaneTotals Sum(const wire::Policy& policy, LanesOf lanes_of) {
  LaneTotals totals{std::vector<double>(policy.regions_size())};
  for (const Place& place : Places(policy)) {
    const double lanes = lanes_of(place);
    totals.regions[place.region] += lanes;
    totals.fleet += lanes;
  }
  return totals;
}

// The highest of overlapping claims on one class's hosts in one region.
class Claims {
 public:
  // The references outlive it.
  void Add(const wire::Policy::Pool& hosts, uint32_t lanes, const Pool& granted) {
    claims_.push_back({hosts.first(), End(hosts), granted.allowance() * lanes, &granted});
  }

  double Total() {
    std::ranges::stable_sort(claims_, {}, &Claim::first);
    double total = 0;
    for (auto from = claims_.begin(), to = from; from != claims_.end(); from = to) {
      uint64_t end = from->end;
      for (++to; to != claims_.end() && to->first < end; ++to) end = std::max(end, to->end);
      most_.assign(end - from->first, 0);
      for (const Claim& claim : std::span(from, to)) Raise(claim, from->first);
      total += std::accumulate(most_.begin(), most_.end(), 0.0);
    }
    return total;
  }

 private:
  struct Claim {
    uint64_t first;
    uint64_t end;
    double each;
    const Pool* granted;
  };

  void Raise(const Claim& claim, uint64_t base) {
    uint64_t number = claim.first;
    const auto up_to = [&](uint64_t end) {
      for (; number < std::min(end, claim.end); ++number)
        most_[number - base] = std::max(most_[number - base], claim.each);
    };
    for (const uint64_t excluded : claim.granted->excluded()) {
      up_to(excluded);
      number = std::max(number, excluded + 1);
    }
    up_to(claim.end);
  }

  std::vector<Claim> claims_;
  // By host, for one run of claims that overlap.
  std::vector<double> most_;
};

// A plan of the policy's shape, with no allowances and no prices.
wire::Plan EmptyPlan(const wire::Policy& policy) {
  wire::Plan plan;
  for (int region = 0; region < policy.regions_size(); ++region) {
    plan.add_regions()->mutable_class_prices()->Resize(policy.classes_size(), 0);
  }
  for (const auto& cell : policy.cells()) {
    wire::Plan::Cell& pools = *plan.add_cells();
    for (int pool = 0; pool < cell.pools_size(); ++pool) pools.add_pools();
  }
  return plan;
}

void CarryPricesAndRoutes(const wire::State& before, wire::State& after) {
  const wire::Policy& policy = after.policy();
  const auto name = [](const auto& item) { return item.name(); };
  const bool same_regions = std::ranges::equal(before.policy().regions(), policy.regions(), {}, name, name);
  wire::Plan& plan = *after.mutable_plan();
  plan.set_planner(before.plan().planner());
  plan.set_planner_peers(before.plan().planner_peers());
  plan.set_fleet_price(before.plan().fleet_price());
  for (int index = 0; index < policy.regions_size(); ++index) {
    const int old_index = IndexOf(before.policy().regions(), policy.regions(index).name());
    if (old_index == before.policy().regions_size()) continue;
    const wire::Plan::Region& old = before.plan().regions(old_index);
    wire::Plan::Region& region = *plan.mutable_regions(index) = old;
    if (!same_regions || policy.max_abroad_share() != before.policy().max_abroad_share() ||
        policy.has_max_abroad_share() != before.policy().has_max_abroad_share()) {
      region.clear_routes();
    }
    region.clear_class_prices();
    region.clear_baseline_yields();
    for (const auto& hardware : policy.classes()) {
      const int old_class = IndexOf(before.policy().classes(), hardware.name());
      region.add_class_prices(old_class < old.class_prices_size() ? old.class_prices(old_class) : 0);
      region.add_baseline_yields(old_class < old.baseline_yields_size() ? old.baseline_yields(old_class) : 0);
    }
  }
}

HostRanges<Place> RangesOf(const std::vector<Place>& places) {
  HostRanges<Place> ranges;
  for (const Place& place : places) ranges.Add(place.home->region(), *place.hosts, place);
  return ranges;
}

// The most that a pool can be granted without raising any host above what `before` gave it.
Pool Inherit(const Place& place, const HostRanges<Place>& old_places, const wire::Plan& before) {
  std::optional<double> least;
  std::vector<bool> had(place.hosts->count());
  for (const Place* found : old_places.Overlapping(place.home->region(), *place.hosts)) {
    const Place& old = *found;
    const uint64_t first = std::max(old.hosts->first(), place.hosts->first());
    const uint64_t end = std::min(End(*old.hosts), End(*place.hosts));
    const Pool& granted = old.In(before);
    const double per_lane = std::min(1.0, static_cast<double>(old.lanes) / place.lanes);
    least = std::min(least.value_or(1), granted.allowance() * per_lane);
    for (uint64_t number = first; number < end; ++number) {
      had[number - place.hosts->first()] = !std::ranges::binary_search(granted.excluded(), number);
    }
  }
  Pool pool;
  pool.set_allowance(least.value_or(0));
  for (uint32_t offset = 0; least && offset < had.size(); ++offset) {
    if (!had[offset]) pool.add_excluded(place.hosts->first() + offset);
  }
  return pool;
}

bool SamePools(const wire::Policy& one, const wire::Policy& other) {
  return std::ranges::equal(Places(one), Places(other), [](const Place& a, const Place& b) {
    return a.cell == b.cell && a.lanes == b.lanes && a.home->name() == b.home->name() &&
           a.home->region() == b.home->region() && a.hosts->hardware() == b.hosts->hardware() &&
           a.hosts->first() == b.hosts->first() && a.hosts->count() == b.hosts->count();
  });
}

// Whether `after` excludes a host of the place that `before` does not.
bool Drops(const Place& place, const Pool& before, const Pool& after) {
  return std::ranges::any_of(after.excluded(), [&](uint32_t number) {
    return number >= place.hosts->first() && number < End(*place.hosts) &&
           !std::ranges::binary_search(before.excluded(), number);
  });
}

// Adds holds for the old pools that lost hosts or allowance.
void HoldWhatEnded(const wire::State& before, wire::State& after) {
  const std::vector<Place> places = Places(after.policy());
  const HostRanges<Place> ranges = RangesOf(places);
  // By cell and class.
  std::set<std::pair<std::string, std::string>> left;
  for (const Place& old : Places(before.policy())) {
    const std::vector<const Place*> near = ranges.Overlapping(old.home->region(), *old.hosts);
    const auto found = std::ranges::find_if(near, [&](const Place* place) {
      return place->hosts->first() <= old.hosts->first() && End(*place->hosts) >= End(*old.hosts) &&
             place->home->name() == old.home->name();
    });
    const Place* heir = found == near.end() ? nullptr : *found;
    const Pool& granted = old.In(before.plan());
    if (heir == nullptr || heir->lanes != old.lanes ||
        heir->In(after.plan()).allowance() < granted.allowance() ||
        Drops(old, granted, heir->In(after.plan()))) {
      AddHold(old, granted, after);
    }
    if (heir == nullptr) left.emplace(old.home->name(), old.hosts->hardware());
  }
  for (Hold& hold : *after.mutable_plan()->mutable_holds()) {
    if (left.contains({hold.cell(), hold.hosts().hardware()})) hold.set_left(true);
  }
  allowances::MergeHolds(*after.mutable_plan());
}

// The lanes that a place's holds count for one of its hosts.
double Held(const std::vector<const Hold*>& holds, uint32_t number) {
  double most = 0;
  for (const Hold* hold : holds) {
    if (number >= hold->hosts().first() && number < End(hold->hosts()) &&
        !std::ranges::binary_search(hold->granted().excluded(), number)) {
      most = std::max(most, hold->granted().allowance() * hold->lanes());
    }
  }
  return most;
}

void ReadmitHosts(const std::vector<wire::Plan::Cell>& wanted, wire::State& state) {
  const LaneTotals budgets = Budgets(state.policy());
  LaneTotals ceilings = Ceilings(state.policy(), state.plan());
  HostRanges<Hold> ranges;
  for (const Hold& hold : state.plan().holds()) ranges.Add(hold.region(), hold.hosts(), hold);
  for (const Place& place : Places(state.policy())) {
    Pool& pool = place.In(*state.mutable_plan());
    const Pool& target = wanted[place.cell].pools(place.pool);
    if (std::ranges::includes(target.excluded(), pool.excluded())) continue;
    const std::vector<const Hold*> holds = ranges.Overlapping(place.home->region(), *place.hosts);
    double& region = ceilings.regions[place.region];
    std::vector<uint32_t> excluded;
    for (const uint32_t number : pool.excluded()) {
      excluded.push_back(number);
      if (std::ranges::binary_search(target.excluded(), number)) continue;
      const double more = std::max(0.0, pool.allowance() * place.lanes - Held(holds, number));
      if (region + more > budgets.regions[place.region] * kRounding ||
          ceilings.fleet + more > budgets.fleet * kRounding) {
        continue;
      }
      excluded.pop_back();
      region += more;
      ceilings.fleet += more;
    }
    pool.mutable_excluded()->Assign(excluded.begin(), excluded.end());
  }
}

// Ceilings are convex in the allowances, so a fraction of a raise adds at most that fraction of the whole.
void Raise(const std::vector<wire::Plan::Cell>& wanted, wire::State& state) {
  const std::vector<Place> places = Places(state.policy());
  wire::Plan raised = state.plan();
  for (const Place& place : places) {
    const double target = wanted[place.cell].pools(place.pool).allowance();
    place.In(raised).set_allowance(std::min(target, state.policy().host_budget()));
  }
  const LaneTotals budgets = Budgets(state.policy());
  const LaneTotals from = Ceilings(state.policy(), state.plan());
  const LaneTotals to = Ceilings(state.policy(), raised);
  const auto fraction = [](double low, double high, double budget) {
    if (high <= budget * kRounding) return 1.0;
    return low * kRounding >= budget ? 0 : (budget - low) / (high - low);
  };
  std::vector<double> fractions;
  double fleet = from.fleet;
  for (size_t region = 0; region < budgets.regions.size(); ++region) {
    fractions.push_back(fraction(from.regions[region], to.regions[region], budgets.regions[region]));
    fleet += fractions.back() * (to.regions[region] - from.regions[region]);
  }
  for (const Place& place : places) {
    Pool& pool = place.In(*state.mutable_plan());
    const double target = place.In(raised).allowance();
    const double part = fractions[place.region] * fraction(from.fleet, fleet, budgets.fleet);
    pool.set_allowance(part == 1 ? target : std::min(target, std::lerp(pool.allowance(), target, part)));
  }
}

}  // namespace

LaneTotals AllLanes(const wire::Policy& policy) {
  return Sum(policy, [](const Place& place) { return place.AllLanes(); });
}

LaneTotals Budgets(const wire::Policy& policy) {
  LaneTotals totals = AllLanes(policy);
  for (int index = 0; index < policy.regions_size(); ++index) {
    const wire::Policy::Region& region = policy.regions(index);
    totals.regions[index] *= region.budget();
    if (region.has_budget_lanes())
      totals.regions[index] = std::min(totals.regions[index], region.budget_lanes());
  }
  totals.fleet *= policy.fleet_budget();
  if (policy.has_fleet_budget_lanes()) totals.fleet = std::min(totals.fleet, policy.fleet_budget_lanes());
  return totals;
}

LaneTotals BudgetShares(const wire::Policy& policy) {
  LaneTotals shares = AllLanes(policy);
  for (int index = 0; index < policy.regions_size(); ++index) {
    const wire::Policy::Region& region = policy.regions(index);
    shares.regions[index] = std::min(
        region.budget(), region.has_budget_lanes() ? region.budget_lanes() / shares.regions[index] : 1);
  }
  shares.fleet = std::min(policy.fleet_budget(),
                          policy.has_fleet_budget_lanes() ? policy.fleet_budget_lanes() / shares.fleet : 1);
  return shares;
}

LaneTotals Granted(const wire::Policy& policy, const wire::Plan& plan) {
  return Sum(policy, [&](const Place& place) { return place.GrantedLanes(plan); });
}

LaneTotals Ceilings(const wire::Policy& policy, const wire::Plan& plan) {
  std::map<std::pair<std::string_view, std::string_view>, Claims> claims;
  for (const Place& place : Places(policy)) {
    claims[{place.home->region(), place.hosts->hardware()}].Add(*place.hosts, place.lanes, place.In(plan));
  }
  for (const Hold& hold : plan.holds()) {
    claims[{hold.region(), hold.hosts().hardware()}].Add(hold.hosts(), hold.lanes(), hold.granted());
  }
  LaneTotals totals{std::vector<double>(policy.regions_size())};
  for (auto& [where, on_hosts] : claims) {
    const double lanes = on_hosts.Total();
    const int region = IndexOf(policy.regions(), std::string(where.first));
    if (region < policy.regions_size()) totals.regions[region] += lanes;
    totals.fleet += lanes;
  }
  return totals;
}

wire::State FirstState(const wire::Policy& policy) {
  wire::State state;
  state.set_format(kStateFormat);
  state.set_version(1);
  *state.mutable_policy() = policy;
  wire::Plan& plan = *state.mutable_plan() = EmptyPlan(policy);
  for (const Place& place : Places(policy)) place.In(plan).set_allowance(policy.host_budget());
  CutToFit(policy, plan);
  return state;
}

wire::State WithPolicy(const wire::State& before, const wire::Policy& policy) {
  wire::State after = before;
  after.set_version(before.version() + 1);
  *after.mutable_policy() = policy;
  wire::Plan& plan = *after.mutable_plan() = EmptyPlan(policy);
  *plan.mutable_holds() = before.plan().holds();
  plan.set_former_deadline_ms(std::max(before.plan().former_deadline_ms(), before.policy().deadline_ms()));
  CarryPricesAndRoutes(before, after);

  const std::vector<Place> old_places = Places(before.policy());
  const HostRanges<Place> old_ranges = RangesOf(old_places);
  for (const Place& place : Places(policy)) {
    Pool& pool = place.In(plan) = Inherit(place, old_ranges, before.plan());
    pool.set_allowance(std::min(pool.allowance(), policy.host_budget()));
  }
  const wire::Plan uncut = plan;
  CutToFit(policy, plan);
  allowances::FavourBaselines(policy, uncut, plan);
  HoldWhatEnded(before, after);
  return after;
}

void PassOnRaises(const wire::State& before, wire::State& after) {
  if (!SamePools(before.policy(), after.policy())) return;
  const std::vector<wire::Plan::Cell> wanted = allowances::RaisedInProportion(
      FirstState(before.policy()).plan(), FirstState(after.policy()).plan(), after);
  ReadmitHosts(wanted, after);
  Raise(wanted, after);
}

void Grant(const std::vector<wire::Plan::Cell>& wanted, wire::State& state) {
  for (const Place& place : Places(state.policy())) Lower(place, wanted[place.cell].pools(place.pool), state);
  allowances::MergeHolds(*state.mutable_plan());
  ReadmitHosts(wanted, state);
  Raise(wanted, state);
}

wire::State RestoredState(const wire::State& backup, Version version) {
  wire::State state = backup;
  state.set_version(Number(version));
  state.mutable_plan()->clear_planner();
  const std::vector<Place> places = Places(backup.policy());
  Pool whole;
  whole.set_allowance(backup.policy().host_budget());
  for (const Place& place : places) place.In(*state.mutable_plan()) = whole;
  const LaneTotals most = Ceilings(state.policy(), state.plan());
  const LaneTotals budgets = Budgets(state.policy());
  for (const Place& place : places) {
    if (most.fleet > budgets.fleet * kRounding ||
        most.regions[place.region] > budgets.regions[place.region] * kRounding) {
      Lower(place, Pool(), state);
    }
  }
  allowances::MergeHolds(*state.mutable_plan());
  return state;
}

}  // namespace tariff
