#pragma once

#include <array>
#include <span>
#include <utility>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "tariff/matcher/affinity.h"
#include "tariff/matcher/market.h"
#include "tariff/matcher/price_loop.h"

namespace tariff {

// What one request's items cost on one host, given how warm its key is there, and what running them leaves to
// the key's later requests.
//
// A key that returns with the chance p makes 1 / (1 - p) requests. If this host does the same part of each, a
// whole depth or a tail, the first pays for what is cold, and the visit is worth
//
//     (worth - the head's charge - price * warm cost) / (1 - p) - price * (present cost - warm cost)
//
// Warming scorers may raise that above the best visit on any host. Their later worth is p times the rise.
class WarmQuote {
 public:
  // By scorer, on a host of speed 1.
  const std::array<Compute, kMaxScorers>& items() const { return items_; }
  Worth LaterWorth(ScorerSet run) const;

 private:
  friend class WarmQuotes;

  struct Part {
    std::span<const Stage> stages;
    int depth = 0;
    Compute warm_cost;
    // Of a visit that is warm from its start.
    Worth visit;
  };

  // If the `warmed` scorers are surely warm too.
  Worth BestVisit(ScorerSet warmed) const;

  int pool_ = 0;
  // -1 stands for all of the pool's cold hosts.
  int host_ = -1;
  DepthSet failing_ = 0;
  // What later requests expect to pay, and to have time for.
  Price price_;
  Compute most_;
  float returns_ = 0;
  // What each unit of a part's warm cost takes off its visit, since the host is dearer than its pool.
  Price surcharge_;
  std::array<Compute, kMaxScorers> items_{};
  // The part of that which warmth would save.
  std::array<Compute, kMaxScorers> cold_start_{};
  // The scorers that would save something, and are probably cold.
  ScorerSet cold_ = 0;
  std::span<const Part> parts_;
  Worth to_beat_;
  // Many depths warm the same scorers.
  mutable absl::InlinedVector<std::pair<ScorerSet, Worth>, 8> known_;
};

// One request's quotes, from all hosts that hold its product.
class WarmQuotes {
 public:
  // All of it must last until the next Begin.
  struct Request {
    std::span<const PoolView> pools;
    const ProductView& product;
    const frame::Work& work;
    const PriceLoop& loop;
    const Affinity& affinity;
    Duration time_left{};
  };

  void Begin(Time now, const Request& request);
  const std::vector<Affinity::Host>& warm_hosts() const { return affinity_->hosts; }
  // The pool holds the product.
  const WarmQuote& On(int pool, int host) const;

 private:
  struct Dearness {
    Time at = kLongAgo;
    // By host: the recent mean of what its backlog multiplies its price by.
    std::vector<float> hosts;
    // Over those that work.
    float mean = 1;
  };

  void FollowBacklogs(Time now, const Request& request, int pool);
  void AddQuotes(const Request& request, const Stock& stock);
  void ListParts(const Request& request, const Stock& stock);
  // The least that a pool other than `second_pool` asks now. Infinite if none has it.
  Worth HeadCharge(const Request& request, const Splits::Head& head, int second_pool) const;

  const Affinity* affinity_ = nullptr;
  // Each pool's warm hosts come before its cold ones.
  std::vector<WarmQuote> quotes_;
  // By pool.
  std::vector<Dearness> dearness_;
  std::vector<std::vector<WarmQuote::Part>> parts_;
};

}  // namespace tariff
