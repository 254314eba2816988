#include "tariff/policy/lane_weights.h"

#include <algorithm>
#include <optional>

#include "tariff/policy/named.h"

namespace tariff {
namespace {

double MostWatts(const wire::Policy& policy) {
  double most = 0;
  for (const wire::Policy::HardwareClass& hardware : policy.classes())
    most = std::max(most, hardware.watts());
  return most;
}

// A class that has been dropped draws what it did.
double WeightUnder(const wire::Policy& policy, const wire::Policy::HardwareClass& former) {
  if (!StatesWatts(policy) || Named(policy.classes(), former.name()) != nullptr)
    return LaneWeight(policy, former.name());
  return std::max(1.0, former.watts() / MostWatts(policy));
}

}  // namespace

double KwOfALane(const wire::Policy& policy) { return MostWatts(policy) / 1000; }

double LaneWeight(const wire::Policy& policy, int hardware) {
  return StatesWatts(policy) ? policy.classes(hardware).watts() / MostWatts(policy) : 1;
}

double LaneWeight(const wire::Policy& policy, std::string_view hardware) {
  const std::optional<int> place = StatesWatts(policy) ? PlaceOf(policy.classes(), hardware) : std::nullopt;
  return place ? LaneWeight(policy, *place) : 1;
}

budget::LaneWeights LaneWeights(const wire::Policy& policy) {
  budget::LaneWeights weights;
  for (int hardware = 0; StatesWatts(policy) && hardware < policy.classes_size(); ++hardware)
    weights[policy.classes(hardware).name()] = LaneWeight(policy, hardware);
  return weights;
}

double HeaviestLane(const wire::Policy& before, const wire::Policy& after) {
  double most = 1;
  for (const wire::Policy::HardwareClass& former : before.classes())
    most = std::max(most, WeightUnder(after, former));
  return most;
}

double Reweighing(const wire::Policy& before, const wire::Policy& after) {
  double most = before.classes().empty() ? 1 : 0;
  for (int hardware = 0; hardware < before.classes_size(); ++hardware)
    most = std::max(most, WeightUnder(after, before.classes(hardware)) / LaneWeight(before, hardware));
  return most;
}

}  // namespace tariff
