#pragma once

#include <string>
#include <vector>

#include "absl/status/status.h"
#include "tariff/admin/status.h"
#include "tariff/wire/admin.pb.h"

// A policy need name no host or matcher. So operators learn of them from the running fleet, and
// the names that they give are checked against that.
namespace tariff {

// Fills in the status's hosts and matchers.
void ListNodes(const Snapshot& snapshot, const FleetView& view, wire::FleetStatus& status);
std::string FormatNodes(const wire::FleetStatus& status);

// The report of a matcher that is heard, and that retiring this name would take in. Null if there is none.
const wire::CellReport* FindRunning(const FleetView& view, const std::string& name);
// Fails if the request drains or undrains a cell that no matcher is labelled with, or retires a matcher that
// is heard.
absl::Status CheckMatchers(const wire::Policy& policy, const FleetView& view,
                           const wire::ChangeRequest& request);
// The first of those, for a dry run.
absl::Status CheckMatchers(const wire::Policy& policy, const wire::FleetStatus& status,
                           const wire::ChangeRequest& request);

// Those that are at work, or would be if they were not drained.
std::vector<std::string> RunningHosts(const wire::FleetStatus& status);
// Fails if the request drains a host that the status does not list, or if `after` leaves none of them to
// serve.
absl::Status CheckHosts(const wire::FleetStatus& status, const wire::ChangeRequest& request,
                        const wire::Policy& before, const wire::Policy& after);

// Fails if a host would stay drained under its former name.
absl::Status CheckUndrain(const wire::State& state, const wire::ChangeRequest& request);

}  // namespace tariff
