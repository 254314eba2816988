#pragma once

#include <cstddef>
#include <vector>

#include "tariff/control/supply_and_demand.h"

namespace tariff {

// A plan takes time in proportion to its bids. Up to this many are left as they are.
inline constexpr size_t kMostBids = 16384;

// Merges the coarse bids of the products with the fewest requests, until `most` are left or none can be
// merged. Such a product keeps a bid for each segment that is not
// rare. `bids` are in order of product and key, and stay so. See journal/planning-in-a-second.md.
void Thin(std::vector<Bid>& bids, size_t most = kMostBids);

}  // namespace tariff
