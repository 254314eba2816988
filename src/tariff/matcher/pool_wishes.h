#pragma once

#include <vector>

#include "tariff/matcher/pools.h"

namespace tariff {

// By pool: its weight in dividing a matcher's budget. A class has the plan's wish, and its pools divide that
// as the plan does. In a region with groups, each host has its part of its pool's. A product whose pools
// would all rest keeps one host's part, or its demand could never show.
std::vector<double> WishesOf(const Pools& pools, const Snapshot& snapshot, const wire::Plan::Region& plan);

}  // namespace tariff
