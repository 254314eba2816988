#pragma once

#include <cstdint>

#include "tariff/economy/pipeline.h"
#include "tariff/economy/random.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff {

// The hash of a request's affinity key, which is the same on every node. 0 if it has none.
inline uint64_t AffinityOf(const v1::RankRequest& request, ProductId product) {
  const uint64_t key = request.affinity_key() != 0 ? request.affinity_key() : request.user_id();
  return key != 0 ? Random::Mix(Random::Mix(key) + static_cast<uint64_t>(product)) : 0;
}

}  // namespace tariff
