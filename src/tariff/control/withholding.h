#pragma once

#include "tariff/control/census.h"

namespace tariff {

// Where cells that are out of reach may take the fleet or a region past its budget, has the others leave as
// much of their allowances unspent by optional work. They keep the allowances, so baselines lose nothing,
// even if they take over those cells' users when no planner is left. Returns whether that is worth a version.
bool Withhold(const Census& census, const wire::Policy& policy, wire::Plan& plan);

}  // namespace tariff
