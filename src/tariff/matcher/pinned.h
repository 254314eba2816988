#pragma once

#include "tariff/matcher/market.h"

namespace tariff {

// The host that would finish `depth` soonest. It uses no price and no estimate of worth, so it still works
// when they are what has gone wrong. With room for its `terms`, a host that lacks the depth may hand off.
std::optional<Match> MatchAtDepth(Time now, std::span<const PoolView> pools, const ProductView& product,
                                  const frame::Work& work, Duration time_left, int depth,
                                  frame::Handoff* terms = nullptr);

// The second host for work at that depth which has a `resume`: the one that would finish first.
std::optional<Match> MatchSecondAtDepth(Time now, std::span<const PoolView> pools, const ProductView& product,
                                        const frame::Work& work, const Match& first, int depth);

}  // namespace tariff
