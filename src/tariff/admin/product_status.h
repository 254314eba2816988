#pragma once

#include <map>
#include <string>

#include "tariff/admin/status.h"

namespace tariff {

// Adds a line for each product, and the depths, scorers and pin of the one that the view asks for. `status`
// already has its regions and traffic.
void AddProducts(const Snapshot& snapshot, const FleetView& view, wire::FleetStatus& status);

// Of any product.
bool HasFrozenModel(const Snapshot& snapshot);
bool LacksFrozenModel(const Snapshot& snapshot, const FleetView& view, const wire::GatewayReport& gateway);

// Adds the requests a second that gateways report, by REGION/PRODUCT.
void AddArrivingProducts(const Snapshot& snapshot, const FleetView& view,
                         std::map<std::string, double>& rates);

}  // namespace tariff
