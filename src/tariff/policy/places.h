#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "tariff/wire/state.pb.h"

// The parts from which allowances.h is built.
namespace tariff::allowances {

// Absorbs the rounding of sums, and nothing else.
inline constexpr double kRounding = 1 + 1e-9;

// One pool of a policy.
struct Place {
  int cell = 0;
  int pool = 0;
  int region = 0;
  uint32_t lanes = 0;
  const wire::Policy::Cell* home = nullptr;
  const wire::Policy::Pool* hosts = nullptr;

  const wire::Plan::Pool& In(const wire::Plan& plan) const { return plan.cells(cell).pools(pool); }
  wire::Plan::Pool& In(wire::Plan& plan) const { return *plan.mutable_cells(cell)->mutable_pools(pool); }
  double AllLanes() const { return static_cast<double>(hosts->count()) * lanes; }
  double IncludedLanes(const wire::Plan& plan) const {
    return AllLanes() - static_cast<double>(In(plan).excluded_size()) * lanes;
  }
  double GrantedLanes(const wire::Plan& plan) const { return In(plan).allowance() * IncludedLanes(plan); }
  // The numbers of the hosts that `granted` does not exclude, in rising order.
  std::vector<uint32_t> Included(const wire::Plan::Pool& granted) const;
  // Where only some hosts work, those with the lowest turns do. Any first few are spread evenly, so they lose
  // only their share when a range of hosts fails.
  double Turn(uint32_t number) const;
};

template <class List>
int IndexOf(const List& list, const std::string& name) {
  return static_cast<int>(
      std::ranges::find(list, name, [](const auto& item) -> const std::string& { return item.name(); }) -
      list.begin());
}

inline uint64_t End(const wire::Policy::Pool& hosts) { return uint64_t{hosts.first()} + hosts.count(); }

std::vector<Place> Places(const wire::Policy& policy);
// The cell's pool that has any of the hold's hosts, or null.
const wire::Policy::Pool* PoolWithAnyOf(const wire::Policy::Cell& cell, const wire::Plan::Hold& hold);

// What a cell that is away gets cannot be taken back. One without any allowance may never have run, so only
// the planner, which hears it, gives it some.
std::set<std::string_view> FundedCells(const std::vector<Place>& places, const wire::Plan& plan);

// Counts `granted` against the budgets until the place's cell confirms the state's version.
void AddHold(const Place& place, const wire::Plan::Pool& granted, wire::State& state);
// Leaves each pool only a few holds, and one for each further cut, by merging its latest.
void MergeHolds(wire::Plan& plan);
// Takes what `lower` takes away, with a hold, and gives nothing.
void Lower(const Place& place, const wire::Plan::Pool& lower, wire::State& state);

// Excludes all of `hosts` but the first `kept`.
void KeepFirst(size_t kept, const std::vector<uint32_t>& hosts, wire::Plan::Pool& pool);
// Lowers allowances until they fit the budgets, where the plan's prices say that it costs least. Adds no
// hold.
void CutToFit(const wire::Policy& policy, wire::Plan& plan);
// Lowers them further, until they fit beside what cells have not returned since a restore.
void LeaveRoomForTheUnreturned(const wire::Policy& policy, wire::Plan& plan);
// Makes the cut from `uncut` to `plan` again where baselines would take most of what is left, so that it
// answers the most requests. The planner could do that only by moving lane time, which is idle meanwhile.
// No host gets more than in `uncut`.
void FavourBaselines(const wire::Policy& policy, const wire::Plan& uncut, wire::Plan& plan);
// The pools of `state`, with each cell's lanes raised as its even share is from one plan to the other.
std::vector<wire::Plan::Cell> RaisedInProportion(const wire::Plan& old_even, const wire::Plan& even,
                                                 const wire::State& state);

}  // namespace tariff::allowances
