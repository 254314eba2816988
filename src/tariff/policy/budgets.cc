#include "tariff/policy/budgets.h"

#include <limits>

#include "tariff/policy/named.h"

namespace tariff {
namespace {

constexpr double kNone = std::numeric_limits<double>::infinity();

// The tightest in each unit, of a budget and of its power caps that have begun.
struct Limit {
  double share = 1;
  double lanes = kNone;
  // The tightest share among those power caps alone.
  double power_share = 1;
};

// Visits each region's figure, and last the fleet's.
void ForEachLimit(const wire::Policy& policy, LaneTotals& totals, const auto& visit) {
  const auto capped = [&](const std::string& region, Limit limit) {
    for (const wire::Policy::PowerCap& cap : policy.power_caps()) {
      if (cap.region() != region || cap.start() != 0) continue;
      if (cap.has_share()) limit.power_share = std::min(limit.power_share, cap.share());
      if (cap.has_lanes()) limit.lanes = std::min(limit.lanes, cap.lanes());
    }
    limit.share = std::min(limit.share, limit.power_share);
    return limit;
  };
  for (int index = 0; const wire::Policy::Region& region : policy.regions())
    visit(
        totals.regions[index++],
        capped(region.name(), {region.budget(), region.has_budget_lanes() ? region.budget_lanes() : kNone}));
  visit(totals.fleet, capped("", {policy.fleet_budget(),
                                  policy.has_fleet_budget_lanes() ? policy.fleet_budget_lanes() : kNone}));
}

}  // namespace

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
  ForEachLimit(policy, lanes,
               [](double& all, Limit limit) { all = std::min(all * limit.share, limit.lanes); });
  return lanes;
}

LaneTotals Budgets(const wire::Policy& policy) { return BudgetsFor(policy, AllLanes(policy)); }

LaneTotals BudgetShares(const wire::Policy& policy) {
  LaneTotals shares = AllLanes(policy);
  ForEachLimit(policy, shares,
               [](double& all, Limit limit) { all = std::min(limit.share, limit.lanes / all); });
  return shares;
}

std::vector<std::optional<double>> CapLanes(const wire::Policy& policy) {
  std::vector<std::optional<double>> caps;
  LaneTotals expected = AllLanes(policy);
  ForEachLimit(policy, expected, [&](double all, Limit limit) {
    double lanes = limit.lanes;
    if (limit.share < policy.host_budget()) lanes = std::min(lanes, limit.share * all);
    if (limit.power_share < 1 && all > 0) lanes = std::min(lanes, limit.power_share * all);
    caps.push_back(lanes < kNone ? std::optional(lanes) : std::nullopt);
  });
  return caps;
}

}  // namespace tariff
