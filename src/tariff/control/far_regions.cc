#include "tariff/control/far_regions.h"

#include <bitset>
#include <vector>

#include "tariff/control/distances.h"
#include "tariff/mesh/far_links.h"

namespace tariff {

RegionSet FarRegions(const Snapshot& snapshot, const Headcount& count, int home) {
  if (snapshot.pipelines().all().size() == 1) return 0;
  using Products = std::bitset<kMaxProducts>;
  std::vector<Products> held(count.matchers.size());
  for (const Seller& seller : count.supply.sellers) {
    for (const Wares& wares : seller.wares) held[seller.region].set(wares.product);
  }
  RegionSet far = 0;
  // Of the regions so far.
  int matchers = 0;
  int serving = 0;
  Products held_once;
  Products held_twice;
  const Distances distances(snapshot);
  for (const auto& [region, round_trip] : distances.From(home)) {
    matchers += count.matchers[region];
    if (matchers > kMostLinkedMatchers && serving >= kNearRegions && (held[region] & ~held_twice).none())
      far |= RegionSet{1} << region;
    serving += held[region].any() ? 1 : 0;
    held_twice |= held_once & held[region];
    held_once |= held[region];
  }
  return far;
}

}  // namespace tariff
