#include "tariff/admin/budgets.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

using Policy = wire::Policy;

// Absorbs the rounding of sums, and nothing else.
constexpr double kRounding = 1 + 1e-9;

// The fleet's budget, or a region's.
struct Budget {
  // Empty for the fleet.
  std::string name;
  std::string path;
  double share = 0;
  std::optional<double> stated_lanes;
  // The tighter of those.
  double lanes = 0;
  // It is less than its hosts could spend.
  bool divided = false;
};

std::vector<Budget> ListBudgets(Policy policy) {
  policy.clear_power_caps();
  const LaneTotals lanes = Budgets(policy);
  const LaneTotals shares = BudgetShares(policy);
  const auto stated = [](bool has, double amount) { return has ? std::optional(amount) : std::nullopt; };
  std::vector<Budget> budgets = {{"", "fleet_budget", policy.fleet_budget(),
                                  stated(policy.has_fleet_budget_lanes(), policy.fleet_budget_lanes()),
                                  lanes.fleet, shares.fleet < policy.host_budget()}};
  for (int index = 0; index < policy.regions_size(); ++index) {
    const Policy::Region& region = policy.regions(index);
    budgets.push_back({region.name(), "regions." + region.name() + ".budget", region.budget(),
                       stated(region.has_budget_lanes(), region.budget_lanes()), lanes.regions[index],
                       shares.regions[index] < policy.host_budget()});
  }
  return budgets;
}

const Budget* Find(const std::vector<Budget>& budgets, const std::string& name) {
  const auto found = std::ranges::find(budgets, name, &Budget::name);
  return found == budgets.end() ? nullptr : &*found;
}

void SetLanes(const std::string& region, double lanes, Policy& policy) {
  region.empty() ? policy.set_fleet_budget_lanes(lanes)
                 : Named(*policy.mutable_regions(), region)->set_budget_lanes(lanes);
}

}  // namespace

bool SetBudget(const wire::ChangeRequest::Budget& budget, Policy& policy) {
  const double share = budget.has_lanes() ? 1 : budget.share();
  if (budget.region().empty()) {
    policy.set_fleet_budget(share);
    policy.clear_fleet_budget_lanes();
  } else if (Policy::Region* region = Named(*policy.mutable_regions(), budget.region())) {
    region->set_budget(share);
    region->clear_budget_lanes();
  } else {
    return false;
  }
  if (budget.has_lanes()) SetLanes(budget.region(), budget.lanes(), policy);
  return true;
}

std::vector<std::string> KeepCuts(const Policy& old, Policy& policy) {
  const std::vector<Budget> before = ListBudgets(old);
  std::vector<std::string> kept;
  for (const Budget& budget : ListBudgets(policy)) {
    const Budget* was = Find(before, budget.name);
    if (was == nullptr || budget.share > was->share) continue;
    const bool uncaps = was->share < old.host_budget() && budget.share >= policy.host_budget() &&
                        std::min(was->lanes, budget.lanes) > 0;
    if (budget.stated_lanes && (!uncaps || budget.stated_lanes == budget.lanes)) continue;
    const bool grows = was->divided && was->lanes > 0 && budget.lanes > was->lanes * kRounding;
    if (!grows && !uncaps && !was->stated_lanes) continue;
    const double lanes = grows || uncaps ? std::min(was->lanes, budget.lanes) : was->stated_lanes.value_or(0);
    SetLanes(budget.name, lanes, policy);
    const std::string whose = budget.name.empty() ? "the fleet" : budget.name;
    kept.push_back(budget.lanes * kRounding < std::min(lanes, was->lanes)
                       ? absl::StrCat("the limit in lanes of ", whose, ", but the file CUTS its budget from ",
                                      was->lanes, " to ", budget.lanes, " lanes")
                       : absl::StrCat("the budget of ", whose, " at ",
                                      budget.lanes < lanes ? "no more than " : "", lanes,
                                      " lanes; `tariff budget` changes it"));
  }
  return kept;
}

std::optional<std::string> FindRaise(const Policy& old, const Policy& policy) {
  const auto raise = [](const std::string& path, double from, double to) {
    return absl::StrCat("raise ", path, " from ", from, " to ", to);
  };
  if (policy.host_budget() > old.host_budget())
    return raise("host_budget", old.host_budget(), policy.host_budget());
  const std::vector<Budget> before = ListBudgets(old);
  for (const Budget& budget : ListBudgets(policy)) {
    const Budget* was = Find(before, budget.name);
    if (was == nullptr) continue;
    if (budget.share > was->share) return raise(budget.path, was->share, budget.share);
    // Hosts beyond those that are expected may spend up to the stated lanes, unless a share holds them back.
    const double had = was->divided && was->lanes > 0 ? was->lanes : was->stated_lanes.value_or(0);
    if (budget.stated_lanes && (was->divided || was->stated_lanes) &&
        budget.stated_lanes != was->stated_lanes && *budget.stated_lanes > had * kRounding)
      return raise(budget.path + "_lanes", had, *budget.stated_lanes);
    // The stated lanes may have lain above the share, which now comes to more.
    if (budget.stated_lanes && was->divided && budget.lanes > was->lanes * kRounding)
      return raise("the lanes of " + budget.path, was->lanes, budget.lanes);
  }
  for (const Policy::Cell& cell : policy.cells()) {
    const Policy::Cell* was = Named(old.cells(), cell.name());
    if (was != nullptr && was->region() != cell.region() && Find(before, was->region())->divided)
      return absl::StrCat("take cell ", cell.name(), " out of the budget of ", was->region());
  }
  return std::nullopt;
}

}  // namespace tariff
