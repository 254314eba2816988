#pragma once

#include <span>
#include <vector>

#include "tariff/economy/inventory.h"
#include "tariff/membership/placement.h"
#include "tariff/membership/registry.h"
#include "tariff/policy/snapshot.h"

namespace tariff::membership {

// All of a region's hosts, as the policy expects them.
Group WholeRegion(const Snapshot& snapshot, int region);

// How a version would have a region's hosts meet: in the groups that its plan has, or else in the whole
// region. A slice gives the same as the whole state.
std::vector<Group> GroupsOf(const Snapshot& snapshot, int region);

// As the plan divides or counts it, or its company. With one product, `scarcest` does that job.
Pool PoolOf(const Snapshot& snapshot, int region, PoolKey key);

Placement PlacementOf(std::span<const Member> matchers, std::span<const Group> groups);

}  // namespace tariff::membership
