#pragma once

#include <span>
#include <string>

#include "tariff/budget/giver.h"

namespace tariff::budget {

// As far as the lease allows, a floor is at least this many times what baselines take, and has room for its
// part of a lost region's.
inline constexpr double kFloorMargin = 1.5;
// And floors take at least this part of a cap, since traffic may begin or grow while no planner runs.
inline constexpr double kLeastFloors = 1.0 / 3;

struct RegionBudget {
  std::string name;
  // Null if the region's own budget is not divided.
  Giver* giver = nullptr;
  // Its weight in dividing the fleet's budget: the lanes that the plan would like it to spend. With 0, as for
  // a region that the plan has not seen yet, its hosts weigh as much as the others' do on average.
  double wish = 1;
};

// Aims every live matcher's lease and floor. What silent matchers may be spending is left out. Baselines come
// next. The rest goes to regions by their wishes, and within each to matchers by what their hosts could
// spend. `fleet` is null if the fleet's budget is not divided.
void Apportion(Time now, Giver* fleet, std::span<const RegionBudget> regions);

struct OpeningClaim {
  std::string matcher;
  double weight = 0;
  std::string region{};
};

// The floors that a change stores when it divides a budget, so that it needs no planner. They add up to the
// whole cap.
wire::Floors OpeningFloors(std::span<const OpeningClaim> matchers);

}  // namespace tariff::budget
