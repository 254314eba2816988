#pragma once

#include "fennel/world.h"

namespace fennel {

// Keeps a batch's time well within what a Duration holds.
inline constexpr double kLeastSpeed = 1e-4;

// The machine that a host pretends to be.
struct Hardware {
  int lanes = 1;
  ByScorer speed = kAllOnes;
  double cost_jitter = kDefaultCostJitter;
  // What a call of a scorer takes beyond its items, and the most items in one if requests may share it.
  double call_us = 0;
  int batch_items = 0;
};

}  // namespace fennel
