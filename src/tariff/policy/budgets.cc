#include "tariff/policy/budgets.h"

#include <limits>

#include "tariff/policy/named.h"

namespace tariff {

uint32_t ExpectedHosts(const wire::Policy& policy, int region, int hardware) {
  const wire::Policy::Region& home = policy.regions(region);
  const std::string& name = policy.classes(hardware).name();
  uint32_t hosts = home.hosts().contains(name) ? home.hosts().at(name) : 0;
  for (const wire::Policy::Cell& cell : policy.cells()) {
    for (const wire::Policy::Pool& pool : cell.pools())
      hosts += cell.region() == home.name() && pool.hardware() == name ? pool.count() : 0;
  }
  return hosts;
}

LaneTotals AllLanes(const wire::Policy& policy) {
  LaneTotals lanes{std::vector<double>(policy.regions_size())};
  const auto add = [&](const std::string& region, const std::string& hardware, double hosts) {
    const double more = hosts * Named(policy.classes(), hardware)->lanes();
    lanes.regions[*PlaceOf(policy.regions(), region)] += more;
    lanes.fleet += more;
  };
  for (const wire::Policy::Region& region : policy.regions()) {
    for (const auto& [hardware, hosts] : region.hosts()) add(region.name(), hardware, hosts);
  }
  for (const wire::Policy::Cell& cell : policy.cells()) {
    for (const wire::Policy::Pool& pool : cell.pools()) add(cell.region(), pool.hardware(), pool.count());
  }
  return lanes;
}

LaneTotals BudgetsFor(const wire::Policy& policy, LaneTotals lanes) {
  for (int index = 0; index < policy.regions_size(); ++index) {
    const wire::Policy::Region& region = policy.regions(index);
    lanes.regions[index] *= region.budget();
    if (region.has_budget_lanes())
      lanes.regions[index] = std::min(lanes.regions[index], region.budget_lanes());
  }
  lanes.fleet *= policy.fleet_budget();
  if (policy.has_fleet_budget_lanes()) lanes.fleet = std::min(lanes.fleet, policy.fleet_budget_lanes());
  return lanes;
}

LaneTotals Budgets(const wire::Policy& policy) { return BudgetsFor(policy, AllLanes(policy)); }

LaneTotals BudgetShares(const wire::Policy& policy) {
  LaneTotals shares = AllLanes(policy);
  for (int index = 0; index < policy.regions_size(); ++index) {
    const wire::Policy::Region& region = policy.regions(index);
    shares.regions[index] = std::min(
        region.budget(), region.has_budget_lanes() ? region.budget_lanes() / shares.regions[index] : 1);
  }
  shares.fleet = std::min(policy.fleet_budget(),
                          policy.has_fleet_budget_lanes() ? policy.fleet_budget_lanes() / shares.fleet : 1);
  return shares;
}

std::vector<std::optional<double>> CapLanes(const wire::Policy& policy) {
  constexpr double kNone = std::numeric_limits<double>::infinity();
  std::vector<std::optional<double>> caps;
  const auto add = [&](double share, double expected, double stated) {
    const double lanes = std::min(share < policy.host_budget() ? share * expected : kNone, stated);
    caps.push_back(lanes < kNone ? std::optional(lanes) : std::nullopt);
  };
  const LaneTotals expected = AllLanes(policy);
  for (int index = 0; const wire::Policy::Region& region : policy.regions())
    add(region.budget(), expected.regions[index++],
        region.has_budget_lanes() ? region.budget_lanes() : kNone);
  add(policy.fleet_budget(), expected.fleet,
      policy.has_fleet_budget_lanes() ? policy.fleet_budget_lanes() : kNone);
  return caps;
}

}  // namespace tariff
