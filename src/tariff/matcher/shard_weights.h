#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "tariff/matcher/pools.h"

namespace tariff {

// The weights by which gateways hash affinity keys to a matcher's shards. Any change moves keys that are warm
// on hosts which still run. So a weight falls slowly when a few hosts go, since they often return, and the
// rest can carry their users meanwhile.
class ShardWeights {
 public:
  // A few times a second.
  void Survey(Time now, const Pools& pools);
  // After Pools::Describe.
  void Describe(const Pools& pools, wire::CellLoad& load) const;

 private:
  // By pool and shard.
  using Weights = std::map<std::pair<PoolKey, uint64_t>, float>;

  // With this much of each one's last excess over its capacity.
  Weights Weigh(const Pools& pools, float kept) const;

  Weights weights_;
  Time surveyed_at_ = kLongAgo;
};

}  // namespace tariff
