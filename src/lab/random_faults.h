#pragma once

#include <cstdint>

#include "lab/scenario.h"

namespace tariff::lab {

// Appends overlapping faults and concurrent operators' changes, and skews the clocks. Every fault is undone
// by three quarters of the duration, so that the rest of the run shows the recovery.
void AddRandomFaults(Scenario& scenario, uint64_t seed);
// Likewise, machines that stall or run short of cores.
void AddRandomPressure(Scenario& scenario, uint64_t seed);
// Likewise, what tries leases and membership: more hosts than the policy expects, two planners at once, a
// region's matchers lost, hosts and matchers replaced under new names, and long spells with no control plane.
void AddRandomChurn(Scenario& scenario, uint64_t seed);
// In one run of four, leaves some of the scenario's faults in place until the traffic ends. That shows an
// outage which only their healing would have ended. Changes that they hold up are still checked, afterwards.
void LeaveFaultsInPlace(Scenario& scenario, uint64_t seed);

}  // namespace tariff::lab
