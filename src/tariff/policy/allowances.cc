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
#include <tuple>

#include "tariff/policy/former_budgets.h"
#include "tariff/policy/handovers.h"
#include "tariff/policy/host_ranges.h"
#include "tariff/policy/leavers.h"
#include "tariff/policy/loans.h"
#include "tariff/policy/places.h"
#include "tariff/policy/restore.h"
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

bool IsWhole(const Pool& granted, double host_budget) {
  return granted.allowance() == host_budget && granted.excluded().empty();
}

// Says whose claims on one host overlap, and whose add up.
class Spenders {
 public:
  Spenders(const wire::Policy& policy, const wire::Plan& plan)
      : policy_(policy), shares_(BudgetShares(policy)) {
    for (const Hold& hold : plan.holds()) {
      if (!IsWhole(hold.granted(), HostBudgetOf(hold, policy, plan))) lenders_.insert(hold.cell());
    }
  }

  // A cell's name, or none where every host has all that it can spend, so that nothing is lent.
  std::string_view Of(const Place& place) const {
    const bool lent = IsDivided(policy_, shares_, place.region) || HasLent(place.home->name());
    return lent ? std::string_view(place.home->name()) : std::string_view();
  }
  std::string_view Of(const Hold& hold) const {
    const int region = IndexOf(policy_.regions(), hold.region());
    const bool lent =
        region == policy_.regions_size() || IsDivided(policy_, shares_, region) || HasLent(hold.cell());
    return lent ? std::string_view(hold.cell()) : std::string_view();
  }

 private:
  bool HasLent(const std::string& cell) const { return lenders_.contains(cell); }

  const wire::Policy& policy_;
  LaneTotals shares_;
  // The cells that may be lending under an older version.
  std::set<std::string> lenders_;
};

// By region, class and spender.
using ClaimBook = std::map<std::tuple<std::string_view, std::string_view, std::string_view>, Claims>;

LaneTotals Total(const wire::Policy& policy, ClaimBook& book) {
  LaneTotals totals{std::vector<double>(policy.regions_size())};
  for (auto& [where, claims] : book) {
    const double lanes = claims.Total();
    const int region = IndexOf(policy.regions(), std::string(std::get<0>(where)));
    if (region < policy.regions_size()) totals.regions[region] += lanes;
    totals.fleet += lanes;
  }
  return totals;
}

template <class Operation>
LaneTotals Combined(LaneTotals totals, const LaneTotals& others, Operation operation) {
  std::ranges::transform(totals.regions, others.regions, totals.regions.begin(), operation);
  totals.fleet = operation(totals.fleet, others.fleet);
  return totals;
}

LaneTotals Plus(const LaneTotals& totals, const LaneTotals& more) {
  return Combined(totals, more, std::plus());
}

LaneTotals Highest(const LaneTotals& one, const LaneTotals& other) {
  return Combined(one, other, std::ranges::max);
}

// Without what a restore has lost track of, nor the holds up to the version `after`.
LaneTotals CeilingsOf(const wire::Policy& policy, const wire::Plan& plan, bool with_leavers,
                      uint64_t after = 0) {
  const Spenders spenders(policy, plan);
  ClaimBook book;
  for (const Place& place : Places(policy)) {
    book[{place.home->region(), place.hosts->hardware(), spenders.Of(place)}].Add(*place.hosts, place.lanes,
                                                                                  place.In(plan));
  }
  for (const Hold& hold : plan.holds()) {
    if ((hold.left() && !with_leavers) || hold.until() <= after || IsOfTheRestore(hold, plan)) continue;
    book[{hold.region(), hold.hosts().hardware(), spenders.Of(hold)}].Add(hold.hosts(), hold.lanes(),
                                                                          hold.granted());
  }
  return Total(policy, book);
}

// The budgets, if their shares also counted the hosts that have left. The fleet may never have had all those
// at once, so each is at most the one that `pick` takes of the budgets from before their removals.
template <class Pick>
LaneTotals BeforeRemovals(const wire::Policy& policy, const wire::Plan& plan, Pick pick) {
  Pool all;
  all.set_allowance(1);
  ClaimBook book;
  for (const Place& place : Places(policy))
    book[{place.home->region(), place.hosts->hardware(), {}}].Add(*place.hosts, place.lanes, all);
  const LaneTotals budgets = Budgets(policy);
  // By region, and last for the fleet.
  std::vector<std::optional<double>> former(policy.regions_size() + 1);
  const auto note = [&](std::optional<double>& known, double lanes) {
    known = pick(known.value_or(lanes), lanes);
  };
  for (const Hold& hold : plan.holds()) {
    book[{hold.region(), hold.hosts().hardware(), {}}].Add(hold.hosts(), hold.lanes(), all);
    if (!hold.left()) continue;
    const BudgetsBeforeRemoval before = BeforeTheRemovalOf(hold, policy, plan, budgets);
    note(former.back(), before.fleet);
    if (const int region = IndexOf(policy.regions(), hold.region()); region < policy.regions_size())
      note(former[region], before.region);
  }
  const LaneTotals lanes = Total(policy, book);
  LaneTotals looser = BudgetsFor(policy, lanes);
  if (const std::optional<double> most = former.back())
    looser.fleet = std::max(budgets.fleet, std::min(lanes.fleet * policy.fleet_budget(), *most));
  for (int region = 0; region < policy.regions_size(); ++region) {
    const double share = lanes.regions[region] * policy.regions(region).budget();
    if (const std::optional<double> most = former[region])
      looser.regions[region] = std::max(budgets.regions[region], std::min(share, *most));
  }
  return looser;
}

// The lanes by which removals that have not arrived have cut each budget. Holds end in any order, so only
// what every one of them allows counts.
LaneTotals CutByRemovals(const wire::Policy& policy, const wire::Plan& plan) {
  LaneTotals cut{std::vector<double>(policy.regions_size())};
  if (std::ranges::none_of(plan.holds(), &Hold::left)) return cut;
  const LaneTotals before = BeforeRemovals(policy, plan, std::ranges::min);
  const LaneTotals budgets = Budgets(policy);
  for (int region = 0; region < policy.regions_size(); ++region)
    cut.regions[region] = std::max(0.0, before.regions[region] - budgets.regions[region]);
  cut.fleet = std::max(0.0, before.fleet - budgets.fleet);
  return cut;
}

// What `ceilings` and a restore's reserve take of the policy's budgets, if they need only fit `looser` ones.
LaneTotals Under(const LaneTotals& looser, const LaneTotals& ceilings, const wire::Policy& policy,
                 const wire::Plan& plan) {
  return Combined(Plus(ceilings, UnreturnedLanes(policy, plan, looser).reserved),
                  Combined(looser, Budgets(policy), std::minus()), std::minus());
}

// What counts against the policy's budgets, of all but the holds up to the version `after`.
LaneTotals CommittedAfter(uint64_t after, const wire::Policy& policy, const wire::Plan& plan) {
  const LaneTotals all = CeilingsOf(policy, plan, /*with_leavers=*/true, after);
  const LaneTotals reserved = UnreturnedLanes(policy, plan).reserved;
  // Leavers that are left out bring no part of a budget.
  if (after > 0 || std::ranges::none_of(plan.holds(), &Hold::left)) return Plus(all, reserved);
  // The rest must fit by itself, for when the removals arrive.
  return Highest(Under(Plus(Budgets(policy), CutByRemovals(policy, plan)), all, policy, plan),
                 Plus(CeilingsOf(policy, plan, /*with_leavers=*/false), reserved));
}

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

HostRanges<Place> RangesOf(const std::vector<Place>& places) {
  HostRanges<Place> ranges;
  for (const Place& place : places) ranges.Add(place.home->region(), *place.hosts, place);
  return ranges;
}

// The most that a pool can be granted without raising any host above what `before` gave it in `old_places`.
Pool Inherit(const Place& place, std::span<const Place* const> old_places, const wire::Plan& before) {
  std::optional<double> least;
  std::vector<bool> had(place.hosts->count());
  for (const Place* found : old_places) {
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

// The pool of `ranges` that has any of these hosts in the same cell, or null.
const Place* HeirOf(const HostRanges<Place>& ranges, const std::string& region, const std::string& cell,
                    const wire::Policy::Pool& hosts) {
  for (const Place* place : ranges.Overlapping(region, hosts)) {
    if (place->home->name() == cell) return place;
  }
  return nullptr;
}

bool HasAll(const Place* heir, const wire::Policy::Pool& hosts) {
  return heir != nullptr && heir->hosts->first() <= hosts.first() && End(*heir->hosts) >= End(hosts);
}

// Adds the hold's part for the numbers from `first` to `end`, unless none of them has an allowance.
void AddPart(const Hold& hold, uint64_t first, uint64_t end, wire::Plan& plan) {
  first = std::max<uint64_t>(first, hold.hosts().first());
  end = std::min(end, End(hold.hosts()));
  if (first >= end) return;
  Hold part = hold;
  part.mutable_hosts()->set_first(first);
  part.mutable_hosts()->set_count(end - first);
  part.mutable_granted()->clear_excluded();
  for (const uint32_t number : hold.granted().excluded()) {
    if (number >= first && number < end) part.mutable_granted()->add_excluded(number);
  }
  if (std::cmp_less(part.granted().excluded_size(), end - first)) *plan.add_holds() = std::move(part);
}

// Hosts that stay in a pool can confirm for themselves, so those that leave it get holds of their own.
void SetLeaversApart(const wire::Policy& before, const HostRanges<Place>& ranges, wire::Plan& plan) {
  const LaneTotals budgets = Budgets(before);
  google::protobuf::RepeatedPtrField<Hold> holds;
  holds.Swap(plan.mutable_holds());
  for (Hold& hold : holds) {
    const Place* heir = HeirOf(ranges, hold.region(), hold.cell(), hold.hosts());
    if (hold.left() || HasAll(heir, hold.hosts())) {
      *plan.add_holds() = std::move(hold);
      continue;
    }
    const uint64_t first = heir != nullptr ? heir->hosts->first() : 0;
    const uint64_t end = heir != nullptr ? End(*heir->hosts) : 0;
    AddPart(hold, first, end, plan);
    hold.set_left(true);
    hold.set_former_fleet_budget(budgets.fleet);
    if (const int region = IndexOf(before.regions(), hold.region()); region < before.regions_size())
      hold.set_former_region_budget(budgets.regions[region]);
    AddPart(hold, 0, first, plan);
    AddPart(hold, end, UINT64_MAX, plan);
  }
}

// Adds holds for the old pools that lost hosts or allowance.
void HoldWhatEnded(const wire::State& before, wire::State& after) {
  const std::vector<Place> places = Places(after.policy());
  const HostRanges<Place> ranges = RangesOf(places);
  // Any host may have a loan of up to the former host budget.
  const bool loans_fall = after.policy().host_budget() < before.policy().host_budget();
  for (const Place& old : Places(before.policy())) {
    const Place* heir = HeirOf(ranges, old.home->region(), old.home->name(), *old.hosts);
    const Pool& granted = old.In(before.plan());
    if (loans_fall || !HasAll(heir, *old.hosts) || heir->lanes != old.lanes ||
        heir->In(after.plan()).allowance() < granted.allowance() ||
        Drops(old, granted, heir->In(after.plan()))) {
      AddHold(old, granted, after);
    }
  }
  SetLeaversApart(before.policy(), ranges, *after.mutable_plan());
  allowances::MergeHolds(*after.mutable_plan());
}

// What the plan remembers of earlier versions, but for its holds.
void CarryRecords(const wire::State& before, wire::State& after) {
  const wire::Plan& old = before.plan();
  wire::Plan& plan = *after.mutable_plan();
  plan.set_restored_version(old.restored_version());
  if (IsRestoreOpen(old) || !before.unaware_cells().empty()) *plan.mutable_restore() = old.restore();
  plan.set_withheld_version(old.withheld_version());
  NoteFormerBudgets(before, after);
  if (old.drained_hosts().empty()) return;
  const std::set<std::string_view> drained(after.policy().drained().begin(), after.policy().drained().end());
  for (const wire::DrainedHost& host : old.drained_hosts()) {
    if (drained.contains(host.name())) *plan.add_drained_hosts() = host;
  }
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
  LaneTotals ceilings = Committed(state.policy(), state.plan());
  const LaneTotals cut = CutByRemovals(state.policy(), state.plan());
  const Spenders spenders(state.policy(), state.plan());
  HostRanges<Hold> ranges;
  const uint64_t missed = LastMissedCut(state.plan());
  for (const Hold& hold : state.plan().holds()) {
    if (hold.until() > missed && !IsOfTheRestore(hold, state.plan()))
      ranges.Add(hold.region(), hold.hosts(), hold);
  }
  for (const Place& place : Places(state.policy())) {
    Pool& pool = place.In(*state.mutable_plan());
    const Pool& target = wanted[place.cell].pools(place.pool);
    if (std::ranges::includes(target.excluded(), pool.excluded())) continue;
    std::vector<const Hold*> holds = ranges.Overlapping(place.home->region(), *place.hosts);
    std::erase_if(holds, [&](const Hold* hold) {
      const bool covered = hold->left() && (cut.fleet > 0 || cut.regions[place.region] > 0);
      return covered || spenders.Of(*hold) != spenders.Of(place);
    });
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

// What is committed is convex in the allowances, so a fraction of a raise adds at most that fraction of the
// whole.
void Raise(const std::vector<wire::Plan::Cell>& wanted, wire::State& state) {
  const std::vector<Place> places = Places(state.policy());
  wire::Plan raised = state.plan();
  for (const Place& place : places) {
    const double target = wanted[place.cell].pools(place.pool).allowance();
    place.In(raised).set_allowance(std::min(target, state.policy().host_budget()));
  }
  const LaneTotals budgets = Budgets(state.policy());
  const LaneTotals from = Committed(state.policy(), state.plan());
  const LaneTotals to = Committed(state.policy(), raised);
  const auto fraction = [](double low, double high, double budget) {
    if (high <= budget * kRounding) return 1.0;
    return low * kRounding >= budget ? 0 : (budget - low) / (high - low);
  };
  std::vector<double> fractions;
  for (size_t region = 0; region < budgets.regions.size(); ++region)
    fractions.push_back(fraction(from.regions[region], to.regions[region], budgets.regions[region]));
  const auto step = [&](const Place& place, double part) {
    const double target = place.In(raised).allowance();
    return part == 1 ? target : std::min(target, std::lerp(place.In(state.plan()).allowance(), target, part));
  };
  for (const Place& place : places) place.In(raised).set_allowance(step(place, fractions[place.region]));
  // The fleet's figure is not the sum of the regions', since former budgets cover other holds in each.
  const bool whole = std::ranges::all_of(fractions, [](double part) { return part == 1; });
  const double part =
      fraction(from.fleet, whole ? to.fleet : Committed(state.policy(), raised).fleet, budgets.fleet);
  for (const Place& place : places) place.In(*state.mutable_plan()).set_allowance(step(place, part));
}

// The budgets that the versions after a backup may have divided.
struct Binding {
  bool fleet = false;
  std::vector<bool> regions;
};

// Even one that the policy does not divide binds while a cell may be spending more under an older version, so
// that the others cannot all have the host budget.
Binding BindingBudgets(const wire::Policy& policy, wire::Plan plan) {
  const LaneTotals shares = BudgetShares(policy);
  const LaneTotals budgets = Budgets(policy);
  bool stray = false;
  Binding binding{.regions = std::vector<bool>(policy.regions_size())};
  for (const Hold& hold : plan.holds()) {
    if (!IsOfTheRestore(hold, plan)) continue;
    const int region = IndexOf(policy.regions(), hold.region());
    if (region < policy.regions_size()) binding.regions[region] = true;
    stray = stray || region == policy.regions_size();
  }
  for (const Place& place : Places(policy)) {
    place.In(plan).Clear();
    place.In(plan).set_allowance(policy.host_budget());
  }
  plan.clear_restore();
  const LaneTotals whole = CommittedAfter(0, policy, plan);
  for (int region = 0; region < policy.regions_size(); ++region) {
    binding.regions[region] = binding.regions[region] || MayBindRegion(policy, shares, region) ||
                              whole.regions[region] > budgets.regions[region] * kRounding;
  }
  binding.fleet = stray || MayBindFleet(policy, shares) || whole.fleet > budgets.fleet * kRounding;
  return binding;
}

}  // namespace

LaneTotals BudgetsWithLeavers(const wire::Policy& policy, const wire::Plan& plan) {
  return BeforeRemovals(policy, plan, std::ranges::max);
}

LaneTotals Granted(const wire::Policy& policy, const wire::Plan& plan) {
  return Sum(policy, [&](const Place& place) { return place.GrantedLanes(plan); });
}

LaneTotals Ceilings(const wire::Policy& policy, const wire::Plan& plan) {
  return Plus(CeilingsOf(policy, plan, /*with_leavers=*/true), UnreturnedLanes(policy, plan).spent);
}

LaneTotals Committed(const wire::Policy& policy, const wire::Plan& plan) {
  const uint64_t missed = LastMissedCut(plan);
  LaneTotals totals = CommittedAfter(missed, policy, plan);
  const LaneTotals budgets = missed > 0 ? Budgets(policy) : LaneTotals();
  // Cells may hear of the cuts in turn, and what they spend must fit the looser budget at each stage.
  for (uint64_t after = 0; const wire::Plan::FormerBudgets& former : plan.former_budgets()) {
    if (!former.missed() || former.until() > missed) continue;
    const LaneTotals ceilings =
        CeilingsOf(policy, plan, /*with_leavers=*/true, std::exchange(after, former.until()));
    totals = Highest(totals, Under(Looser(policy, former, budgets), ceilings, policy, plan));
  }
  return totals;
}

bool MayLend(const wire::Policy& policy, const wire::Plan& plan, int cell) {
  const wire::Policy::Cell& own = policy.cells(cell);
  const auto contests = [&](const Hold& hold) {
    const auto took_hosts = [&](const wire::Policy::Cell& other) {
      return other.name() != hold.cell() && allowances::PoolWithAnyOf(other, hold) != nullptr;
    };
    return hold.left() &&
           (hold.cell() == own.name() ? std::ranges::any_of(policy.cells(), took_hosts) : took_hosts(own));
  };
  if (std::ranges::none_of(plan.holds(), contests)) return true;
  const int region = IndexOf(policy.regions(), own.region());
  const LaneTotals budgets = Budgets(policy);
  const auto fit = [&](const LaneTotals& lanes) {
    return lanes.fleet <= budgets.fleet * kRounding &&
           lanes.regions[region] <= budgets.regions[region] * kRounding;
  };
  // What a restore reserves always fits, though its cells may have more.
  const bool restored = std::ranges::any_of(
      plan.holds(), [&](const Hold& hold) { return IsOfTheRestore(hold, plan) && contests(hold); });
  return IsDivided(policy, BudgetShares(policy), region) &&
         allowances::FundedCells(Places(policy), plan).contains(own.name()) && fit(Committed(policy, plan)) &&
         (!restored ||
          fit(Plus(CeilingsOf(policy, plan, /*with_leavers=*/true), UnreturnedLanes(policy, plan).possible)));
}

wire::State FirstStateOfCells(const wire::Policy& policy) {
  wire::State state;
  state.set_format(kStateFormat);
  state.set_version(1);
  *state.mutable_policy() = policy;
  wire::Plan& plan = *state.mutable_plan() = EmptyPlan(policy);
  for (const Place& place : Places(policy)) place.In(plan).set_allowance(policy.host_budget());
  CutToFit(policy, plan);
  return state;
}

wire::State WithPolicyOfCells(const wire::State& before, const wire::Policy& policy) {
  wire::State after = before;
  after.clear_caps();
  after.set_version(before.version() + 1);
  *after.mutable_policy() = policy;
  wire::Plan& plan = *after.mutable_plan() = EmptyPlan(policy);
  *plan.mutable_holds() = before.plan().holds();
  plan.set_former_deadline_ms(std::max(before.plan().former_deadline_ms(), before.policy().deadline_ms()));
  CarryPricesAndRoutes(before, after);
  CarryRecords(before, after);

  const Spenders old_spenders(before.policy(), before.plan());
  const Spenders spenders(policy, plan);
  const std::vector<Place> old_places = Places(before.policy());
  const HostRanges<Place> old_ranges = RangesOf(old_places);
  const std::set<std::string_view> funded = allowances::FundedCells(old_places, before.plan());
  for (const Place& place : Places(policy)) {
    std::vector<const Place*> sources = old_ranges.Overlapping(place.home->region(), *place.hosts);
    std::erase_if(sources, [&](const Place* old) {
      const bool unlent = funded.contains(place.home->name()) && old_spenders.Of(*old).empty() &&
                          spenders.Of(place).empty() &&
                          IsWhole(old->In(before.plan()), before.policy().host_budget());
      return old->home->name() != place.home->name() && !unlent;
    });
    Pool& pool = place.In(plan) = Inherit(place, sources, before.plan());
    pool.set_allowance(std::min(pool.allowance(), policy.host_budget()));
  }
  const wire::Plan uncut = plan;
  CutToFit(policy, plan);
  allowances::FavourBaselines(policy, uncut, plan);
  allowances::LeaveRoomForTheUnreturned(policy, plan);
  HoldWhatEnded(before, after);
  RescaleLeaversBudgets(before.policy(), after);
  NoteLimitsThatKeep(before.policy(), after);
  HandOver(before, after);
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

wire::State RestoredStateOfCells(const wire::State& backup, Version version) {
  wire::State state = backup;
  state.set_version(Number(version));
  const wire::Policy& policy = state.policy();
  wire::Plan& plan = *state.mutable_plan();
  plan.clear_planner();
  plan.clear_restore();
  // Whatever is older than the backup is not worth recalling.
  plan.mutable_restore()->set_recalled_version(backup.version() - 1);
  plan.mutable_restore()->set_unrecalled(true);
  for (wire::Plan::FormerBudgets& former : *plan.mutable_former_budgets()) former.clear_missed();
  plan.set_restored_version(state.version());
  state.clear_unaware_cells();
  for (const wire::Policy::Cell& cell : policy.cells()) state.add_unaware_cells(cell.name());
  // Until a removal arrives, lost plans may have granted the part of a budget that it cut.
  const LaneTotals budgets = Plus(Budgets(policy), CutByRemovals(policy, backup.plan()));
  const LaneTotals ceilings = Ceilings(policy, backup.plan());
  const Binding binding = BindingBudgets(policy, backup.plan());
  const bool fleet = binding.fleet;
  const auto may_bind = [&](int region) { return fleet || binding.regions[region]; };
  if (fleet) plan.mutable_restore()->add_accounts()->set_most(std::max(budgets.fleet, ceilings.fleet));
  for (int region = 0; region < policy.regions_size(); ++region) {
    if (!may_bind(region)) continue;
    wire::Plan::Restore::Account& account = *plan.mutable_restore()->add_accounts();
    account.set_region(policy.regions(region).name());
    account.set_most(std::max(budgets.regions[region], ceilings.regions[region]));
  }
  for (const wire::Policy::Cell& cell : policy.cells()) {
    if (may_bind(IndexOf(policy.regions(), cell.region())))
      plan.mutable_restore()->add_accounts()->set_region(cell.name());
  }
  LimitReturns(backup, state);
  // The accounts cover these. Hosts that have left get no hold below, so theirs remain as the restore's.
  const auto is_covered = [&](const Hold& hold) {
    const int region = IndexOf(policy.regions(), hold.region());
    return region < policy.regions_size() ? may_bind(region) : fleet;
  };
  auto& holds = *plan.mutable_holds();
  const LaneTotals stated = Budgets(policy);
  for (Hold& hold : holds) {
    if (!is_covered(hold)) continue;
    KeepLoosest(policy, backup.plan(), stated, hold);
    hold.set_until(state.version());
  }
  const auto is_replaced = [&](const Hold& hold) { return is_covered(hold) && !hold.left(); };
  holds.erase(std::remove_if(holds.begin(), holds.end(), is_replaced), holds.end());
  Pool whole;
  whole.set_allowance(policy.host_budget());
  std::vector<wire::Plan::Cell> wanted(plan.cells().begin(), plan.cells().end());
  const std::set<std::string_view> funded = allowances::FundedCells(Places(policy), plan);
  for (const Place& place : Places(policy)) {
    Pool& pool = *wanted[place.cell].mutable_pools(place.pool);
    if (may_bind(place.region)) {
      pool.Clear();
      place.In(plan) = whole;
    } else if (funded.contains(place.home->name())) {
      pool = whole;
    } else {
      // It may have started since the backup. The hold is not the restore's, as no account covers it.
      AddHold(place, whole, state);
      holds.rbegin()->set_until(state.version() + 1);
    }
  }
  Grant(wanted, state);
  return state;
}

}  // namespace tariff
