#pragma once

#include "tariff/control/supply_and_demand.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// For a fleet of one product, whose shards go by its classes. Both hosts of a handoff have one matcher, so
// where the pool that has the baseline is too small for all shards, those that have only later stages join
// its company. A company's pools rank the shards alike, so each one's shards are among any larger one's.
// `plan` lists the pools of the region's sellers, in their order.
void SetCompany(const Snapshot& snapshot, const Supply& supply, int region, wire::Plan::Region& plan);

}  // namespace tariff
