// An operator's cut to about the baselines' cost or below.
#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <optional>

#include "tariff/policy/crew_size.h"
#include "tariff/policy/overload.h"
#include "tariff/policy/places.h"

namespace tariff::allowances {
namespace {

double YieldOf(const wire::Policy& policy, const wire::Plan& plan, const Place& place) {
  const wire::Plan::Region& region = plan.regions(place.region);
  const int hardware = IndexOf(policy.classes(), place.hosts->hardware());
  const double yield = hardware < region.baseline_yields_size() ? region.baseline_yields(hardware) : 0;
  return !region.lost() && yield > 0 && std::isfinite(yield) ? yield : 0;
}

std::vector<BaselineSource> SourcesOf(const wire::Policy& policy, const wire::Plan& plan) {
  std::map<std::pair<int, double>, double> lanes;
  for (const Place& place : Places(policy))
    lanes[{place.region, YieldOf(policy, plan, place)}] += place.GrantedLanes(plan);
  std::vector<BaselineSource> sources;
  sources.reserve(lanes.size());
  for (const auto& [key, amount] : lanes) sources.push_back({key.first, amount, key.second});
  return sources;
}

// By region: the lanes that it is to keep, or nothing if its cut can stand.
std::vector<std::optional<double>> ShortRegions(const wire::Policy& policy, const wire::Plan& uncut,
                                                const wire::Plan& plan) {
  std::vector<double> demand;
  std::vector<Duration> times_left;
  for (const wire::Plan::Region& region : plan.regions()) {
    demand.push_back(region.demand());
    times_left.push_back(FromMillis(region.time_left_ms()));
  }
  std::vector<double> fitting(demand.size());
  for (const BaselineSource& source : SourcesOf(policy, plan))
    fitting[source.region] += kBusyLoad * source.lanes * source.yield;
  const double all_fitting = std::accumulate(fitting.begin(), fitting.end(), 0.0);
  const LaneTotals budgets = Budgets(policy);
  const LaneTotals before = Granted(policy, uncut);
  const LaneTotals after = Granted(policy, plan);
  std::vector<std::optional<double>> kept(demand.size());
  if (all_fitting == 0 || before.fleet <= after.fleet * kRounding) return kept;
  if (all_fitting < std::accumulate(demand.begin(), demand.end(), 0.0) &&
      after.fleet * kRounding >= budgets.fleet) {
    std::ranges::copy(DivideForBaselines(policy, SourcesOf(policy, uncut), demand, budgets, {}, times_left),
                      kept.begin());
    return kept;
  }
  for (size_t region = 0; region < kept.size(); ++region) {
    if (fitting[region] < demand[region] && after.regions[region] < before.regions[region])
      kept[region] = after.regions[region];
  }
  return kept;
}

// Gives a pool's lane time to so few of its hosts that each has a useful allowance, but none over `most`.
void RestHosts(const Place& place, double useful, double most, wire::Plan::Pool& pool) {
  std::vector<uint32_t> working = place.Included(pool);
  const double total = pool.allowance() * static_cast<double>(working.size());
  const auto kept = static_cast<size_t>(std::max(std::floor(total / useful), std::ceil(total / most)));
  if (kept >= working.size()) return;
  std::ranges::sort(working, {}, [&](uint32_t number) { return place.Turn(number); });
  KeepFirst(kept, working, pool);
  pool.set_allowance(std::min(most, total / static_cast<double>(kept)));
}

// Deep work does not fit a small allowance, and the planner could gather it only in steps that each idle
// some.
void FormCrews(const wire::Policy& policy, const wire::Plan& uncut, wire::Plan& plan) {
  const LaneTotals granted = Granted(policy, plan);
  std::vector<double> room(plan.regions_size());
  for (const BaselineSource& source : SourcesOf(policy, plan))
    room[source.region] += source.lanes * source.yield;
  double demand = 0;
  for (const wire::Plan::Region& region : plan.regions()) demand += region.demand();
  for (const Place& place : Places(policy)) {
    wire::Plan::Pool& pool = place.In(plan);
    const double most = place.In(uncut).allowance();
    // What goes to a silent host there may be neither lent nor taken back.
    if (YieldOf(policy, uncut, place) == 0 || plan.regions(place.region).stranded() > 0 ||
        pool.allowance() == 0 || pool.allowance() >= most)
      continue;
    const double load = std::max(plan.regions(place.region).demand() / room[place.region],
                                 demand / std::accumulate(room.begin(), room.end(), 0.0));
    // A cut cannot tell whether the cell lends, so it leaves closer choices to the planner.
    if (pool.allowance() < TooThin(most) &&
        most <= MostExposed(load, granted.regions[place.region] / place.lanes))
      RestHosts(place, most, most, pool);
  }
}

}  // namespace

void FavourBaselines(const wire::Policy& policy, const wire::Plan& uncut, wire::Plan& plan) {
  const std::vector<std::optional<double>> kept = ShortRegions(policy, uncut, plan);
  const std::vector<double> before = Granted(policy, uncut).regions;
  // Gateways count on every cell, so each keeps its part, and gives it to its best classes.
  std::vector<double> left(policy.cells_size());
  std::map<std::pair<double, int>, std::vector<Place>, std::greater<>> by_yield_and_cell;
  for (const Place& place : Places(policy)) {
    if (place.GrantedLanes(uncut) == 0) continue;
    left[place.cell] += place.GrantedLanes(uncut) * kept[place.region].value_or(0) / before[place.region];
    by_yield_and_cell[{YieldOf(policy, plan, place), place.cell}].push_back(place);
  }
  for (const auto& [key, places] : by_yield_and_cell) {
    const auto [yield, cell] = key;
    double lanes = 0;
    for (const Place& place : places) lanes += place.GrantedLanes(uncut);
    const double taken = std::min(lanes, left[cell]);
    left[cell] -= taken;
    for (const Place& place : places) {
      wire::Plan::Pool& pool = place.In(plan);
      const double most = place.In(uncut).allowance();
      if (kept[place.region]) pool.set_allowance(most * (taken / lanes));
      if (yield > 0 && pool.allowance() > 0 && pool.allowance() < most)
        RestHosts(place, kUsefulBaselines / yield, most, pool);
    }
  }
  FormCrews(policy, uncut, plan);
}

}  // namespace tariff::allowances
