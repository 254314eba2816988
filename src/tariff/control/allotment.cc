#include "tariff/control/allotment.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "tariff/control/crews.h"
#include "tariff/policy/places.h"

namespace tariff {
namespace {

// The least share of a region's allowances that is worth taking back, and the least raise worth a version.
constexpr double kSmallestCut = 0.01;
constexpr double kSmallestRaise = 0.001;

int CountIncluded(const allowances::Place& place, const wire::Plan::Pool& pool) {
  return static_cast<int>(place.hosts->count()) - pool.excluded_size();
}

// These hosts, which `target` excludes, work on for now and share its lane time.
void KeepOn(const allowances::Place& place, std::span<const uint32_t> hosts, wire::Plan::Pool& target) {
  if (hosts.empty()) return;
  const double total = target.allowance() * CountIncluded(place, target);
  std::vector<uint32_t> excluded;
  std::ranges::set_difference(target.excluded(), hosts, std::back_inserter(excluded));
  target.mutable_excluded()->Assign(excluded.begin(), excluded.end());
  target.set_allowance(total / CountIncluded(place, target));
}

// The hosts that have an allowance in `pool` and none in `target`.
std::vector<uint32_t> Leaving(const wire::Plan::Pool& pool, const wire::Plan::Pool& target) {
  std::vector<uint32_t> leaving;
  std::ranges::set_difference(target.excluded(), pool.excluded(), std::back_inserter(leaving));
  return leaving;
}

// Drops the cuts from `wanted` if they are all too small to be worth their idle time.
void IgnoreSmallCuts(const wire::State& state, double smallest, std::vector<wire::Plan::Cell>& wanted) {
  wire::Plan cut = state.plan();
  for (int cell = 0; cell < cut.cells_size(); ++cell) {
    for (int index = 0; index < cut.cells(cell).pools_size(); ++index) {
      wire::Plan::Pool& pool = *cut.mutable_cells(cell)->mutable_pools(index);
      const wire::Plan::Pool& target = wanted[cell].pools(index);
      // A returning host needs room, however little.
      if (!std::ranges::includes(target.excluded(), pool.excluded())) return;
      // A sliver of an allowance upsets its cell's prices.
      if (target.allowance() == 0 && pool.allowance() > 0) return;
      pool.set_allowance(std::min(pool.allowance(), target.allowance()));
      *pool.mutable_excluded() = target.excluded();
    }
  }
  const LaneTotals before = Granted(state.policy(), state.plan());
  const LaneTotals after = Granted(state.policy(), cut);
  for (size_t region = 0; region < before.regions.size(); ++region) {
    if (after.regions[region] < (1 - smallest) * before.regions[region]) return;
  }
  for (const allowances::Place& place : allowances::Places(state.policy())) {
    // So does a region that has nothing.
    const wire::Plan::Pool& target = wanted[place.cell].pools(place.pool);
    if (before.regions[place.region] == 0 && target.allowance() * CountIncluded(place, target) > 0) return;
  }
  for (const allowances::Place& place : allowances::Places(state.policy())) {
    const wire::Plan::Pool& pool = place.In(state.plan());
    wire::Plan::Pool& target = *wanted[place.cell].mutable_pools(place.pool);
    if (pool.allowance() > 0) KeepOn(place, Leaving(pool, target), target);
    target.set_allowance(std::max(pool.allowance(), target.allowance()));
  }
}

// What one step may idle in a region.
struct Room {
  double lanes = 0;
  // Nothing is idle from earlier steps.
  bool whole = false;
};

std::vector<Room> Rooms(const wire::State& state, const Supply& supply) {
  const LaneTotals granted = Granted(state.policy(), state.plan());
  const LaneTotals ceilings = Committed(state.policy(), state.plan());
  const LaneTotals budgets = Budgets(state.policy());
  // What is lent answers requests where it is, so its move is in no hurry.
  const bool overloaded =
      std::ranges::none_of(supply.lots, &Lot::lent) &&
      std::ranges::all_of(supply.loads, [](double load) { return load == 0 || load >= 1; });
  std::vector<Room> rooms;
  for (size_t region = 0; region < supply.loads.size(); ++region) {
    const double load = supply.loads[region];
    // Holds that nobody can confirm are no reason to wait.
    const double stuck = budgets.regions[region] - supply.budgets.regions[region];
    const double held = ceilings.regions[region] - granted.regions[region] - stuck;
    // Where the baselines fit nowhere, a move is best over soon.
    const double share = overloaded && load > 0 ? 1 : IdleShare(supply.loads_settled ? load : 1);
    const bool works = std::ranges::any_of(supply.sellers, [&](const Seller& seller) {
      return std::cmp_equal(seller.region, region) && seller.live_lanes > 0;
    });
    // A region where nothing works may be left nothing, which shares of what it has left would never reach.
    const double even =
        works ? 0 : Granted(state.policy(), FirstState(state.policy()).plan()).regions[region];
    const double most = share * std::max(ceilings.regions[region], even);
    rooms.push_back({most - held >= most / 4 ? most - held : 0, held < most / 100});
  }
  return rooms;
}

// By region: the lanes that `wanted` takes by lowering allowances.
std::vector<double> Cuts(const wire::State& state, const std::vector<wire::Plan::Cell>& wanted) {
  std::vector<double> cuts(state.policy().regions_size());
  for (const allowances::Place& place : allowances::Places(state.policy())) {
    const double cut = place.In(state.plan()).allowance() - wanted[place.cell].pools(place.pool).allowance();
    cuts[place.region] += std::max(0.0, cut) * place.IncludedLanes(state.plan());
  }
  return cuts;
}

// Hosts go to rest in the room that the cuts leave. Each goes whole, so one may exceed it if little else
// moves.
void PutOffRests(const wire::State& state, const Census& census, const std::vector<Room>& rooms,
                 std::vector<wire::Plan::Cell>& wanted) {
  std::vector<double> idled = Cuts(state, wanted);
  for (const allowances::Place& place : allowances::Places(state.policy())) {
    const wire::Plan::Pool& pool = place.In(state.plan());
    wire::Plan::Pool& target = *wanted[place.cell].mutable_pools(place.pool);
    const Room& room = rooms[place.region];
    const double each = pool.allowance() * place.lanes;
    double& sum = idled[place.region];
    std::vector<uint32_t> staying;
    std::vector<uint32_t> leaving = Leaving(pool, target);
    std::ranges::sort(leaving, std::greater(), [&](uint32_t number) { return place.Turn(number); });
    for (const uint32_t number : leaving) {
      if (each == 0 || std::ranges::binary_search(census.pools[place.cell][place.pool].idle, number))
        continue;
      if (sum + each <= room.lanes || (room.whole && sum < room.lanes / 4)) {
        sum += each;
      } else {
        staying.push_back(number);
      }
    }
    std::ranges::sort(staying);
    KeepOn(place, staying, target);
  }
}

// Shortens the cuts in `wanted`, so that the baselines still fit while they are confirmed.
void LimitCuts(const wire::State& state, const std::vector<Room>& rooms,
               std::vector<wire::Plan::Cell>& wanted) {
  const std::vector<double> cuts = Cuts(state, wanted);
  for (const allowances::Place& place : allowances::Places(state.policy())) {
    const double from = place.In(state.plan()).allowance();
    const double room = rooms[place.region].lanes;
    wire::Plan::Pool& target = *wanted[place.cell].mutable_pools(place.pool);
    if (cuts[place.region] <= room || target.allowance() >= from) continue;
    const double step = std::lerp(from, target.allowance(), room / cuts[place.region]);
    if (target.allowance() > 0 || step > from / 4) target.set_allowance(step);
  }
}

// Silent hosts would need the planner to get their allowance back, so they are left what nobody else can
// spend.
std::vector<double> WithSpare(const Supply& supply, double host_budget, std::vector<double> allowances) {
  LaneTotals spare = supply.budgets;
  const auto region_of = [&](size_t lot) { return supply.sellers[supply.lots[lot].seller].region; };
  const auto take = [&](size_t lot, double allowance) {
    spare.regions[region_of(lot)] -= allowance * supply.lots[lot].charged_lanes;
    spare.fleet -= allowance * supply.lots[lot].charged_lanes;
  };
  for (size_t lot = 0; lot < allowances.size(); ++lot) take(lot, allowances[lot]);
  for (size_t lot = 0; lot < allowances.size(); ++lot) {
    const double room = std::min(spare.regions[region_of(lot)], spare.fleet) / supply.lots[lot].charged_lanes;
    const double more = std::min(room, host_budget - allowances[lot]);
    if (supply.lots[lot].most >= host_budget || supply.lots[lot].unheard || more < kSmallestRaise) continue;
    allowances[lot] += more;
    take(lot, more);
  }
  return allowances;
}

// A cell may lose a matcher just as a plan takes from it. What it then cannot confirm is of use only to
// itself.
void UndoStuckCuts(const wire::State& state, const Census& census, std::vector<wire::Plan::Cell>& wanted) {
  for (const allowances::Place& place : allowances::Places(state.policy())) {
    const std::optional<int> lot = census.pools[place.cell][place.pool].lot;
    if (!lot || census.supply.lots[*lot].confirmable || census.supply.lots[*lot].live_lanes == 0) continue;
    wire::Plan::Pool& pool = *wanted[place.cell].mutable_pools(place.pool);
    for (const wire::Plan::Hold& hold : state.plan().holds()) {
      if (hold.until() > state.change().version() && hold.cell() == place.home->name() &&
          hold.hosts().hardware() == place.hosts->hardware() &&
          std::ranges::includes(pool.excluded(), hold.granted().excluded()))
        pool.set_allowance(std::max(pool.allowance(), hold.granted().allowance()));
    }
  }
}

}  // namespace

bool Allot(const Census& census, const std::vector<double>& allowances, double reluctance,
           wire::State& state) {
  std::vector<wire::Plan::Cell> wanted =
      FormCrews(state, census, WithSpare(census.supply, state.policy().host_budget(), allowances));
  UndoStuckCuts(state, census, wanted);
  IgnoreSmallCuts(state, kSmallestCut * reluctance, wanted);
  const std::vector<Room> rooms = Rooms(state, census.supply);
  PutOffRests(state, census, rooms, wanted);
  LimitCuts(state, rooms, wanted);
  const wire::Plan before = state.plan();
  Grant(wanted, state);
  for (int cell = 0; cell < before.cells_size(); ++cell) {
    for (int index = 0; index < before.cells(cell).pools_size(); ++index) {
      const wire::Plan::Pool& old = before.cells(cell).pools(index);
      const wire::Plan::Pool& pool = state.plan().cells(cell).pools(index);
      if (std::abs(pool.allowance() - old.allowance()) > kSmallestRaise * reluctance ||
          !std::ranges::equal(pool.excluded(), old.excluded())) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace tariff
