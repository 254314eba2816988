#pragma once

#include <deque>

#include "absl/container/flat_hash_map.h"
#include "tariff/cost/pace.h"
#include "tariff/economy/pipeline.h"

namespace tariff {

// A host's pace for each product that it has held. No two products share a key, and a call has one key, so no
// call mixes products. A pace outlasts its product, whose jobs may still be running.
class Paces {
 public:
  Paces(bool calls_cost, Pace::ShortLists lists) : calls_cost_(calls_cost), lists_(lists) {}

  // It never moves.
  Pace& For(ProductId product) {
    const auto [entry, added] = numbers_.try_emplace(product, paces_.size());
    if (added) paces_.emplace_back(calls_cost_, lists_, entry->second);
    return paces_[entry->second];
  }
  Pace& Of(ScorerKey key) { return paces_[Pace::NumberOf(key)]; }
  Compute Fixed(ScorerKey key) const { return paces_[Pace::NumberOf(key)].Fixed(key); }
  int BatchItems(ScorerKey key, int most) const { return paces_[Pace::NumberOf(key)].BatchItems(key, most); }

 private:
  bool calls_cost_;
  Pace::ShortLists lists_;
  std::deque<Pace> paces_;
  absl::flat_hash_map<ProductId, size_t> numbers_;
};

}  // namespace tariff
