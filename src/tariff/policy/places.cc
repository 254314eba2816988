#include "tariff/policy/places.h"

#include <cmath>
#include <map>
#include <numbers>
#include <set>
#include <string_view>
#include <tuple>

#include "tariff/policy/restore.h"

namespace tariff::allowances {
namespace {

using Hold = wire::Plan::Hold;
using Pool = wire::Plan::Pool;

constexpr size_t kHoldsOfAPool = 4;
// With more in all, each pool keeps one, so that a further cut still fits in a version.
constexpr int kManyHolds = 4096;

auto HostsOf(const Hold& hold) {
  return std::tuple(std::string_view(hold.cell()), std::string_view(hold.region()),
                    std::string_view(hold.hosts().hardware()), hold.hosts().first(), hold.hosts().count(),
                    hold.lanes(), hold.left());
}

void Absorb(const Hold& later, Hold& hold) {
  hold.set_until(std::max(hold.until(), later.until()));
  hold.set_former_fleet_budget(std::min(hold.former_fleet_budget(), later.former_fleet_budget()));
  hold.set_former_region_budget(std::min(hold.former_region_budget(), later.former_region_budget()));
  Pool& granted = *hold.mutable_granted();
  granted.set_allowance(std::max(granted.allowance(), later.granted().allowance()));
  std::vector<uint32_t> both;
  std::ranges::set_intersection(granted.excluded(), later.granted().excluded(), std::back_inserter(both));
  granted.mutable_excluded()->Assign(both.begin(), both.end());
}

// A hold counts against the budget that it ended under, so one merged across a cut might never fit. Where
// holds are `crowded`, that matters only for a cut that is known to have been missed.
bool MustStayApart(const Hold& hold, const Hold& later, const wire::Plan& plan, bool crowded) {
  const bool covered = later.granted().allowance() * kRounding >= hold.granted().allowance() &&
                       std::ranges::includes(hold.granted().excluded(), later.granted().excluded());
  return !covered && std::ranges::any_of(plan.former_budgets(), [&](const wire::Plan::FormerBudgets& cut) {
    return hold.until() <= cut.until() && cut.until() < later.until() && (cut.missed() || !crowded);
  });
}

}  // namespace

std::vector<uint32_t> Place::Included(const Pool& granted) const {
  std::vector<uint32_t> numbers;
  for (uint32_t number = hosts->first(); number < End(*hosts); ++number) {
    if (!std::ranges::binary_search(granted.excluded(), number)) numbers.push_back(number);
  }
  return numbers;
}

double Place::Turn(uint32_t number) const {
  const double turns = 0.5 + (number - hosts->first()) * std::numbers::phi;
  return turns - static_cast<double>(static_cast<int64_t>(turns));
}

std::vector<Place> Places(const wire::Policy& policy) {
  std::vector<Place> places;
  for (int cell = 0; cell < policy.cells_size(); ++cell) {
    const wire::Policy::Cell& home = policy.cells(cell);
    const int region = IndexOf(policy.regions(), home.region());
    for (int pool = 0; pool < home.pools_size(); ++pool) {
      const uint32_t lanes = policy.classes(IndexOf(policy.classes(), home.pools(pool).hardware())).lanes();
      places.push_back({cell, pool, region, lanes, &home, &home.pools(pool)});
    }
  }
  return places;
}

const wire::Policy::Pool* PoolWithAnyOf(const wire::Policy::Cell& cell, const Hold& hold) {
  if (cell.region() != hold.region()) return nullptr;
  for (const wire::Policy::Pool& hosts : cell.pools()) {
    if (hosts.hardware() == hold.hosts().hardware() && hosts.first() < End(hold.hosts()) &&
        hold.hosts().first() < End(hosts))
      return &hosts;
  }
  return nullptr;
}

std::set<std::string_view> FundedCells(const std::vector<Place>& places, const wire::Plan& plan) {
  std::set<std::string_view> funded;
  for (const Place& place : places) {
    if (place.GrantedLanes(plan) > 0) funded.insert(place.home->name());
  }
  return funded;
}

void AddHold(const Place& place, const Pool& granted, wire::State& state) {
  if (granted.allowance() == 0) return;
  Hold& hold = *state.mutable_plan()->add_holds();
  hold.set_until(state.version());
  hold.set_cell(place.home->name());
  hold.set_region(place.home->region());
  *hold.mutable_hosts() = *place.hosts;
  hold.set_lanes(place.lanes);
  *hold.mutable_granted() = granted;
}

void MergeHolds(wire::Plan& plan) {
  auto& holds = *plan.mutable_holds();
  const bool many = holds.size() > kManyHolds;
  size_t pools = 0;
  for (const wire::Plan::Cell& cell : plan.cells()) pools += cell.pools_size();
  const bool crowded = std::cmp_greater(holds.size(), kHoldsOfAPool * pools);
  std::map<decltype(HostsOf(Hold())), std::vector<Hold*>> by_hosts;
  std::set<const Hold*> merged;
  for (Hold& hold : holds) {
    if (IsOfTheRestore(hold, plan)) continue;
    std::vector<Hold*>& kept = by_hosts[HostsOf(hold)];
    kept.push_back(&hold);
    while (kept.size() > (many ? 1 : kHoldsOfAPool)) {
      Hold& earlier = *kept[kept.size() - 2];
      if (!many && MustStayApart(earlier, *kept.back(), plan, crowded)) break;
      Absorb(*kept.back(), earlier);
      merged.insert(kept.back());
      kept.pop_back();
    }
  }
  int size = 0;
  for (int index = 0; index < holds.size(); ++index) {
    if (!merged.contains(&holds[index])) holds.SwapElements(size++, index);
  }
  holds.DeleteSubrange(size, holds.size() - size);
}

void Lower(const Place& place, const Pool& lower, wire::State& state) {
  Pool& pool = place.In(*state.mutable_plan());
  std::vector<uint32_t> excluded;
  std::ranges::set_union(pool.excluded(), lower.excluded(), std::back_inserter(excluded));
  if (lower.allowance() >= pool.allowance() && std::ssize(excluded) == pool.excluded_size()) return;
  AddHold(place, pool, state);
  pool.set_allowance(std::min(pool.allowance(), lower.allowance()));
  pool.mutable_excluded()->Assign(excluded.begin(), excluded.end());
}

void KeepFirst(size_t kept, const std::vector<uint32_t>& hosts, Pool& pool) {
  pool.mutable_excluded()->Add(hosts.begin() + static_cast<ptrdiff_t>(kept), hosts.end());
  std::ranges::sort(*pool.mutable_excluded());
}

}  // namespace tariff::allowances
