#pragma once

#include "tariff/matcher/market.h"

namespace tariff {

// The host that would finish `depth` soonest. It uses no price and no estimate of worth, so it still works
// when they are what has gone wrong.
std::optional<Match> MatchAtDepth(Time now, std::span<const PoolView> pools, const ProductView& product,
                                  const wire::Work& work, Duration time_left, int depth);

}  // namespace tariff
