#include "tariff/policy/planned_routes.h"

#include <algorithm>

namespace tariff {
namespace {

// The place of the last key that is no higher, or else 0. Without branches, since each request takes another
// way.
size_t PlaceBelow(std::span<const uint32_t> keys, DemandKey key) {
  const uint32_t* below = keys.data();
  for (size_t span = keys.size(); span > 1; span -= span / 2)
    below = below[span / 2] <= key.bits ? below + span / 2 : below;
  return below - keys.data();
}

RouteRows RowsOf(const wire::ProductRoutes& routes) {
  if (routes.keys().empty()) return {};
  const size_t keys = routes.keys_size();
  return {{routes.keys().data(), keys}, routes.shares().data(), routes.shares_size() / keys};
}

}  // namespace

PlannedRoutes::PlannedRoutes(const Snapshot& snapshot)
    : all_fine_(std::ssize(snapshot.pipelines().all()) <= FineProducts(snapshot.policy().regions_size())) {
  for (const wire::ProductRoutes& routes : snapshot.plan().products())
    routes_.emplace(ProductId{routes.product()}, &routes);
}

const wire::ProductRoutes& PlannedRoutes::Of(ProductId product) const {
  static const wire::ProductRoutes coarse = [] {
    wire::ProductRoutes routes;
    routes.set_coarse(true);
    return routes;
  }();
  if (const auto found = routes_.find(product); found != routes_.end()) return *found->second;
  return all_fine_ ? wire::ProductRoutes::default_instance() : coarse;
}

RouteRows RowsFrom(const wire::ProductRoutes& routes, int entry_region) {
  const RouteRows all = RowsOf(routes);
  const auto own = std::ranges::equal_range(all.keys, entry_region, {},
                                            [](uint32_t key) { return DemandKey{key}.entry_region(); });
  return {{own.begin(), own.end()}, all.shares + (own.begin() - all.keys.begin()) * all.regions, all.regions};
}

std::span<const uint32_t> SharesOf(const wire::ProductRoutes& routes, DemandKey key) {
  return SharesOf(RowsOf(routes), key);
}

std::span<const uint32_t> SharesOf(const RouteRows& rows, DemandKey key) {
  if (rows.keys.empty()) return {};
  const auto shares_at = [&](size_t place) {
    return std::span(rows.shares + place * rows.regions, rows.regions);
  };
  const size_t below = PlaceBelow(rows.keys, key);
  for (size_t place = below; place < std::min(below + 2, rows.keys.size()); ++place) {
    if (DemandKey{rows.keys[place]}.source() == key.source()) return shares_at(place);
  }
  const DemandKey any = DemandKey::Of(key.entry_region(), kAnySegment);
  const size_t last = PlaceBelow(rows.keys, any);
  return rows.keys[last] == any.bits ? shares_at(last) : std::span<const uint32_t>();
}

}  // namespace tariff
