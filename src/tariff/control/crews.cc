#include "tariff/control/crews.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <tuple>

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
// Nobody can call on resting hosts while the planner or the store is down. If half of a region's hosts fail
// then, a crew of n loses half of its lane time, with a deviation of 0.5 over the root of n. The baselines
// must still fit if it loses this many deviations more.
constexpr double kDeviations = 1.75;
// Where they could not spare half anyway, those deviations may take this share of what they can spare.
constexpr double kLeastMargin = 0.15;

// The largest allowance that is safe by that rule, unless whole baselines need more. `region_in_hosts` is the
// region's lane time, in hosts kept busy.
double BestAllowance(const Lot& lot, double load, double region_in_hosts) {
  const double margin = std::max({0.5 - load, kLeastMargin * (1 - load), 0.0});
  return std::max(region_in_hosts * std::pow(2 * margin / kDeviations, 2), lot.for_baselines);
}

// A pool's hosts that can work, in the order in which they are wanted. Slow ones come last, since lane time
// counts against the budget however little it does. Otherwise the present crew comes first.
struct Candidates {
  std::vector<uint32_t> numbers;
  double working = 0;
  double brisk = 0;
};

Candidates CandidatesOf(const Place& place, const Pool& present, const Pool& fit,
                        std::span<const uint32_t> slow) {
  Candidates hosts{place.Included(fit)};
  const auto rank = [&](uint32_t number) {
    return std::tuple(std::ranges::binary_search(slow, number),
                      std::ranges::binary_search(present.excluded(), number), place.Turn(number));
  };
  std::ranges::sort(hosts.numbers, {}, rank);
  for (const uint32_t number : hosts.numbers) {
    const auto [is_slow, rests, turn] = rank(number);
    hosts.brisk += is_slow ? 0 : 1;
    hosts.working += rests ? 0 : 1;
  }
  return hosts;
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
    std::span<const uint32_t> slow;
    if (lot.confirmable && !busy) slow = counted.slow;
    const Candidates hosts = CandidatesOf(place, present, pool, slow);
    const auto all = static_cast<double>(hosts.numbers.size());
    const Crew crew{pool.allowance() * all, hosts.working, present.allowance()};
    const double best = std::min(most, BestAllowance(lot, load, capacities[place.region] / place.lanes));
    double size = crew.size;
    if (crew.total > 0) {
      const double fit = std::min(all, std::max(hosts.brisk, crew.AtMost(most)));
      size = best > 0 ? std::min(fit, NextSize(crew, best, most, busy)) : fit;
    }
    // Nothing may be taken that nobody could confirm.
    if (!lot.confirmable && crew.allowance > 0) size = std::clamp(size, crew.size, crew.Grown(0));
    if (!census.supply.loads_settled) size = std::max(size, crew.size);
    if (size > 0) pool.set_allowance(std::min(crew.total / size, most));
    if (!lot.confirmable) pool.set_allowance(std::max(pool.allowance(), crew.allowance));
    allowances::KeepFirst(static_cast<size_t>(size), hosts.numbers, pool);
  }
  return wanted;
}

}  // namespace tariff
