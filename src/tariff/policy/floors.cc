#include "tariff/policy/floors.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "tariff/policy/budgets.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/named.h"

namespace tariff {

std::vector<HeldFloor> HeldFloors(const wire::State& state) {
  const wire::Policy& policy = state.policy();
  const std::vector<std::optional<double>> caps = CapLanes(policy);
  std::map<std::string, HeldFloor> by_name;
  for (const wire::Cap& cap : state.caps()) {
    const double lanes =
        caps[PlaceOf(policy.regions(), cap.region()).value_or(policy.regions_size())].value_or(0);
    for (const wire::Floors::Entry& entry : cap.floors().entries()) {
      HeldFloor& held =
          by_name.try_emplace(entry.matcher(), HeldFloor{entry.matcher(), entry.region(), HUGE_VAL})
              .first->second;
      held.lanes = std::min(held.lanes, entry.floor() * lanes);
    }
  }
  std::vector<HeldFloor> floors;
  floors.reserve(by_name.size());
  for (auto& [name, held] : by_name) floors.push_back(std::move(held));
  return floors;
}

bool Retires(const std::string& name, const std::string& matcher, const std::string& region) {
  return !name.empty() && (name == matcher || name == region || matcher.starts_with(name + "/"));
}

void Retire(const std::string& name, wire::State& state) {
  for (wire::Cap& cap : *state.mutable_caps()) {
    auto& entries = *cap.mutable_floors()->mutable_entries();
    const auto retired = [&](const wire::Floors::Entry& entry) {
      return Retires(name, entry.matcher(), entry.region());
    };
    entries.erase(std::remove_if(entries.begin(), entries.end(), retired), entries.end());
  }
  for (wire::Census& row : *state.mutable_census()) {
    auto& matchers = *row.mutable_matchers();
    const auto retired = std::ranges::remove_if(matchers, [&](const wire::Census::Matcher& matcher) {
      return Retires(name, matcher.name(), row.region());
    });
    const bool stand_in = Retires(name, StandInName(row.region()), row.region());
    if (retired.empty() && !stand_in) continue;
    row.set_most_matchers(row.most_matchers() - std::min<uint64_t>(row.most_matchers(), retired.size()));
    matchers.erase(retired.begin(), retired.end());
    row.set_version(state.version());
    row.set_generation(state.version());
    if (stand_in) row.clear_doubted_lanes();
    // The silent hosts now pass for replaced, and so go as soon as no other matcher is silent.
    row.clear_most_lanes();
    if (matchers.empty()) row.clear_lanes();
  }
}

}  // namespace tariff
