#include "tariff/policy/planned_routes.h"

#include <algorithm>

namespace tariff {
namespace {

// The place of the last key that is no higher, or else 0. Without branches, since each request takes another
// way.
int PlaceBelow(const wire::ProductRoutes& routes, DemandKey key) {
  const uint32_t* keys = routes.keys().data();
  int below = 0;
  for (int span = routes.keys_size(); span > 1; span -= span / 2)
    below += keys[below + span / 2] <= key.bits ? span / 2 : 0;
  return below;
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

std::span<const uint32_t> SharesOf(const wire::ProductRoutes& routes, DemandKey key) {
  if (routes.keys().empty()) return {};
  const size_t regions = routes.shares_size() / routes.keys_size();
  const auto shares_at = [&](int place) {
    return std::span(routes.shares().data() + place * regions, regions);
  };
  const int below = PlaceBelow(routes, key);
  for (int place = below; place < std::min(below + 2, routes.keys_size()); ++place) {
    if (DemandKey{routes.keys(place)}.source() == key.source()) return shares_at(place);
  }
  const DemandKey any = DemandKey::Of(key.entry_region(), kAnySegment);
  const int last = PlaceBelow(routes, any);
  return routes.keys(last) == any.bits ? shares_at(last) : std::span<const uint32_t>();
}

}  // namespace tariff
