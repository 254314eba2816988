#pragma once

#include <string_view>

#include "tariff/budget/class_lanes.h"
#include "tariff/wire/policy.pb.h"

// The budgets of regions and of the fleet count *weighted lanes*. A lane's weight is its class's watts over
// those of the class that draws the most, and 1 if the classes state none. So a count of plain lanes is never
// less than the weighted one, and every bound that is kept in plain lanes holds under any watts.
namespace tariff {

// A valid policy states them for every class or for none.
inline bool StatesWatts(const wire::Policy& policy) {
  return !policy.classes().empty() && policy.classes(0).has_watts();
}
// What one weighted lane draws, or 0 without watts.
double KwOfALane(const wire::Policy& policy);

double LaneWeight(const wire::Policy& policy, int hardware);
// 1 for a class that the policy lacks.
double LaneWeight(const wire::Policy& policy, std::string_view hardware);
budget::LaneWeights LaneWeights(const wire::Policy& policy);

// The most that one lane of a class of `before` can weigh under `after`, and at least 1. It is more if
// `after` has dropped the class that drew the most.
double HeaviestLane(const wire::Policy& before, const wire::Policy& after);
// The most that one weighted lane of `before` can weigh under `after`.
double Reweighing(const wire::Policy& before, const wire::Policy& after);

}  // namespace tariff
