#pragma once

#include "tariff/wire/state.pb.h"

namespace tariff {

// Not while it and another cell may both count some host as theirs, unless the budgets have room for both.
bool MayLend(const wire::Policy& policy, const wire::Plan& plan, int cell);

}  // namespace tariff
