#pragma once

#include <cstdint>

#include "tariff/wire/state.pb.h"

namespace tariff {

// Beats, plans and reports by every way cost the square of a fleet's regions, and of its routers. Up to this
// size that is little, and they arrive sooner. A larger fleet spares the ways that it seldom needs.
inline bool IsWide(const wire::Policy& policy) {
  constexpr int kFewRegions = 4;
  constexpr uint64_t kFewGateways = 64;
  uint64_t gateways = 0;
  for (const wire::Policy::Region& region : policy.regions()) gateways += region.gateways();
  return policy.regions_size() > kFewRegions || gateways > kFewGateways;
}

}  // namespace tariff
