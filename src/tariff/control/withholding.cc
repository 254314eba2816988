#include "tariff/control/withholding.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "tariff/policy/places.h"
#include "tariff/policy/restore.h"

namespace tariff {
namespace {

// Shares are whole multiples of this, so that noise in demand makes no versions.
constexpr int kSteps = 50;
constexpr double kNegligible = 1e-6;
// Reports of spend cover about two seconds.
constexpr Duration kSettling = FromMillis(2500);
// In shares of the allowances: how far spend may be above its mark, and below it, before a share is
// corrected.
constexpr double kMostOver = 0.015;
constexpr double kMostUnder = 0.05;
// Hosts whose baselines fill what is left to them save nothing more.
constexpr double kRiseForExcess = 1.5;

// By region: the share of its allowances that its own baselines leave.
std::vector<double> OptionalShares(const wire::Policy& policy, const wire::Plan& plan) {
  std::vector<double> answers(policy.regions_size());
  for (const allowances::Place& place : allowances::Places(policy)) {
    const auto& yields = plan.regions(place.region).baseline_yields();
    const int hardware = allowances::IndexOf(policy.classes(), place.hosts->hardware());
    if (hardware < yields.size()) answers[place.region] += yields[hardware] * place.GrantedLanes(plan);
  }
  std::vector<double> shares;
  for (const wire::Plan::Region& region : plan.regions()) {
    const double room = answers[shares.size()];
    shares.push_back(room > 0 ? std::max(0.0, 1 - region.demand() / room) : 1);
  }
  return shares;
}

// By region: the share that would do if baselines were spread evenly over its hosts.
std::vector<double> Reckon(const Census& census, const wire::Policy& policy, const wire::Plan& plan) {
  const std::vector<double>& lanes = census.in_reach;
  std::vector<double> shares(lanes.size());
  for (size_t region = 0; region < lanes.size(); ++region) {
    if (lanes[region] > 0 && census.excess.regions[region] > kNegligible)
      shares[region] =
          std::min(1.0, std::ceil(kSteps * census.excess.regions[region] / lanes[region]) / kSteps);
  }
  // The fleet's part is spread evenly, as far as each region has optional work to give up.
  double even = 0;
  if (census.excess.fleet > kNegligible) {
    const std::vector<double> optional = OptionalShares(policy, plan);
    for (int step = 0; step <= kSteps; ++step) {
      even = static_cast<double>(step) / kSteps;
      double saved = 0;
      for (size_t region = 0; region < lanes.size(); ++region)
        saved += lanes[region] * std::min(std::max(even, shares[region]), optional[region]);
      if (saved >= census.excess.fleet) break;
    }
  }
  for (double& share : shares) share = std::max(share, even);
  return shares;
}

// A cell that has missed a restore, and has no account, may have any number of hosts if nobody recalls the
// last version. So all depth is withheld under a budget that has come to bind since.
void WithholdForTheUnrecalled(const wire::State& state, std::vector<double>& shares) {
  if (!state.plan().restore().unrecalled()) return;
  std::set<std::string_view> unknown(state.unaware_cells().begin(), state.unaware_cells().end());
  for (const auto& account : state.plan().restore().accounts()) unknown.erase(account.region());
  if (unknown.empty()) return;
  const wire::Policy& policy = state.policy();
  std::set<std::string_view> regions;
  for (const wire::Policy::Cell& cell : policy.cells()) {
    if (unknown.erase(cell.name()) > 0) regions.insert(cell.region());
  }
  // One that has been removed may have been in any region.
  const LaneTotals budgets = BudgetShares(policy);
  for (int region = 0; region < policy.regions_size(); ++region) {
    const bool has_one = !unknown.empty() || regions.contains(policy.regions(region).name());
    if (MayBindFleet(policy, budgets) || (has_one && MayBindRegion(policy, budgets, region)))
      shares[region] = 1;
  }
}

// The share of their allowances by which the cells in reach spend more than the region's budget or the
// fleet's leaves them.
double Overspend(const Census& census, int region) {
  const auto over = [](double spend, double lanes, double excess) {
    return excess > kNegligible && lanes > 0 ? (spend + excess - lanes) / lanes : -1;
  };
  const auto sum = [](const std::vector<double>& lanes) {
    return std::accumulate(lanes.begin(), lanes.end(), 0.0);
  };
  return std::max(over(census.spend_in_reach[region], census.in_reach[region], census.excess.regions[region]),
                  over(sum(census.spend_in_reach), sum(census.in_reach), census.excess.fleet));
}

double Correction(double overspend) {
  if (overspend > kMostOver) return kRiseForExcess * overspend;
  return overspend < -kMostUnder ? overspend : 0;
}

}  // namespace

bool Withholding::Update(Time now, const Census& census, wire::State& state) {
  wire::Plan& plan = *state.mutable_plan();
  std::vector<double> reckoned = Reckon(census, state.policy(), plan);
  WithholdForTheUnrecalled(state, reckoned);
  const bool settled = now >= changed_at_ + kSettling;
  if (regions_.size() != reckoned.size()) regions_.assign(reckoned.size(), {});
  bool changed = false;
  for (int index = 0; index < plan.regions_size(); ++index) {
    const double old = plan.regions(index).withheld();
    // Baselines gather on the classes and regions that suit them, so only what is spent can tell.
    double& more = regions_[index].correction;
    // Another planner's correction stands until spend shows otherwise.
    if (old != regions_[index].share) more = std::max(more, old - reckoned[index]);
    if (settled && old >= reckoned[index]) more += Correction(Overspend(census, index));
    more = reckoned[index] > 0 ? std::clamp(more, 0.0, 1 - reckoned[index]) : 0;
    double share = std::max(0.0, std::ceil(kSteps * (reckoned[index] + more) - kNegligible)) / kSteps;
    if (share > 0 && share < old && old - share < 2.5 / kSteps) share = old;
    changed = changed || share != old;
    plan.mutable_regions(index)->set_withheld(regions_[index].share = share);
  }
  plan.set_withheld_version(state.version());
  if (changed) changed_at_ = now;
  return changed;
}

}  // namespace tariff
