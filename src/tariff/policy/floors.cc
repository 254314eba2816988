#include "tariff/policy/floors.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "tariff/policy/budgets.h"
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
}

}  // namespace tariff
