#pragma once

#include <optional>

#include "fennel/products.h"
#include "fennel/user_cache.h"
#include "fennel/world.h"

namespace fennel {

// Keeps a batch's time well within what a Duration holds.
inline constexpr double kLeastSpeed = 1e-4;

// The machine that a host pretends to be.
struct Hardware {
  int lanes = 1;
  ByScorer speed = kAllOnes;  // 0 for a scorer that it cannot run
  double cost_jitter = kDefaultCostJitter;
  // What a call of a scorer takes beyond its items, and the most items in one if requests may share it.
  double call_us = 0;
  int batch_items = 0;
  Products products{};
  std::optional<CacheRule> cache{};
  // Its world lets a request change host between stages.
  bool handoffs = false;

  // Microseconds an item when cold. Nothing if the machine or the request's product lacks the scorer.
  std::optional<double> ItemUs(const Subject& subject, ScorerId scorer, double speed_factor) const {
    if (speed[scorer] == 0 || subject.product.cost[scorer] == 0) return std::nullopt;
    return subject.ItemUs(scorer, cost_jitter) / (speed[scorer] * speed_factor);
  }
};

}  // namespace fennel
