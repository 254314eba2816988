#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "tariff/admin/shortfall.h"
#include "tariff/economy/catalog.h"
#include "tariff/wire/status.pb.h"

namespace tariff {

// Whether the status lists inventories, and none of them has the scorers of that depth.
bool NoHostHolds(const wire::FleetStatus& status, const Catalog& catalog, int depth);

// Fails with FailedPrecondition if going from one valid policy to the other is forecast to refuse baselines:
// no running host has their scorers, they take longer than their deadline, or there is no room for them. A
// cut of a budget may be an emergency, so it is left out of the forecast.
using ShortfallsOf = absl::FunctionRef<std::vector<Shortfall>(const wire::Policy&)>;
absl::Status CheckNoOutage(const wire::Policy& before, const wire::Policy& after,
                           const wire::FleetStatus& status, ShortfallsOf shortfalls);

// Fails likewise if `after` lacks a region or a class that is in use, as an old file may. Its gateways would
// refuse their callers, and its hosts would stop.
absl::Status CheckRemovesNothingInUse(const wire::Policy& before, const wire::Policy& after,
                                      const wire::FleetStatus& status);

}  // namespace tariff
