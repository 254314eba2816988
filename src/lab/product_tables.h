// A scenario's products, as a policy states them.
#pragma once

#include <string>
#include <vector>

#include "lab/scenario.h"
#include "tariff/wire/policy.pb.h"

namespace tariff::lab {

// Sets the fleet's deadline and each product's table, with no scorer disabled.
void FillProducts(const Scenario& scenario, wire::Policy& policy);
// Disables those scorers of every product, and enables the rest.
void DisableScorers(const std::vector<std::string>& names, wire::Policy& policy);
bool AnyProductHas(const Scenario& scenario, int scorer);

}  // namespace tariff::lab
