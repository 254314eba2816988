#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <span>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "tariff/matcher/affinity.h"
#include "tariff/matcher/cache_odds.h"
#include "tariff/matcher/order.h"
#include "tariff/matcher/pools.h"
#include "tariff/matcher/shard_weights.h"
#include "tariff/matcher/visits.h"

namespace tariff {

// What a matcher has learned of its hosts' caches from their answers: what they save, how long they keep a
// key, and which keys they hold. Until a product's saving is measured, its requests pass untouched.
class WarmHosts {
 public:
  // `pools` outlives it.
  explicit WarmHosts(const Pools& pools) : pools_(pools) {}

  // Before each attempt. Null if the order has no key, or its product saves nothing. It lasts until the next
  // call.
  Affinity* Recall(Time now, Order& order, const ProductView& product) {
    if (!products_.empty() || now < inherited_at_ + kWindow) return LookUp(now, order, product);
    order.affinity = 0;
    return nullptr;
  }
  // After Recall, once the order has its match. Tells its work what to expect.
  void OnMatch(Time now, Order& order, const ProductView& product) {
    order.work.entry.affinity = order.affinity;
    order.work.terms.warm_chance.clear();
    order.work.terms.later_worth.clear();
    if (order.affinity != 0) Expect(now, order, product);
  }
  // A final answer, from any host that the order was sent to.
  void OnAnswer(Time now, const Order& order, LinkId host, const frame::Reply& reply) {
    if (order.affinity != 0 || !reply.warm_cost.empty()) Learn(now, order, host, reply);
  }
  // From a host that has moved here, and has that place.
  void Inherit(Time now, LinkId host, const Match& place, wire::WarmKeys keys);
  // A few times a second.
  void Survey(Time now);

  void Describe(wire::CellLoad& load) const;
  // Lowers the report's paces of optional scorers to the mean of warm and cold work.
  void Describe(wire::CellReport& report) const;
  void Collect(MetricSink& sink) const;

 private:
  // Of one product on one pool.
  struct Cache {
    // The share of a cold item's cost that a warm item saves.
    ScorerShares saving{};
    // How many warm stages that is a mean of, and when the last came.
    std::array<float, kMaxScorers> count{};
    std::array<Time, kMaxScorers> warm_at{};
  };
  struct Product {
    absl::flat_hash_map<PoolKey, Cache> caches;
    HitRates hits;
    // Of the recent stages that could have run warm, the share that did.
    float hit_rate = 0;
    ReturnRates returns;
    // The mean share of their cost that answers with a warm stage have saved, and when the last came.
    float saved = 0;
    Time warm_at;
    // Whether that is enough to route by.
    bool saves = false;
  };
  // What a host has said, less the keys that are filed by now.
  struct Bequest {
    Visit::Run run;
    wire::WarmKeys keys;
  };

  Affinity* LookUp(Time now, Order& order, const ProductView& product);
  void Expect(Time now, Order& order, const ProductView& product);
  // Files a few of the newest. All at once would stall a matcher just as it takes over.
  void FileInherited();
  static void Count(Time now, Product& product, Visit& visit);
  // kNone if the run says nothing any more.
  HitRates::Age AgeOf(Time now, const Visit::Run& run, const ProductView& product) const;
  void Learn(Time now, const Order& order, LinkId host, const frame::Reply& reply);
  void LearnSaving(Time now, const Order& order, const Stock& stock, std::span<const Stage> stages,
                   const frame::Reply& reply);

  const Pools& pools_;
  // By layout, those that have lately had a warm stage.
  absl::node_hash_map<uint64_t, Product> products_;
  Visits visits_;
  std::deque<Bequest> bequests_;
  Time inherited_at_ = kLongAgo;
  // It has heard of a cache lately, from an answer or a bequest.
  bool active_ = false;
  ShardWeights shards_;
  Affinity affinity_;
  uint64_t warm_answers_ = 0;
  double saved_ms_ = 0;
};

}  // namespace tariff
