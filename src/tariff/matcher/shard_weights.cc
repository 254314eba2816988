#include "tariff/matcher/shard_weights.h"

#include <algorithm>
#include <cmath>

namespace tariff {
namespace {

// The time constant of a fall. A restart takes less.
constexpr Duration kFall = std::chrono::seconds(20);
// Worth rises with about the square root of compute, so this much more load costs a shard about 0.5% more
// than the loss of its hosts does.
constexpr float kMostExcess = 1.2F;

}  // namespace

ShardWeights::Weights ShardWeights::Weigh(const Pools& pools, float kept) const {
  Weights weights;
  pools.ForEachWorking([&](PoolKey pool, const Peer& host, float capacity) {
    weights[{pool, host.beat.shard()}] += capacity;
  });
  for (auto& [seat, weight] : weights) {
    if (const auto last = weights_.find(seat); last != weights_.end())
      weight = std::clamp(std::lerp(weight, last->second, kept), weight, weight * kMostExcess);
  }
  return weights;
}

void ShardWeights::Survey(Time now, const Pools& pools) {
  const double falls = Seconds(now - std::exchange(surveyed_at_, now)) / Seconds(kFall);
  weights_ = Weigh(pools, static_cast<float>(std::exp(-falls)));
}

void ShardWeights::Describe(const Pools& pools, wire::CellLoad& load) const {
  for (const auto& [place, weight] : Weigh(pools, 1)) {
    const auto pool =
        std::ranges::find(*load.mutable_pools(), static_cast<uint64_t>(place.first), &wire::PoolLoad::pool);
    auto& seats = pool != load.mutable_pools()->end() ? *pool->mutable_seats() : *load.mutable_seats();
    const auto known = std::ranges::find(seats, place.second, &wire::Seat::shard);
    wire::Seat& seat = known != seats.end() ? *known : *seats.Add();
    seat.set_shard(place.second);
    seat.set_weight(seat.weight() + weight);
  }
}

}  // namespace tariff
