#pragma once

#include "tariff/wire/state.pb.h"

// How one version follows from another.
namespace tariff {

// Version 1, in which requests are served at home.
wire::State FirstState(const wire::Policy& policy);

// The version after `before`, with another valid policy. A budget that stays divided keeps its floors. One
// that it divides anew has none yet.
wire::State WithPolicy(const wire::State& before, const wire::Policy& policy);

// Copies what still holds of the plan before. `after` has its policy, and a plan with as many regions.
void CarryPricesAndRoutes(const wire::State& before, wire::State& after);

}  // namespace tariff
