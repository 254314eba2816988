#pragma once

#include <numeric>
#include <utility>

#include "tariff/economy/catalog.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {

// A learner's guidance, with the sums over its depths that every request needs.
class Guide {
 public:
  Guide() = default;
  explicit Guide(wire::Guidance guidance)
      : guidance_(std::move(guidance)),
        exploring_(std::accumulate(guidance_.explore().begin(), guidance_.explore().end(), 0.F)) {}

  const wire::Guidance* operator->() const { return &guidance_; }
  // The share of requests that explore.
  float exploring() const { return exploring_; }
  // The share that explore one of these depths, summed in their order.
  double ExploringAmong(DepthSet depths) const {
    if (depths == summed_) return sum_;
    sum_ = 0;
    for (int depth = 0; depth < guidance_.explore_size(); ++depth)
      sum_ += Has(depths, depth) ? guidance_.explore(depth) : 0;
    summed_ = depths;
    return sum_;
  }

 private:
  wire::Guidance guidance_;
  float exploring_ = 0;
  mutable DepthSet summed_ = 0;
  mutable double sum_ = 0;
};

}  // namespace tariff
