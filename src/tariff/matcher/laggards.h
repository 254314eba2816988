#pragma once

#include <optional>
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
  // The pools without the hosts that this first attempt should avoid. Nothing if there are none, or if the
  // others are too few to take their work.
  std::optional<std::vector<PoolView>> Without(Time now, const Pools& pools, const ProductView& product,
                                               float value, Duration time_left);

 private:
  ValueRanks ranks_;
  // No host lags after this.
  Time any_until_ = kLongAgo;
};

}  // namespace tariff
