#include "tariff/admin/lost_hosts.h"

#include <algorithm>
#include <optional>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "tariff/admin/budgets.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

using Policy = wire::Policy;

// The lanes that `policy` expects, and those of the hosts that it has dropped and that are not running.
LaneTotals WithLostHosts(const Policy& old, const std::vector<std::string>& running, const Policy& policy) {
  LaneTotals lanes = AllLanes(policy);
  for (int r = 0; r < old.regions_size(); ++r) {
    const std::optional<int> region = PlaceOf(policy.regions(), old.regions(r).name());
    for (int c = 0; c < old.classes_size(); ++c) {
      const std::optional<int> hardware = PlaceOf(policy.classes(), old.classes(c).name());
      const std::string prefix = absl::StrCat(old.regions(r).name(), "/", old.classes(c).name(), "/");
      const auto run = static_cast<double>(
          std::ranges::count_if(running, [&](const std::string& host) { return host.starts_with(prefix); }));
      const double expected = region && hardware ? ExpectedHosts(policy, *region, *hardware) : 0;
      const double lost =
          std::max(0.0, ExpectedHosts(old, r, c) - std::max(run, expected)) * old.classes(c).lanes();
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
    budget.set_lanes(std::min(was[*former].value_or(0), fleet ? whole.fleet : whole.regions[scope]));
    const double shrunk = stated[scope].value_or(budget.lanes());
    if (budget.lanes() <= shrunk) continue;
    SetBudget(budget, policy);
    notes.push_back(absl::StrFormat(
        "the file expects fewer hosts, which would cut the budget of %s to %g lanes. Those hosts are not "
        "running, so it is set to %g lanes instead. State that in the file in place of the share.",
        fleet ? "the fleet" : budget.region(), shrunk, budget.lanes()));
  }
  return notes;
}

}  // namespace tariff
