#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "tariff/economy/inventory.h"
#include "tariff/economy/pipelines.h"
#include "tariff/wire/state.pb.h"

// A matcher can choose only among its own hosts, so a product's requests and its pools must meet. The planner
// therefore publishes groups, much as Slicer assigns keys (Adya and others, OSDI 2016).
//
// Each product belongs to the group that its *narrowest* pool leads: the pool that holds the fewest products.
// Each pool is divided among the groups by the lane time that their products buy of it. Groups that would get
// only a few of a pool's hosts are merged, and large groups are split into shards. Gateways send a product's
// requests to the matchers that have its group's shards. See journal/groups.md.
namespace tariff {

// One of a region's pools.
struct PoolUse {
  PoolKey key{};
  double hosts = 0;
  // The products whose baseline it has, and those of which it has any stage.
  std::bitset<kMaxProducts> baselines{};
  std::bitset<kMaxProducts> held{};
  // By product: in proportion to the lane time that it buys here. All 0 if that is not known.
  std::vector<double> bought{};
};

// Whether some product has two pools that differ in what they hold. Otherwise groups would gain nothing.
bool NeedGroups(std::span<const PoolUse> pools);

// By product: the place of its narrowest pool, or -1.
std::vector<int> NarrowestPools(std::span<const PoolUse> pools);

// Returns an entry for each pool, with only its key and its groups. What was planned `before` stays as far as
// it is about right, since hosts must move for any change.
std::vector<wire::PlannedPool> MakeGroups(std::span<const PoolUse> pools, int matchers,
                                          const wire::Plan::Region& before);

}  // namespace tariff
