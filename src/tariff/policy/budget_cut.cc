// An operator's cut of a budget.
#include <map>
#include <numeric>

#include "tariff/policy/allowances.h"
#include "tariff/policy/places.h"
#include "tariff/policy/restore.h"

namespace tariff::allowances {
namespace {

// What each region's allowances must be multiplied by to fit the budgets.
std::vector<double> Scales(const wire::Policy& policy, const wire::Plan& plan, const LaneTotals& budgets) {
  const LaneTotals granted = Granted(policy, plan);
  const auto fit = [](double sum, double budget) { return sum > budget * kRounding ? budget / sum : 1; };
  std::vector<double> scales;
  double fleet = 0;
  for (size_t region = 0; region < budgets.regions.size(); ++region) {
    scales.push_back(fit(granted.regions[region], budgets.regions[region]));
    fleet += scales.back() * granted.regions[region];
  }
  for (double& scale : scales) scale *= fit(fleet, budgets.fleet);
  return scales;
}

void ScaleToFit(const wire::Policy& policy, const LaneTotals& budgets, wire::Plan& plan) {
  const std::vector<double> scales = Scales(policy, plan, budgets);
  for (const Place& place : Places(policy)) {
    place.In(plan).set_allowance(place.In(plan).allowance() * scales[place.region]);
  }
}

// The lanes that each region must give up. Regions shrink nearly alike, so that the routes still suit them,
// but those where lane time is dear are spared as far as the others can make up for it.
std::vector<double> Excesses(const wire::Policy& policy, const wire::Plan& plan) {
  constexpr double kDear = 1.25;
  constexpr double kFurtherCut = 0.15;
  const std::vector<double> scales = Scales(policy, plan, Budgets(policy));
  const std::vector<double> granted = Granted(policy, plan).regions;
  const std::vector<double> budgets = Budgets(policy).regions;
  std::vector<double> excess(scales.size());
  std::vector<double> relief(scales.size());
  std::vector<double> room(scales.size());
  for (int region = 0; region < policy.regions_size(); ++region) {
    const double kept = granted[region] * scales[region];
    excess[region] = granted[region] - kept;
    if (plan.regions(region).price() > kDear * plan.fleet_price()) {
      relief[region] = std::min(granted[region], budgets[region]) - kept;
    } else {
      room[region] = kFurtherCut * kept;
    }
  }
  const double all_relief = std::accumulate(relief.begin(), relief.end(), 0.0);
  const double all_room = std::accumulate(room.begin(), room.end(), 0.0);
  const double moved = std::min(all_relief, all_room);
  for (size_t region = 0; moved > 0 && region < excess.size(); ++region) {
    excess[region] += moved * (room[region] / all_room - relief[region] / all_relief);
  }
  return excess;
}

// Takes each region's part of a cut from the classes whose lane time is worth least, as the planner would.
void CutCheapestFirst(const wire::Policy& policy, wire::Plan& plan) {
  std::vector<double> excess = Excesses(policy, plan);
  std::map<std::pair<int, double>, std::vector<Place>> by_price;
  for (const Place& place : Places(policy)) {
    const int hardware = IndexOf(policy.classes(), place.hosts->hardware());
    by_price[{place.region, plan.regions(place.region).class_prices(hardware)}].push_back(place);
  }
  const auto spare = [&](const Place& place) {
    return std::max(0.0, place.In(plan).allowance() - kLeastAllowance);
  };
  for (const auto& [key, places] : by_price) {
    double lanes = 0;
    for (const Place& place : places) lanes += spare(place) * place.IncludedLanes(plan);
    const double taken = std::min(lanes, excess[key.first]);
    if (taken <= 0) continue;
    excess[key.first] -= taken;
    for (const Place& place : places) {
      place.In(plan).set_allowance(place.In(plan).allowance() - spare(place) * taken / lanes);
    }
  }
}

}  // namespace

void CutToFit(const wire::Policy& policy, wire::Plan& plan) {
  CutCheapestFirst(policy, plan);
  ScaleToFit(policy, Budgets(policy), plan);
}

void LeaveRoomForTheUnreturned(const wire::Policy& policy, wire::Plan& plan) {
  if (!IsRestoreOpen(plan)) return;
  LaneTotals left = Budgets(policy);
  const LaneTotals reserved = UnreturnedLanes(policy, plan).reserved;
  const auto less = [](double budget, double lanes) { return std::max(0.0, budget - lanes); };
  std::ranges::transform(left.regions, reserved.regions, left.regions.begin(), less);
  left.fleet = less(left.fleet, reserved.fleet);
  ScaleToFit(policy, left, plan);
}

}  // namespace tariff::allowances
