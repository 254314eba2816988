#include "tariff/policy/budgets.h"

#include <limits>

#include "tariff/policy/lane_weights.h"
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
      limit.lanes = std::min(limit.lanes, StatedLanes(policy, cap).value_or(kNone));
    }
    limit.share = std::min(limit.share, limit.power_share);
    return limit;
  };
  const auto stated = [&](int scope) { return StatedLanes(policy, scope).value_or(kNone); };
  for (int index = 0; index < policy.regions_size(); ++index) {
    const wire::Policy::Region& region = policy.regions(index);
    visit(totals.regions[index], capped(region.name(), {region.budget(), stated(index)}));
  }
  visit(totals.fleet, capped("", {policy.fleet_budget(), stated(policy.regions_size())}));
}

LaneTotals SumLanes(const wire::Policy& policy, const budget::LaneWeights& weights) {
  LaneTotals lanes{std::vector<double>(policy.regions_size())};
  const auto add = [&](const std::string& region, const std::string& hardware, double hosts) {
    const double more =
        hosts * Named(policy.classes(), hardware)->lanes() * budget::WeightOf(weights, hardware);
    lanes.regions[*PlaceOf(policy.regions(), region)] += more;
    lanes.fleet += more;
  };
  for (const wire::Policy::Region& region : policy.regions()) {
    // In the classes' order, so that every node rounds alike.
    for (const wire::Policy::HardwareClass& hardware : policy.classes()) {
      if (const auto hosts = region.hosts().find(hardware.name()); hosts != region.hosts().end())
        add(region.name(), hardware.name(), hosts->second);
    }
  }
  for (const wire::Policy::Cell& cell : policy.cells()) {
    for (const wire::Policy::Pool& pool : cell.pools()) add(cell.region(), pool.hardware(), pool.count());
  }
  return lanes;
}

std::optional<double> InLanes(const wire::Policy& policy, bool has_lanes, double lanes, bool has_kw,
                              double kw) {
  if (has_kw) return kw / KwOfALane(policy);
  return has_lanes ? std::optional(lanes) : std::nullopt;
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

LaneTotals AllLanes(const wire::Policy& policy) { return SumLanes(policy, {}); }

LaneTotals AllWeightedLanes(const wire::Policy& policy) { return SumLanes(policy, LaneWeights(policy)); }

std::optional<double> StatedLanes(const wire::Policy& policy, int scope) {
  if (scope == policy.regions_size()) {
    return InLanes(policy, policy.has_fleet_budget_lanes(), policy.fleet_budget_lanes(),
                   policy.has_fleet_budget_kw(), policy.fleet_budget_kw());
  }
  const wire::Policy::Region& region = policy.regions(scope);
  return InLanes(policy, region.has_budget_lanes(), region.budget_lanes(), region.has_budget_kw(),
                 region.budget_kw());
}

std::optional<double> StatedLanes(const wire::Policy& policy, const wire::Policy::PowerCap& cap) {
  return InLanes(policy, cap.has_lanes(), cap.lanes(), cap.has_kw(), cap.kw());
}

LaneTotals BudgetsFor(const wire::Policy& policy, LaneTotals lanes) {
  ForEachLimit(policy, lanes,
               [](double& all, Limit limit) { all = std::min(all * limit.share, limit.lanes); });
  return lanes;
}

LaneTotals Budgets(const wire::Policy& policy) { return BudgetsFor(policy, AllWeightedLanes(policy)); }

LaneTotals BudgetShares(const wire::Policy& policy) {
  LaneTotals shares = AllWeightedLanes(policy);
  ForEachLimit(policy, shares,
               [](double& all, Limit limit) { all = std::min(limit.share, limit.lanes / all); });
  return shares;
}

std::vector<std::optional<double>> CapLanes(const wire::Policy& policy) {
  std::vector<std::optional<double>> caps;
  LaneTotals expected = AllWeightedLanes(policy);
  ForEachLimit(policy, expected, [&](double all, Limit limit) {
    double lanes = limit.lanes;
    if (limit.share < policy.host_budget()) lanes = std::min(lanes, limit.share * all);
    if (limit.power_share < 1 && all > 0) lanes = std::min(lanes, limit.power_share * all);
    caps.push_back(lanes < kNone ? std::optional(lanes) : std::nullopt);
  });
  return caps;
}

}  // namespace tariff
