#pragma once

#include "tariff/wire/state.pb.h"

namespace tariff {

// Cuts the plan's wishes to fit the caps of its policy, much as the planner would. So an operator's cut is
// well placed from its first moment, and also without a planner.
void FitWishes(wire::State& state);

}  // namespace tariff
