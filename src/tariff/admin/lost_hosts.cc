#include "tariff/admin/lost_hosts.h"

#include <algorithm>
#include <optional>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "tariff/admin/budgets.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

using Policy = wire::Policy;

// The lanes that `policy` expects, and those of the hosts that it has dropped and that are not running.
LaneTotals WithLostHosts(const Policy& old, const std::vector<std::string>& running, const Policy& policy) {
  LaneTotals lanes = AllWeightedLanes(policy);
  for (int r = 0; r < old.regions_size(); ++r) {
    const std::optional<int> region = PlaceOf(policy.regions(), old.regions(r).name());
    for (int c = 0; c < old.classes_size(); ++c) {
      const std::optional<int> hardware = PlaceOf(policy.classes(), old.classes(c).name());
      const std::string prefix = absl::StrCat(old.regions(r).name(), "/", old.classes(c).name(), "/");
      const auto run = static_cast<double>(
          std::ranges::count_if(running, [&](const std::string& host) { return host.starts_with(prefix); }));
      const double expected = region && hardware ? ExpectedHosts(policy, *region, *hardware) : 0;
      const double lost = std::max(0.0, ExpectedHosts(old, r, c) - std::max(run, expected)) *
                          old.classes(c).lanes() * LaneWeight(policy, old.classes(c).name());
      if (region) lanes.regions[*region] += lost;
      lanes.fleet += lost;
    }
  }
  return lanes;
}

// The last scope is the fleet.
double ShareOf(const Policy& policy, int scope) {
  return scope < policy.regions_size() ? policy.regions(scope).budget() : policy.fleet_budget();
}

}  // namespace

std::vector<std::string> KeepLostHostsLanes(const Policy& old, const std::vector<std::string>& running,
                                            Policy& policy) {
  // Nobody can tell what part of a new figure is due to lost hosts, if the watts change too.
  if (LaneWeights(old) != LaneWeights(policy) || KwOfALane(old) != KwOfALane(policy)) return {};
  // A power cap ends by itself, so its figure must not become the budget's.
  Policy before = old;
  Policy after = policy;
  before.clear_power_caps();
  after.clear_power_caps();
  const std::vector<std::optional<double>> was = CapLanes(before);
  const std::vector<std::optional<double>> stated = CapLanes(after);
  const LaneTotals whole = BudgetsFor(after, WithLostHosts(before, running, after));
  std::vector<std::string> notes;
  for (int scope = 0; scope <= after.regions_size(); ++scope) {
    const bool fleet = scope == after.regions_size();
    wire::ChangeRequest::Budget budget;
    if (!fleet) budget.set_region(after.regions(scope).name());
    const std::optional<int> former =
        fleet ? before.regions_size() : PlaceOf(before.regions(), budget.region());
    // Whoever states another share means it of the hosts in the same file.
    if (!former || ShareOf(after, scope) != ShareOf(before, *former)) continue;
    const double lanes = std::min(was[*former].value_or(0), fleet ? whole.fleet : whole.regions[scope]);
    const double shrunk = stated[scope].value_or(lanes);
    if (lanes <= shrunk) continue;
    StatesWatts(policy) ? budget.set_kw(InUnit(policy, lanes)) : budget.set_lanes(lanes);
    SetBudget(budget, policy);
    notes.push_back(absl::StrFormat(
        "the file expects fewer hosts, which would cut the budget of %s to %g %s. Those hosts are not "
        "running, so it is set to %g %s instead. State that in the file in place of the share.",
        fleet ? "the fleet" : budget.region(), InUnit(policy, shrunk), UnitOf(policy), InUnit(policy, lanes),
        UnitOf(policy)));
  }
  return notes;
}

}  // namespace tariff
