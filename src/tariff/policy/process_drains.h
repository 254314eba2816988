#pragma once

#include <string>
#include <vector>

#include "tariff/wire/state.pb.h"

// Release 0.5.0 called a host that had no name MACHINE-PID, and stored its drain under that. The host is now
// called MACHINE, and that drain still holds it. `rank-7` could also be a name of its own, so later drains of
// that form are listed in `State.exact_drains`, and hold no other host.
namespace tariff {

// The drains in `state` that are, or may be, of an earlier process of this host. `host` is
// REGION/CLASS/MACHINE.
std::vector<std::string> ProcessDrains(const wire::State& state, const std::string& host);

// Lists the drains that `after` adds as exact, unless they once were a process's, and keeps those that were.
void CarryExactDrains(const wire::State& before, wire::State& after);

}  // namespace tariff
