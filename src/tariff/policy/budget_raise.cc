// An operator's raise of a budget.
#include <algorithm>
#include <cmath>

#include "tariff/policy/allowances.h"
#include "tariff/policy/places.h"

namespace tariff::allowances {
namespace {

// Gives the pool `lanes`, which is no less than it has. Excluded hosts join only if the others cannot take
// it.
void Widen(const Place& place, double lanes, double host_budget, wire::Plan::Pool& pool) {
  const double total = lanes / place.lanes;
  const double all = place.hosts->count();
  double working = all - pool.excluded_size();
  if (total > working * host_budget) {
    const double without_a_fall =
        pool.allowance() > 0 ? std::floor(total / pool.allowance() * kRounding) : all;
    working = std::clamp(std::min(std::ceil(total / host_budget), without_a_fall), working, all);
    pool.mutable_excluded()->Truncate(static_cast<int>(all - working));
  }
  if (working > 0) pool.set_allowance(std::max(pool.allowance(), std::min(total / working, host_budget)));
}

}  // namespace

std::vector<wire::Plan::Cell> RaisedInProportion(const wire::Plan& old_even, const wire::Plan& even,
                                                 const wire::State& state) {
  const wire::Plan& plan = state.plan();
  const double host_budget = state.policy().host_budget();
  const std::vector<Place> places = Places(state.policy());
  // By place, and by cell: what its full pools cannot take, and the room in the others.
  std::vector<double> lanes;
  std::vector<double> over(plan.cells_size());
  std::vector<double> room(plan.cells_size());
  for (const Place& place : places) {
    const wire::Plan::Region& region = plan.regions(place.region);
    const double from = place.In(old_even).allowance();
    const double to = place.In(even).allowance();
    const double full = host_budget * place.AllLanes();
    double wanted = place.GrantedLanes(plan);
    // While a budget is divided, what silent hosts get could not be taken back for the others.
    if (to > from && to >= host_budget) {
      wanted = full;
    } else if (region.stranded() == 0 && from > 0) {
      wanted *= std::max(1.0, to / from);
    }
    lanes.push_back(std::min(wanted, full));
    over[place.cell] += wanted - lanes.back();
    room[place.cell] += full - lanes.back();
  }
  const std::set<std::string_view> funded = FundedCells(places, plan);
  std::vector<wire::Plan::Cell> wanted(plan.cells().begin(), plan.cells().end());
  for (size_t index = 0; index < places.size(); ++index) {
    const Place& place = places[index];
    const double part = room[place.cell] > 0 ? std::min(1.0, over[place.cell] / room[place.cell]) : 0;
    const double raised = std::lerp(lanes[index], host_budget * place.AllLanes(), part);
    const bool present = funded.contains(place.home->name()) && !plan.regions(place.region).lost();
    if (raised > place.GrantedLanes(plan) && present)
      Widen(place, raised, host_budget, *wanted[place.cell].mutable_pools(place.pool));
  }
  return wanted;
}

}  // namespace tariff::allowances
