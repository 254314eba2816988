#pragma once

#include <cstdint>

#include "tariff/economy/pipeline.h"
#include "tariff/economy/random.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff {

// The hash of a request's affinity key, which is the same on every node. 0 if it has none.
inline uint64_t AffinityOf(uint64_t affinity_key, uint64_t user_id, ProductId product) {
  const uint64_t key = affinity_key != 0 ? affinity_key : user_id;
  return key != 0 ? Random::Mix(Random::Mix(key) + static_cast<uint64_t>(product)) : 0;
}

inline uint64_t AffinityOf(const v1::RankRequest& request, ProductId product) {
  return AffinityOf(request.affinity_key(), request.user_id(), product);
}

}  // namespace tariff
