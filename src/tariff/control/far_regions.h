#pragma once

#include "tariff/control/headcount.h"
#include "tariff/policy/routing.h"

namespace tariff {

// With several products, a gateway links to every matcher of the regions that it uses. It uses the nearest
// until they have this many.
inline constexpr int kMostLinkedMatchers = 256;

// The regions that the gateways of `home` are not to use. However many matchers that takes, they use the
// three nearest that have hosts, and for each product the two nearest that have its baseline.
RegionSet FarRegions(const Snapshot& snapshot, const Headcount& count, int home);

}  // namespace tariff
