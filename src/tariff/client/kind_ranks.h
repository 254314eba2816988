#pragma once

#include <string>
#include <utility>

#include "absl/container/node_hash_map.h"
#include "tariff/economy/stable_hash.h"
#include "tariff/frame/types.h"
#include "tariff/mesh/value_ranks.h"

namespace tariff {

// Tells where a request's value stands among the latest of its product and surface.
class KindRanks {
 public:
  // Notes the request too.
  float Add(const frame::Request& request) {
    uint64_t kind = 0;
    Absorb(kind, request.product);
    Absorb(kind, request.surface);
    if (kinds_.size() > kMostKinds) kinds_.clear();
    ValueRanks& ranks = kinds_.try_emplace(kind, kind).first->second;
    ranks.Add(static_cast<float>(request.value));
    return ranks.Of(static_cast<float>(request.value));
  }

 private:
  static constexpr size_t kMostKinds = 1024;

  absl::node_hash_map<uint64_t, ValueRanks> kinds_;
};

}  // namespace tariff
