#pragma once

#include <string>
#include <vector>

#include "absl/status/status.h"
#include "lab/scenario.h"

namespace tariff::lab {

// What an allocator makes of a scenario's optional features. The defaults are Tariff's.
struct Abilities {
  // It keeps several products apart, and sends each only to the classes that hold it.
  bool products = true;
  bool handoffs = true;
  // It sends a user to the same host again.
  bool affinity = true;
};

// Fails if the allocator would give wrong answers, or none, for want of an ability.
absl::Status CheckPlayable(const Scenario& scenario, const Abilities& abilities);

// What the scenario offers, and the optimum uses, but the allocator does without: `handoffs` and `affinity`.
std::vector<std::string> UnusedFeatures(const Scenario& scenario, const Abilities& abilities);

}  // namespace tariff::lab
