#pragma once

#include <string>
#include <vector>

#include "tariff/wire/state.pb.h"

// The stored floors, as operators see them.
namespace tariff {

struct HeldFloor {
  std::string matcher;
  std::string region;
  // In weighted lanes: the most that it can spend without a planner, by the tighter of its caps.
  double lanes = 0;
};

// In the order of the matchers' names.
std::vector<HeldFloor> HeldFloors(const wire::State& state);

// Whether `name` is that of the matcher, of its region, or of the cell that its own name begins with.
bool Retires(const std::string& name, const std::string& matcher, const std::string& region);

// Frees the floors of those matchers and takes them out of the census, on an operator's word that they have
// stopped for good.
void Retire(const std::string& name, wire::State& state);

}  // namespace tariff
