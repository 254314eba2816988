#include "tariff/control/withholding.h"

#include <algorithm>
#include <cmath>

#include "tariff/policy/places.h"

namespace tariff {
namespace {

// Shares are whole multiples of this, so that noise in demand makes no versions.
constexpr int kSteps = 50;
constexpr double kNegligible = 1e-6;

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

}  // namespace

bool Withhold(const Census& census, const wire::Policy& policy, wire::Plan& plan) {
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
  bool changed = false;
  for (int index = 0; index < plan.regions_size(); ++index) {
    const double share = std::max(shares[index], even);
    const double old = plan.regions(index).withheld();
    changed = changed || share > old || (share < old && (share == 0 || old - share > 2.5 / kSteps));
    plan.mutable_regions(index)->set_withheld(share);
  }
  return changed;
}

}  // namespace tariff
