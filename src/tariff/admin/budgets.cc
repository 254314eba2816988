#include "tariff/admin/budgets.h"

#include <algorithm>
#include <map>

#include "absl/strings/str_cat.h"
#include "tariff/admin/power_caps.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

using Policy = wire::Policy;

// Absorbs the rounding of sums, and nothing else.
constexpr double kRounding = 1 + 1e-9;

// The fleet's budget, or a region's. Its amounts are in the policy's unit.
struct Budget {
  // Empty for the fleet.
  std::string name;
  std::string path;
  double share = 0;
  std::optional<double> stated;
  // The tighter of those.
  double amount = 0;
  // It is less than its hosts could spend.
  bool divided = false;
};

std::optional<double> Stated(const Policy& policy) {
  if (policy.has_fleet_budget_kw()) return policy.fleet_budget_kw();
  return policy.has_fleet_budget_lanes() ? std::optional(policy.fleet_budget_lanes()) : std::nullopt;
}

std::optional<double> Stated(const Policy::Region& region) {
  if (region.has_budget_kw()) return region.budget_kw();
  return region.has_budget_lanes() ? std::optional(region.budget_lanes()) : std::nullopt;
}

void ClearAmount(const std::string& name, Policy& policy) {
  if (name.empty()) {
    policy.clear_fleet_budget_lanes();
    return policy.clear_fleet_budget_kw();
  }
  Policy::Region& region = *Named(*policy.mutable_regions(), name);
  region.clear_budget_lanes();
  region.clear_budget_kw();
}

std::vector<Budget> ListBudgets(Policy policy) {
  policy.clear_power_caps();
  const LaneTotals lanes = Budgets(policy);
  const LaneTotals shares = BudgetShares(policy);
  // A stated amount is returned as it is, and not by way of lanes.
  const auto amount = [&](int scope, std::optional<double> stated, double weighted) {
    return stated && StatedLanes(policy, scope) == weighted ? *stated : InUnit(policy, weighted);
  };
  std::vector<Budget> budgets = {{"", "fleet_budget", policy.fleet_budget(), Stated(policy),
                                  amount(policy.regions_size(), Stated(policy), lanes.fleet),
                                  shares.fleet < policy.host_budget()}};
  for (int index = 0; index < policy.regions_size(); ++index) {
    const Policy::Region& region = policy.regions(index);
    budgets.push_back({region.name(), "regions." + region.name() + ".budget", region.budget(), Stated(region),
                       amount(index, Stated(region), lanes.regions[index]),
                       shares.regions[index] < policy.host_budget()});
  }
  return budgets;
}

// Those of `old`, to be compared with those of `policy`. An amount in another unit cannot be, and is left
// out.
std::vector<Budget> ListFormerBudgets(const Policy& old, const Policy& policy) {
  Policy former = InUnitOf(policy, old);
  if (StatesWatts(old) != StatesWatts(policy)) {
    ClearAmount("", former);
    for (const Policy::Region& region : old.regions()) ClearAmount(region.name(), former);
  }
  return ListBudgets(former);
}

const Budget* Find(const std::vector<Budget>& budgets, const std::string& name) {
  const auto found = std::ranges::find(budgets, name, &Budget::name);
  return found == budgets.end() ? nullptr : &*found;
}

void SetAmount(const std::string& name, bool in_kw, double amount, Policy& policy) {
  if (name.empty()) return in_kw ? policy.set_fleet_budget_kw(amount) : policy.set_fleet_budget_lanes(amount);
  Policy::Region& region = *Named(*policy.mutable_regions(), name);
  in_kw ? region.set_budget_kw(amount) : region.set_budget_lanes(amount);
}

// The amount that `old` states for that budget, if `policy` counts in the other unit.
std::optional<double> InOtherUnit(const Policy& old, const Policy& policy, const std::string& name) {
  if (StatesWatts(old) == StatesWatts(policy)) return std::nullopt;
  const Policy::Region* region = Named(old.regions(), name);
  return name.empty() ? Stated(old) : region != nullptr ? Stated(*region) : std::nullopt;
}

// The caps that limit anything, also those that wait, by a phrase for each.
std::map<std::string, budget::WeightedLanes> ListCaps(Policy policy) {
  std::map<std::string, budget::WeightedLanes> caps;
  for (const Policy::PowerCap& cap : policy.power_caps()) {
    if (!cap.has_share() || cap.share() < 1) caps["the cap " + cap.name()] = {LanesOf(policy, cap)};
  }
  policy.clear_power_caps();
  const std::vector<std::optional<double>> budgets = CapLanes(policy);
  for (int scope = 0; scope <= policy.regions_size(); ++scope) {
    const std::string whose = scope < policy.regions_size() ? policy.regions(scope).name() : "the fleet";
    if (budgets[scope]) caps["the budget of " + whose] = {*budgets[scope]};
  }
  return caps;
}

}  // namespace

double InUnit(const Policy& policy, double weighted_lanes) {
  return StatesWatts(policy) ? weighted_lanes * KwOfALane(policy) : weighted_lanes;
}

const char* UnitOf(const Policy& policy) { return StatesWatts(policy) ? "kW" : "lanes"; }

Policy InUnitOf(const Policy& policy, Policy old) {
  if (StatesWatts(old) == StatesWatts(policy)) return old;
  for (Policy::HardwareClass& hardware : *old.mutable_classes()) {
    const Policy::HardwareClass* now = Named(policy.classes(), hardware.name());
    hardware.set_watts(now != nullptr ? now->watts() : 1000 * KwOfALane(policy));
    if (!StatesWatts(policy)) hardware.clear_watts();
  }
  return old;
}

bool SetBudget(const wire::ChangeRequest::Budget& budget, Policy& policy) {
  const double share = budget.has_lanes() || budget.has_kw() ? 1 : budget.share();
  if (budget.region().empty()) {
    policy.set_fleet_budget(share);
  } else if (Policy::Region* region = Named(*policy.mutable_regions(), budget.region())) {
    region->set_budget(share);
  } else {
    return false;
  }
  ClearAmount(budget.region(), policy);
  if (budget.has_lanes()) SetAmount(budget.region(), /*in_kw=*/false, budget.lanes(), policy);
  if (budget.has_kw()) SetAmount(budget.region(), /*in_kw=*/true, budget.kw(), policy);
  return true;
}

std::vector<std::string> KeepCuts(const Policy& old, Policy& policy) {
  const std::vector<Budget> before = ListFormerBudgets(old, policy);
  const char* unit = UnitOf(policy);
  std::vector<std::string> kept;
  for (const Budget& budget : ListBudgets(policy)) {
    const Budget* was = Find(before, budget.name);
    if (was == nullptr || budget.share > was->share) continue;
    // Validation then asks for it in the new unit.
    if (const std::optional<double> other = InOtherUnit(old, policy, budget.name); other && !budget.stated) {
      SetAmount(budget.name, StatesWatts(old), *other, policy);
      continue;
    }
    const bool uncaps = was->share < old.host_budget() && budget.share >= policy.host_budget() &&
                        std::min(was->amount, budget.amount) > 0;
    if (budget.stated && (!uncaps || budget.stated == budget.amount)) continue;
    const bool grows = was->divided && was->amount > 0 && budget.amount > was->amount * kRounding;
    if (!grows && !uncaps && !was->stated) continue;
    const double amount = grows || uncaps ? std::min(was->amount, budget.amount) : was->stated.value_or(0);
    SetAmount(budget.name, StatesWatts(policy), amount, policy);
    const std::string whose = budget.name.empty() ? "the fleet" : budget.name;
    kept.push_back(
        budget.amount * kRounding < std::min(amount, was->amount)
            ? absl::StrCat("the limit in ", unit, " of ", whose, ", but the file CUTS its budget from ",
                           was->amount, " to ", budget.amount, " ", unit)
            : absl::StrCat("the budget of ", whose, " at ", budget.amount < amount ? "no more than " : "",
                           amount, " ", unit, "; `tariff budget` changes it"));
  }
  return kept;
}

std::optional<std::string> FindRaise(const Policy& old, const Policy& policy) {
  const auto raise = [](const std::string& path, double from, double to) {
    return absl::StrCat("raise ", path, " from ", from, " to ", to);
  };
  if (policy.host_budget() > old.host_budget())
    return raise("host_budget", old.host_budget(), policy.host_budget());
  const std::vector<Budget> before = ListFormerBudgets(old, policy);
  for (const Budget& budget : ListBudgets(policy)) {
    const Budget* was = Find(before, budget.name);
    if (was == nullptr) continue;
    if (budget.share > was->share) return raise(budget.path, was->share, budget.share);
    if (budget.stated && InOtherUnit(old, policy, budget.name))
      return absl::StrCat("restate ", budget.path, " in ", UnitOf(policy));
    // Hosts beyond those that are expected may spend up to the stated amount, unless a share holds them back.
    const double had = was->divided && was->amount > 0 ? was->amount : was->stated.value_or(0);
    if (budget.stated && (was->divided || was->stated) && budget.stated != was->stated &&
        *budget.stated > had * kRounding)
      return raise(budget.path + (StatesWatts(policy) ? "_kw" : "_lanes"), had, *budget.stated);
    // The stated amount may have lain above the share, which now comes to more.
    if (budget.stated && was->divided && budget.amount > was->amount * kRounding)
      return raise(absl::StrCat("the ", UnitOf(policy), " of ", budget.path), was->amount, budget.amount);
  }
  for (const Policy::Cell& cell : policy.cells()) {
    const Policy::Cell* was = Named(old.cells(), cell.name());
    if (was != nullptr && was->region() != cell.region() && Find(before, was->region())->divided)
      return absl::StrCat("take cell ", cell.name(), " out of the budget of ", was->region());
  }
  return std::nullopt;
}

std::optional<std::string> FindLiftByWatts(const Policy& old, const Policy& policy) {
  const auto has_other_watts = [&](const Policy::HardwareClass& hardware) {
    const Policy::HardwareClass* was = Named(old.classes(), hardware.name());
    return was != nullptr && was->watts() != hardware.watts();
  };
  if (StatesWatts(old) == StatesWatts(policy) && std::ranges::none_of(policy.classes(), has_other_watts))
    return std::nullopt;
  const std::map<std::string, budget::WeightedLanes> caps = ListCaps(policy);
  for (const auto& [name, before] : ListCaps(old)) {
    const auto after = caps.find(name);
    if (after == caps.end()) continue;
    for (const Policy::HardwareClass& hardware : policy.classes()) {
      const auto lanes = [&](const Policy& stating, budget::WeightedLanes cap) {
        return cap / budget::Weight{LaneWeight(stating, hardware.name())};
      };
      // Nothing says what a new class would have counted for.
      const bool compares = Named(old.classes(), hardware.name()) != nullptr;
      if (compares ? lanes(policy, after->second) > lanes(old, before) * kRounding
                   : StatesWatts(old) != StatesWatts(policy))
        return absl::StrCat("let the class ", hardware.name(), " run more lanes under ", name,
                            ", by a change of `watts`");
    }
  }
  return std::nullopt;
}

}  // namespace tariff
