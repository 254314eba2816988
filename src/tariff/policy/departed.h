#pragma once

#include <string>

#include "tariff/policy/snapshot.h"

// A removed cell's matchers confirm the removal together, so they must still find each other after a restart.
namespace tariff {

// Keeps the addresses of the removed cells that `after` still waits for.
void NoteDepartures(const wire::State& before, wire::State& after);

// The cell as the policy lists it, or as it last did. May be null.
const wire::Policy::Cell* ListedOrDeparted(const Snapshot& snapshot, const std::string& name);

}  // namespace tariff
