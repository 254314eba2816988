#include "tariff/policy/cap_times.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <vector>

#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

using Policy = wire::Policy;

// A second to reach every host, one for the meters' window, and one to spare.
constexpr int64_t kLeadSeconds = 3;
// Half of that lead, so that the planner has had time to store the start, and hosts have time to obey.
constexpr int64_t kGraceMs = 1500;
// A ceiling of 0 or 1 stands for none.
constexpr double kLeastCeiling = 1e-6;
constexpr float kMostCeiling = 1 - kLeastCeiling;

void Append(double lanes, LaneTotals& totals) {
  totals.regions.push_back(lanes);
  totals.fleet += lanes;
}

// Hosts outside `lanes` spend `taken` of each cap.
std::map<std::string, float> EqualShares(wire::FleetTime time, const Policy& policy, const LaneTotals& lanes,
                                         const LaneTotals& taken = {}) {
  std::map<std::string, float> ceilings;
  time.set_reached_ms(time.reached_ms() - kGraceMs);
  if (std::ranges::none_of(policy.power_caps(), [&](const auto& cap) { return Begins(time, cap); }))
    return ceilings;
  Policy later = policy;
  AdvancePowerCaps(time, later);
  const std::vector<std::optional<double>> in_force = CapLanes(policy);
  const std::vector<std::optional<double>> due = CapLanes(later);
  const auto share = [&](int scope, double all, double others) {
    const double cap = due[scope].value_or(HUGE_VAL);
    if (all <= 0 || cap >= std::min(in_force[scope].value_or(HUGE_VAL), all + others)) return 1.0;
    return std::max((cap - others) / all, kLeastCeiling);
  };
  for (int region = 0; region < policy.regions_size(); ++region) {
    const double ceiling =
        std::min(share(region, lanes.regions[region], taken.regions.empty() ? 0 : taken.regions[region]),
                 share(policy.regions_size(), lanes.fleet, taken.fleet));
    if (ceiling < policy.host_budget()) ceilings[policy.regions(region).name()] = static_cast<float>(ceiling);
  }
  return ceilings;
}

}  // namespace

bool Begins(const wire::FleetTime& time, const Policy::PowerCap& cap) {
  return cap.start() != 0 && cap.start() <= time.reached_ms() / 1000 + kLeadSeconds;
}

bool Ends(const wire::FleetTime& time, const Policy::PowerCap& cap) {
  return cap.end() > 0 && cap.end() <= time.passed_ms() / 1000;
}

bool HasWaitingCap(const Policy& policy) {
  return std::ranges::any_of(policy.power_caps(), &Policy::PowerCap::start);
}

void AdvancePowerCaps(const wire::FleetTime& time, Policy& policy) {
  auto& caps = *policy.mutable_power_caps();
  caps.erase(std::remove_if(caps.begin(), caps.end(), [&](const auto& cap) { return Ends(time, cap); }),
             caps.end());
  for (Policy::PowerCap& cap : caps) {
    if (Begins(time, cap)) cap.clear_start();
  }
}

LaneTotals CountedLanes(const wire::State& state) {
  LaneTotals lanes = AllWeightedLanes(state.policy());
  const budget::LaneWeights weights = LaneWeights(state.policy());
  for (const wire::Census& row : state.census()) {
    const std::optional<int> region = PlaceOf(state.policy().regions(), row.region());
    if (region && row.version() != 0)
      lanes.regions[*region] =
          budget::HeaviestOf({static_cast<double>(std::min(row.lanes(), row.most_lanes()))},
                             budget::ClassesOf(row), weights)
              .amount;
  }
  lanes.fleet = std::accumulate(lanes.regions.begin(), lanes.regions.end(), 0.0);
  return lanes;
}

std::map<std::string, float> CeilingsForOverdueCaps(const wire::FleetTime& time, const Policy& policy,
                                                    const LaneTotals& lanes, const wire::Absence& absence) {
  std::map<std::string, float> ceilings = EqualShares(time, policy, lanes);
  if (absence.regions_size() != policy.regions_size()) return ceilings;
  LaneTotals heard;
  LaneTotals known;
  for (const wire::Absence::Region& region : absence.regions()) {
    Append(region.heard_lanes(), heard);
    Append(region.known_lanes(), known);
  }
  const std::map<std::string, float> theirs = EqualShares(time, policy, known);
  LaneTotals taken;
  for (int index = 0; const wire::Absence::Region& region : absence.regions()) {
    const auto own = theirs.find(policy.regions(index++).name());
    const double share = region.informed() && own != theirs.end() ? own->second : policy.host_budget();
    Append(region.silent_lanes() * share, taken);
  }
  for (const auto& [region, left] : EqualShares(time, policy, heard, taken)) {
    float& ceiling = ceilings.try_emplace(region, kMostCeiling).first->second;
    ceiling = std::min(ceiling, std::max(left, absence.least_ceiling()));
  }
  return ceilings;
}

}  // namespace tariff
