#include "tariff/policy/floors.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "tariff/budget/stand_in.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

using Entry = wire::Floors::Entry;

bool IsLegacy(const Entry& entry) { return entry.matcher().ends_with(budget::kRetired); }

// A retired floor stays stored while its region has matchers that may be lending it, so that whichever
// planner comes next counts it until they have revoked its wills.
void Retire(const std::string& name, wire::Floors& floors) {
  std::map<std::string, Entry> kept;
  std::map<std::string, Entry> legacies;
  for (const Entry& entry : floors.entries()) {
    if (!IsLegacy(entry) && !Retires(name, entry.matcher(), entry.region())) {
      kept[entry.matcher()] = entry;
    } else if (IsLegacy(entry) || (entry.heirs().empty() && entry.matcher() != StandInName(entry.region()))) {
      Entry& legacy = legacies[entry.matcher() + std::string(IsLegacy(entry) ? "" : budget::kRetired)];
      legacy.set_region(entry.region());
      legacy.set_floor(std::min(legacy.floor() + entry.floor(), 1.0));
    }
  }
  for (auto& [legacy_name, legacy] : legacies) {
    const std::string& region = legacy.region();
    legacy.set_matcher(legacy_name);
    for (const auto& [matcher, entry] : kept) {
      if (entry.region() == region && entry.heirs().empty() && budget::NamesAMatcher(matcher))
        legacy.add_heirs(matcher);
    }
    if (legacy.floor() > 0 && !legacy.heirs().empty()) kept[legacy.matcher()] = legacy;
  }
  floors.clear_entries();
  for (auto& [matcher, entry] : kept) *floors.add_entries() = std::move(entry);
}

}  // namespace

std::vector<HeldFloor> HeldFloors(const wire::State& state) {
  const wire::Policy& policy = state.policy();
  const std::vector<std::optional<double>> caps = CapLanes(policy);
  std::map<std::string, HeldFloor> by_name;
  for (const wire::Cap& cap : state.caps()) {
    const double lanes =
        caps[PlaceOf(policy.regions(), cap.region()).value_or(policy.regions_size())].value_or(0);
    for (const wire::Floors::Entry& entry : cap.floors().entries()) {
      if (IsLegacy(entry)) continue;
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
  for (wire::Cap& cap : *state.mutable_caps()) Retire(name, *cap.mutable_floors());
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
