#pragma once

#include <array>

#include "tariff/economy/catalog.h"

namespace tariff {

// A host's own number for one product's scorer. Unlike a place in a catalog, it holds through every policy.
using ScorerKey = int64_t;

// How many calls so many items fill before their last, if a call holds `batch_items`, or any number for 0.
constexpr int CallsFilled(int items, int batch_items) {
  return batch_items > 0 && items > 0 ? (items - 1) / batch_items : 0;
}

// The mean costs that one request is planned by, for each scorer of its catalog.
struct UnitCosts {
  // Of the calls that so many items fill before their last.
  Compute FullCalls(int scorer, int items) const {
    return full_call[scorer] * static_cast<float>(CallsFilled(items, batch_items[scorer]));
  }
  bool shared() const { return least_batch_items > 0; }

  std::array<Compute, kMaxScorers> item{};
  // A request's part of a call, and a call that it has to itself.
  std::array<Compute, kMaxScorers> call{};
  std::array<Compute, kMaxScorers> full_call{};
  // The most that a shared call holds, and the least of those. All are 0 where calls are not shared.
  std::array<int, kMaxScorers> batch_items{};
  int least_batch_items = 0;
};

}  // namespace tariff
