#pragma once

#include <span>
#include <utility>
#include <vector>

#include "tariff/matcher/pools.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/mesh/value_ranks.h"

namespace tariff {

// A matcher's hosts are on many machines, of which one may have a slow link or keep stalling. Such hosts look
// idle, and so would draw work. They get only the requests that lose little by it.
class Laggards {
 public:
  explicit Laggards(uint64_t seed) : ranks_(seed) {}

  // Its beat or its health has changed.
  void Observe(Time now, const Peer& host);
  // The pools without the hosts that this first attempt should avoid. Empty if there are none, or if the
  // others are too few to take their work. They last until the next call.
  std::span<const PoolView> Without(Time now, const Pools& pools, const ProductView& product, float value,
                                    Duration time_left) {
    ranks_.Add(value);
    return now < any_until_ ? Sift(now, pools, product, value, time_left) : std::span<const PoolView>();
  }

 private:
  std::span<const PoolView> Sift(Time now, const Pools& pools, const ProductView& product, float value,
                                 Duration time_left);

  ValueRanks ranks_;
  // No host lags after this.
  Time any_until_ = kLongAgo;
  // For the request in hand. They are members so that it allocates nothing.
  std::vector<std::pair<int, int>> left_out_;
  std::vector<PoolView> views_;
};

}  // namespace tariff
