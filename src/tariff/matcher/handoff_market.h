#pragma once

#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "tariff/economy/congestion.h"
#include "tariff/matcher/market.h"
#include "tariff/matcher/price_loop.h"
#include "tariff/matcher/warm_quote.h"

namespace tariff {

inline constexpr float kNoSurplus = -std::numeric_limits<float>::infinity();

// A match, and its worth less its charge.
struct Bargain {
  Match match;
  float surplus = kNoSurplus;
  // If it is a handoff, the time that is the second host's. Otherwise 0.
  float reserved_ms = 0;
};

// What one host charges. Its price is that of its backlog halfway through the work.
struct Rates {
  Rates(const PriceLoop& loop, const PoolView& pool, int index, const HostView& host, float backlog_ms)
      : horizon_ms(Millis(pool.deadline) * loop.horizon(index)),
        price(loop.price(index)),
        floor(pool.floor / host.speed),
        backlog(backlog_ms / horizon_ms),
        to_midpoint(0.5F / (host.rate * host.speed * horizon_ms)) {}

  // Costs stay those of a host of speed 1: a slow host does less for the same price. `Floats` is a float, or
  // a vector of them.
  template <class Floats>
  Floats Charge(Floats cost) const {
    const Floats asked = price.amount * Congestion(backlog + cost * to_midpoint);
    return (floor.amount < asked ? asked : floor.amount - Floats{}) * cost;
  }

  float horizon_ms;
  Price price;
  Price floor;
  float backlog;
  float to_midpoint;
};

// The pool's least busy host that can resume a request, but for the `first` host. Those that will try all of
// these depths come before the others.
std::optional<int> SecondHostOf(const PoolView& pool, const Stock& stock, DepthSet depths,
                                const Match* first);

// Prices one request's depths as a head on one host and a tail in another pool. Each tail is quoted by the
// least busy host of each pool, and by those where the key is warm. No second host is promised: it is chosen
// when the first has finished.
class HandoffMarket {
 public:
  // All of it must last until the next Begin.
  struct Request {
    std::span<const PoolView> pools;
    const ProductView* product = nullptr;
    const frame::Work* work = nullptr;
    const PriceLoop* loop = nullptr;
    std::span<const Worth> worth;
    Duration time_left{};
    // The fleet's.
    Duration deadline{};
    // Null unless it is routed by key.
    const WarmQuotes* warm = nullptr;
  };

  void Begin(Time now, const Request& request);
  // Replaces `best` if a handoff from this host is better.
  void Ask(Time now, const Stock& stock, int offset, const Rates& rates, Compute baseline,
           Bargain& best) const;
  // For the one of those that has won. They last until the next call.
  const frame::Handoff& TermsOf(const Bargain& best);
  // Lowers the costs of the depths that this host reaches more cheaply by a handoff, or only by one, since
  // they are not `reached`. Returns those. A tail counts in this pool's lane time, by the two prices.
  DepthSet Lower(const Stock& stock, int offset, DepthSet reached, std::span<Compute> costs,
                 std::span<Worth> worths) const;

  // As in Market.
  static std::optional<Match> ChooseSecond(Time now, const Request& request, const Match& first, int held);

 private:
  struct Quote {
    int pool = 0;
    DepthSet depths = 0;
    // At the pool's price; and as one host would charge it, less its later worth there.
    float list_charge = 0;
    float charge = 0;
    float ms = 0;
    Worth later;
  };

  void AddQuotes(Time now, const Stock& stock, int offset);
  // The cheapest from another pool that takes no longer. May be null.
  const Quote* Best(const Splits::Split& split, int first_pool, float most_ms) const;

  Request request_;
  // The time that the two hosts' own work may take together.
  float work_ms_ = 0;
  // By tail, cheapest first.
  std::vector<std::vector<Quote>> quotes_;
  frame::Handoff terms_;
};

}  // namespace tariff
