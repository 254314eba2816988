#pragma once

#include <cstdint>
#include <span>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/demand.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// A plan's shares are in these parts of one.
inline constexpr double kWholeShare = 1000;
// The last segment of an entry region. Its shares are the mean, for requests unlike any that were planned.
inline constexpr uint32_t kAnySegment = 0xFFFF;

// How many products are planned by fine segments. They make as many bids as Fennel would in 48 regions.
constexpr int FineProducts(int regions) { return std::max(1, 48 / regions); }

// Whether the plan has the gateways of `home` do without that region, and link to only a few of its matchers.
inline bool IsFar(const Snapshot& snapshot, int home, int region) {
  return ((snapshot.plan().regions(home).routes().far_regions() >> region) & 1) != 0;
}

// Finds each product's routes in a version's plan.
class PlannedRoutes {
 public:
  // The snapshot outlives this, and whatever it returns.
  explicit PlannedRoutes(const Snapshot& snapshot);

  // A product that the plan lacks has no shares, and is coarse unless all products can be fine.
  const wire::ProductRoutes& Of(ProductId product) const;

 private:
  absl::flat_hash_map<ProductId, const wire::ProductRoutes*> routes_;
  bool all_fine_;
};

// Some of a product's keys, and their shares by region.
struct RouteRows {
  std::span<const uint32_t> keys;
  const uint32_t* shares = nullptr;
  size_t regions = 0;
};
// Those of the requests that enter at one region.
RouteRows RowsFrom(const wire::ProductRoutes& routes, int entry_region);

// A key's shares by region; empty if it is served at home. One that the plan has not seen follows the nearest
// in worth per cost that had as much time left.
std::span<const uint32_t> SharesOf(const wire::ProductRoutes& routes, DemandKey key);
std::span<const uint32_t> SharesOf(const RouteRows& rows, DemandKey key);

}  // namespace tariff
