#include "tariff/policy/former_allowances.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "tariff/budget/stand_in.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/named.h"
#include "tariff/wire/former.pb.h"

namespace tariff {
namespace {

using Hold = wire::FormerPlan::Hold;

// One for each pool of each cell, at the most that its hosts could have been granted.
std::vector<Hold> PoolsOf(const wire::Policy& policy) {
  std::vector<Hold> pools;
  for (const wire::Policy::Cell& cell : policy.cells()) {
    for (const wire::Policy::Pool& hosts : cell.pools()) {
      Hold& pool = pools.emplace_back();
      pool.set_cell(cell.name());
      pool.set_region(cell.region());
      *pool.mutable_hosts() = hosts;
      if (const auto* hardware = Named(policy.classes(), hosts.hardware())) pool.set_lanes(hardware->lanes());
      pool.mutable_granted()->set_allowance(policy.host_budget());
    }
  }
  return pools;
}

// The present grants, and the earlier ones that were not yet confirmed to have ended.
std::vector<Hold> GrantsOf(const wire::State& state) {
  std::vector<Hold> grants = PoolsOf(state.policy());
  wire::FormerPlan plan;
  if (!plan.ParseFromString(state.plan().SerializeAsString())) return grants;
  size_t next = 0;
  for (const wire::FormerPlan::Cell& cell : plan.cells()) {
    for (const wire::FormerPlan::Grant& granted : cell.pools()) {
      if (next < grants.size()) *grants[next++].mutable_granted() = granted;
    }
  }
  grants.insert(grants.end(), plan.holds().begin(), plan.holds().end());
  return grants;
}

double LanesOf(const wire::Cap& cap, const wire::Policy& policy) {
  return CapLanes(policy)[PlaceOf(policy.regions(), cap.region()).value_or(policy.regions_size())].value_or(
      0);
}

struct FormerCell {
  std::string region;
  // By class. A pool runs under one of its grants at a time.
  std::map<std::string, double> lanes;
};

}  // namespace

void UnpackFormerAllowances(const std::string& remainder, wire::State& state) {
  wire::FormerRemainder packed;
  if (!packed.ParseFromString(remainder)) return;
  const std::vector<Hold> pools = PoolsOf(state.policy());
  const auto with_grant = [&](Hold pool, uint32_t grant) {
    if (std::cmp_less(grant, packed.grants_size()))
      *pool.mutable_granted() = packed.grants(static_cast<int>(grant));
    return pool;
  };
  wire::FormerPlan plan;
  for (int pool = 0; pool < packed.pool_grants_size() && pool < std::ssize(pools); ++pool)
    *plan.add_cells()->add_pools() = with_grant(pools[pool], packed.pool_grants(pool)).granted();
  int64_t pool = 0;
  for (int hold = 0; hold < std::min(packed.hold_steps_size(), packed.hold_grants_size()); ++hold) {
    pool += packed.hold_steps(hold);
    if (pool >= 0 && pool < std::ssize(pools))
      *plan.add_holds() = with_grant(pools[pool], packed.hold_grants(hold));
  }
  for (const auto& [place, hold] : packed.other_holds()) *plan.add_holds() = hold;
  state.mutable_plan()->MergeFromString(plan.SerializeAsString());
}

void ReserveFormerAllowances(wire::State& state) {
  std::map<std::string, FormerCell> by_prefix;
  for (const Hold& grant : GrantsOf(state)) {
    FormerCell& cell = by_prefix[grant.cell() + "/"];
    cell.region = grant.region();
    const double hosts = static_cast<double>(grant.hosts().count()) - grant.granted().excluded_size();
    double& lanes = cell.lanes[grant.hosts().hardware()];
    lanes = std::max(lanes, hosts * grant.lanes() * grant.granted().allowance());
  }
  for (wire::Cap& cap : *state.mutable_caps()) {
    const double whole = LanesOf(cap, state.policy());
    for (const auto& [prefix, cell] : by_prefix) {
      double lanes = 0;
      for (const auto& [hardware, part] : cell.lanes) lanes += part;
      if (lanes <= 0 || (!cap.region().empty() && cap.region() != cell.region)) continue;
      wire::Floors::Entry& entry = *cap.mutable_floors()->add_entries();
      entry.set_matcher(prefix + "allowance");
      entry.set_region(cell.region);
      entry.set_floor(whole > 0 ? lanes / whole : 1);
      for (const int seat : {0, 1}) entry.add_heirs(absl::StrCat(prefix, "matcher/", seat));
    }
  }
}

void CountFormerCells(wire::State& state) {
  OpenCensus(state);
  for (wire::Census& row : *state.mutable_census()) {
    std::set<std::string> names;
    for (const wire::Policy::Cell& cell : state.policy().cells()) {
      for (int seat = 0; seat < cell.matchers_size() && cell.region() == row.region(); ++seat)
        names.insert(absl::StrCat(cell.name(), "/matcher/", seat));
    }
    for (const std::string& name : names) row.add_matchers()->set_name(name);
    row.set_most_matchers(names.size());
  }
}

std::vector<std::string> FormerMatchers(const wire::State& state) {
  std::vector<std::string> names;
  for (const wire::Census& row : state.census()) {
    for (const wire::Census::Matcher& matcher : row.matchers()) {
      if (row.reached() == 0 && matcher.lanes() == 0) names.push_back(matcher.name());
    }
  }
  return names;
}

void RescaleFormerAllowances(const wire::Policy& before, wire::State& after) {
  for (wire::Cap& cap : *after.mutable_caps()) {
    const auto is_former = [](const wire::Floors::Entry& entry) {
      return !entry.heirs().empty() && !entry.matcher().ends_with(budget::kRetired);
    };
    if (std::ranges::none_of(cap.floors().entries(), is_former)) continue;
    const double was = LanesOf(cap, before);
    const double whole = LanesOf(cap, after.policy());
    for (wire::Floors::Entry& entry : *cap.mutable_floors()->mutable_entries()) {
      if (is_former(entry) && was > 0 && whole > 0) entry.set_floor(entry.floor() * (was / whole));
    }
  }
}

}  // namespace tariff
