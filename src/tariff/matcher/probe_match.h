#pragma once

#include <optional>
#include <span>

#include "tariff/matcher/market.h"

namespace tariff {

// A baseline that is forecast to take too long on every host would never run, so nothing would correct the
// forecast. It therefore goes as a probe to a host that has time to spare. cost/probes.h says how often.

// Whether the match leaves so little time that its host, which has more to allow for, may refuse it.
inline bool IsTight(std::span<const PoolView> pools, const Match& match, Duration time_left) {
  constexpr float kTight = 0.7F;
  return match.baseline_cost.amount > kTight * Millis(time_left) * pools[match.pool].hosts[match.host].lanes;
}
// The baseline on the least busy host that only its run time rules out.
std::optional<Match> MatchProbe(Time now, std::span<const PoolView> pools, const ProductView& product,
                                const frame::Work& work, Duration time_left);

}  // namespace tariff
