#pragma once

#include "tariff/mesh/silence.h"

// A node of a wide fleet keeps fast beats only with the regions that it uses, and with the nearest few that
// serve it, which it would fail over to. So its fixed costs do not grow with the number of regions.
namespace tariff {

// Its own counts as one.
inline constexpr int kNearRegions = 3;

// All other regions together cost no more than one of those.
constexpr Duration FarBeatPeriod(int regions) { return kBeatPeriod * (regions - 1); }

}  // namespace tariff
