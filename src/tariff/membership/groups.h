#pragma once

#include <span>
#include <vector>

#include "tariff/economy/inventory.h"
#include "tariff/membership/placement.h"
#include "tariff/membership/registry.h"
#include "tariff/policy/snapshot.h"

namespace tariff::membership {

// How a version would have a region's hosts meet. A slice gives the same as the whole state.
std::vector<Group> GroupsOf(const Snapshot& snapshot, int region);

// As the plan counts it, or its company. With one product, `scarcest` does that job.
Pool PoolOf(const Snapshot& snapshot, int region, PoolKey key);

Placement PlacementOf(std::span<const Member> matchers, std::span<const Group> groups);

}  // namespace tariff::membership
