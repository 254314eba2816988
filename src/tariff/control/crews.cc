#include "tariff/control/crews.h"

#include <algorithm>
#include <cmath>

#include "tariff/policy/places.h"

namespace tariff {
namespace {

using allowances::kRounding;
using allowances::Place;
using Pool = wire::Plan::Pool;

// A crew stands while its allowance is within this factor of the best.
constexpr double kTolerance = 1.25;
// Above this allowance, a smaller crew gains too little to be worth the move.
constexpr double kAmple = 0.35;
// The share of its region's lane time that one host may hold, if there were no baselines.
constexpr double kExposure = 0.4;

// A failed host's share lies idle for a lease, or for as long as a matcher is down too. Failures take more or
// less than their share of a crew, by about the root of what one host holds, and that must stay small beside
// what the baselines can spare. `region_in_hosts` is the region's lane time, in hosts kept busy.
double BestAllowance(const Lot& lot, double load, double region_in_hosts) {
  const double spare = std::max(0.0, 1 - load);
  return std::max(kExposure * spare * spare * region_in_hosts, lot.for_baselines);
}

// A pool's lane time, in hosts kept busy, and who has it now.
struct Crew {
  double total = 0;
  double size = 0;
  double allowance = 0;

  double AtMost(double each) const { return std::ceil(total / each / kRounding); }
  // Hosts that join at no less than the present allowance take nothing from the others.
  double Grown(double each) const {
    return std::max(size, std::floor(total / std::max(allowance, each) * kRounding));
  }
};

// A `busy` region has little to spare for a move, so its crews grow only as they must.
double NextSize(const Crew& crew, double best, double most, bool busy) {
  if (crew.size == 0 || crew.allowance == 0 || crew.total < std::min(best / kTolerance, kAmple) * crew.size)
    return crew.AtMost(best);
  return std::max(crew.Grown(best), crew.AtMost(busy ? most : std::min(most, kTolerance * best)));
}

}  // namespace

std::vector<wire::Plan::Cell> FormCrews(const wire::State& state, const Census& census,
                                        const std::vector<double>& allowances) {
  const double most = state.policy().host_budget();
  const std::vector<double> capacities = census.Capacities(allowances);
  std::vector<wire::Plan::Cell> wanted = census.Wanted(allowances);
  for (const Place& place : allowances::Places(state.policy())) {
    const Census::Pool& counted = census.pools[place.cell][place.pool];
    const Pool& present = place.In(state.plan());
    Pool& pool = *wanted[place.cell].mutable_pools(place.pool);
    if (!counted.lot || !counted.may_rest || (pool.allowance() == 0 && present.allowance() == 0)) continue;
    const Lot& lot = census.supply.lots[*counted.lot];
    const double load = census.supply.loads[place.region];
    const bool busy = load >= kBusyLoad;
    // The present crew comes first.
    std::vector<uint32_t> hosts = place.Included(pool);
    std::ranges::sort(hosts, {}, [&](uint32_t number) { return place.Turn(number); });
    const auto resting = std::ranges::stable_partition(
        hosts, [&](uint32_t number) { return !std::ranges::binary_search(present.excluded(), number); });
    const auto all = static_cast<double>(hosts.size());
    const Crew crew{pool.allowance() * all, all - static_cast<double>(resting.size()), present.allowance()};
    const double best = std::min(most, BestAllowance(lot, load, capacities[place.region] / place.lanes));
    double size = crew.size;
    if (crew.total > 0) size = best > 0 ? std::min(all, NextSize(crew, best, most, busy)) : all;
    // Nothing may be taken that nobody could confirm.
    if (!lot.confirmable && crew.allowance > 0) size = std::clamp(size, crew.size, crew.Grown(0));
    if (!census.supply.loads_settled) size = std::max(size, crew.size);
    if (size > 0) pool.set_allowance(std::min(crew.total / size, most));
    if (!lot.confirmable) pool.set_allowance(std::max(pool.allowance(), crew.allowance));
    allowances::KeepFirst(static_cast<size_t>(size), hosts, pool);
  }
  return wanted;
}

}  // namespace tariff
