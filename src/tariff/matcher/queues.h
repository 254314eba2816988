#pragma once

#include <memory>
#include <vector>

#include "tariff/matcher/pools.h"
#include "tariff/matcher/queue_deadline.h"
#include "tariff/mesh/value_ranks.h"

namespace tariff {

// Each pool's queue of baselines. A request meets a crowd only if all the pools that have its product are
// crowded, and is outbid only by the queues there.
class Queues {
 public:
  // As shares of a queue's deadline, the longest that the least and the most valuable baselines may join.
  static constexpr float kShortest = 0.5F;
  static constexpr float kLongest = 0.8F;

  // `pools` outlives it.
  Queues(const Pools& pools, uint64_t seed) : pools_(pools), seed_(seed) {}

  // For each change of the pools. `deadline` is the fleet's.
  void Adopt(Duration deadline);
  // A few times a second.
  void Survey();
  // Finds out which pools are crowded. None is unless the matcher is `serving`. Returns whether gateways
  // should hear of it at once.
  bool Update(Time now, bool serving);
  // Adds that to a load which lists its pools already.
  void Describe(wire::CellLoad& load) const;

  // Whether all pools are.
  bool crowded() const { return crowded_; }
  bool Crowded(const ProductView& product) const { return any_crowded_ && AllCrowded(product); }
  // Pools that have just lost most of their hosts are crowded too, but those may be back in a moment.
  bool AtLimit(const ProductView& product) const;
  // The longest among the product's queues.
  Duration Deadline(const ProductView& product) const;
  QueueDeadline::Place Join(const Match& match, float value, Duration timeout, bool is_short);
  // A baseline has come after this long.
  void OnServed(Time now, int pool, Duration wait) { queues_[pool]->deadline.OnServed(now, wait); }

  // A baseline has found no place.
  void OnOverflow(Time now, const ProductView& product);
  // Every request, and then those that were short and that the hosts had no room for.
  void OnOrder(const ProductView& product, float value, bool may_bounce);
  void OnTurnedAway(Time now, const ProductView& product);
  // Whether its queues have lately overflowed, and are still at their limit. One that may yet drain refuses
  // nobody.
  bool Full(Time now, const ProductView& product) const { return any_crowded_ && AllFull(now, product); }
  // For a request that meets full queues. The price of a place rises with a queue's length, so an overload
  // refuses the least worth first.
  bool Outbid(Time now, const ProductView& product, float value, Duration timeout);

 private:
  struct Queue {
    // Of the requests that could have joined it and had nowhere else to go.
    ValueRanks ranks;
    QueueDeadline deadline{};
    // A baseline would wait on every host, or there is none. `wait` is as the gateways were last told.
    bool crowded = false;
    Duration wait{};
    // It has a usable host.
    bool open = false;
    Time full_until = kLongAgo;
    // The share of recent orders that were turned away.
    float turned_away = 0;
    // The most hosts that were usable at the last two surveys.
    int usual_hosts = 0;
    int surveyed_hosts = 0;
  };

  bool AllCrowded(const ProductView& product) const;
  bool AllFull(Time now, const ProductView& product) const;
  int Usable(int pool) const;
  // Of a baseline, on any usable host. At most a second, or the deadline.
  float ShortestWaitMs(Time now, int pool, Wait wait = &HostView::BaselineWaitMs) const;
  Duration DeadlineOf(int pool) const { return queues_[pool]->deadline.Within(deadline_); }

  const Pools& pools_;
  uint64_t seed_;
  // By pool. Places point into them.
  std::vector<std::unique_ptr<Queue>> queues_;
  Duration deadline_{};
  bool crowded_ = false;
  bool any_crowded_ = false;
};

}  // namespace tariff
