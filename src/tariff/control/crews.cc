#include "tariff/control/crews.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>

#include "tariff/control/upgrade.h"
#include "tariff/policy/crew_size.h"
#include "tariff/policy/places.h"

namespace tariff {
namespace {

using allowances::kRounding;
using allowances::Place;
using Pool = wire::Plan::Pool;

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
  if (crew.size == 0 || crew.allowance == 0 || crew.total < TooThin(best) * crew.size)
    return crew.AtMost(best);
  return std::max(crew.Grown(best), crew.AtMost(busy ? most : std::min(most, kCrewTolerance * best)));
}

// A pool's hosts, in the order in which they get a place in its crew.
struct LineUp {
  std::vector<uint32_t> hosts;
  // Those in the present crew; those of them that are to stay; and all that could work.
  double members = 0;
  double staying = 0;
  double able = 0;
};

// The present crew comes first. The share of a member that is gone is only on loan, which ends with either
// matcher, so if `replace` those come last of it, and one at a time gives way to a host that rests.
LineUp LineUpOf(const Place& place, const Pool& present, const Pool& wanted, const Census::Pool& counted,
                bool replace) {
  enum Rank { kMember, kGoneMember, kReady, kReplaced, kAway };
  std::vector<std::tuple<Rank, double, uint32_t>> ranked;
  std::array<double, kAway + 1> counts{};
  for (const uint32_t number : place.Included(wanted)) {
    const bool gone = std::ranges::binary_search(counted.gone, number);
    Rank rank = gone || std::ranges::binary_search(counted.silent, number) ? kAway : kReady;
    if (!std::ranges::binary_search(present.excluded(), number) &&
        (present.allowance() > 0 || rank == kReady))
      rank = kMember;
    if (rank == kMember && gone && replace) rank = counts[kReplaced] == 0 ? kReplaced : kGoneMember;
    ++counts[rank];
    ranked.emplace_back(rank, place.Turn(number), number);
  }
  std::ranges::sort(ranked);
  LineUp line{.hosts = {},
              .members = counts[kMember] + counts[kGoneMember] + counts[kReplaced],
              .staying = counts[kMember],
              .able = counts[kMember] + counts[kReady]};
  for (const auto& [rank, turn, number] : ranked) line.hosts.push_back(number);
  return line;
}

}  // namespace

std::vector<wire::Plan::Cell> FormCrews(const wire::State& state, const Census& census,
                                        const std::vector<double>& allowances) {
  const double most = state.policy().host_budget();
  const std::vector<double> capacities = census.Capacities(allowances);
  std::vector<wire::Plan::Cell> wanted = census.Wanted(allowances);
  EvenOutCells(state.policy(), census, wanted);
  for (const Place& place : allowances::Places(state.policy())) {
    const Census::Pool& counted = census.pools[place.cell][place.pool];
    const Pool& present = place.In(state.plan());
    Pool& pool = *wanted[place.cell].mutable_pools(place.pool);
    if (!counted.lot || !counted.may_rest || (pool.allowance() == 0 && present.allowance() == 0)) continue;
    const Lot& lot = census.supply.lots[*counted.lot];
    const double load = census.supply.loads[place.region];
    const bool busy = load >= kBusyLoad;
    // A member's share is idle while it is replaced.
    const bool affordable =
        present.allowance() * place.lanes <= (1 - load / kFittingLoad) * capacities[place.region];
    const LineUp line =
        LineUpOf(place, present, pool, counted, lot.confirmable && affordable && lot.live_lanes > 0);
    const auto all = static_cast<double>(line.hosts.size());
    const Crew crew{pool.allowance() * all, line.members, present.allowance()};
    const double largest = line.able > 0 ? std::min(all, std::max(line.able, crew.AtMost(most))) : all;
    const double best = std::min(
        most, std::max(MostExposed(load, capacities[place.region] / place.lanes), lot.for_baselines));
    double size = crew.size;
    if (crew.total > 0) size = best > 0 ? std::min(largest, NextSize(crew, best, most, busy)) : largest;
    // Nothing may be taken that nobody could confirm.
    if (!lot.confirmable && crew.allowance > 0) size = std::clamp(size, crew.size, crew.Grown(0));
    if (!census.supply.loads_settled) size = std::max(size, line.staying);
    if (size > 0) pool.set_allowance(std::min(crew.total / size, most));
    if (!lot.confirmable) pool.set_allowance(std::max(pool.allowance(), crew.allowance));
    allowances::KeepFirst(static_cast<size_t>(size), line.hosts, pool);
  }
  return wanted;
}

}  // namespace tariff
