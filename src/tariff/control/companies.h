#pragma once

#include <span>

#include "tariff/control/solver.h"
#include "tariff/policy/snapshot.h"

// Both hosts of a handoff have one matcher, and a small pool keeps to a few of its region's shards. So either
// the two pools must choose the same shards, or the product's requests must go to the second one's.
namespace tariff {

// Joins each pool that has only a product's later stages to the largest that has its baseline, unless they
// would meet anyway. A company's pools rank the shards alike, so each one's shards are among any larger
// one's. `pools` is parallel to the plan's.
void SetCompanies(const Snapshot& snapshot, int region, std::span<const Seller::Pool* const> pools,
                  wire::Plan::Region& plan);

// The share of a product's requests in a region that gateways are to send to the matchers of its pools with
// only later stages.
double ShareForFinishers(const Snapshot& snapshot, const Supply& supply, int region, size_t product,
                         const Equilibrium& equilibrium);

}  // namespace tariff
