#include "tariff/policy/census_rows.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>

#include "tariff/budget/stand_in.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

// The host budget, the region's cap and the fleet's.
using Limits = std::array<double, 3>;

// Hosts of a region that the policy lacks spend nothing.
Limits LimitsOf(const wire::State& state, const std::vector<std::optional<double>>& caps,
                const std::string& region) {
  const std::optional<int> index = PlaceOf(state.policy().regions(), region);
  if (!index) return {};
  const auto lanes = [&](const std::string& scope, const std::optional<double>& cap) {
    return cap && std::ranges::count(state.caps(), scope, &wire::Cap::region) > 0 ? *cap : HUGE_VAL;
  };
  return {state.policy().host_budget(), lanes(region, caps[*index]), lanes("", caps.back())};
}

Limits Looser(const Limits& a, const Limits& b) {
  return {std::max(a[0], b[0]), std::max(a[1], b[1]), std::max(a[2], b[2])};
}

// Hosts may take a raise of their class's lanes, and fall silent before a planner has counted them again.
void WidenHosts(const wire::Policy& before, const wire::Policy& after, wire::Census& row) {
  const double growth = budget::Growth(LanesOfAHost(before), LanesOfAHost(after));
  row.set_lanes(budget::Grown(row.lanes(), growth));
  for (wire::Census::ClassLanes& hardware : *row.mutable_classes())
    hardware.set_lanes(budget::Grown(hardware.lanes(), growth));
}

}  // namespace

budget::ClassLanes LanesOfAHost(const wire::Policy& policy) {
  budget::ClassLanes lanes;
  for (const wire::Policy::HardwareClass& hardware : policy.classes())
    lanes[hardware.name()] = hardware.lanes();
  return lanes;
}

const wire::Census* FindCensus(const wire::State& state, const std::string& region) {
  const auto row = std::ranges::find(state.census(), region, &wire::Census::region);
  return row == state.census().end() ? nullptr : &*row;
}

uint64_t GenerationOf(const wire::State& state, const std::string& region) {
  const wire::Census* row = FindCensus(state, region);
  if (row == nullptr || row->generation() == 0) return 0;
  // A backup lacks the nodes that joined later.
  return std::max(row->generation(), state.plan().restored_version());
}

void OpenCensus(wire::State& state) {
  for (const wire::Policy::Region& region : state.policy().regions()) {
    if (FindCensus(state, region.name()) == nullptr) state.add_census()->set_region(region.name());
  }
}

void CarryCensus(const wire::State& before, wire::State& after) {
  OpenCensus(after);
  const std::vector<std::optional<double>> old_caps = CapLanes(before.policy());
  const std::vector<std::optional<double>> caps = CapLanes(after.policy());
  // A node that keeps the former watts may spend its share on the class whose weight has risen the most.
  const double reweighing = Reweighing(before.policy(), after.policy());
  const double heaviest = HeaviestLane(before.policy(), after.policy());
  const auto reweighed = [&](const Limits& old) {
    return Limits{old[0] * heaviest, old[1] * reweighing, old[2] * reweighing};
  };
  for (wire::Census& row : *after.mutable_census()) {
    const Limits stated = LimitsOf(after, caps, row.region());
    Limits loosest = Looser(stated, reweighed(LimitsOf(before, old_caps, row.region())));
    if (row.cut() != 0)
      loosest = Looser(loosest, reweighed({row.host_budget(), row.region_cap(), row.fleet_cap()}));
    row.set_cut(loosest == stated ? 0 : row.cut() != 0 ? row.cut() : after.version());
    row.set_host_budget(loosest[0]);
    row.set_region_cap(loosest[1]);
    row.set_fleet_cap(loosest[2]);
    WidenHosts(before.policy(), after.policy(), row);
  }
}

std::string StandInName(const std::string& region) { return region + std::string(budget::kStandIn); }

std::vector<std::string> CountedNames(const wire::Census& row) {
  std::vector<std::string> names;
  for (const wire::Census::Matcher& matcher : row.matchers()) names.push_back(matcher.name());
  if (row.has_doubted_lanes() || (row.version() == 0 && row.cut() != 0 && names.empty()))
    names.push_back(StandInName(row.region()));
  return names;
}

}  // namespace tariff
