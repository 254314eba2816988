#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "tariff/economy/inventory.h"
#include "tariff/frame/types.h"
#include "tariff/matcher/affinity.h"
#include "tariff/matcher/host_view.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// A matcher's hosts of one class that have the same inventory. A pool keeps its index while it has hosts, and
// so does a host within it. A place that has been given up has no rate.
struct PoolView {
  PoolKey key{};
  std::string hardware{};
  std::vector<HostView> hosts{};
  // How many of them are leaving.
  int leaving = 0;
  // What its backlog is measured against: the mean deadline of its recent work, weighted by lane time. By
  // Little's law, each product then keeps its own part of the backlog.
  Duration deadline{};
  // The geometric mean of its products' paces for their first stage.
  float baseline_pace = 1;
  // Where the price starts: what the hosts last heard from any matcher, or else the plan's.
  Price published{};
  Price floor{};
};

// What one pool has of one product.
struct Stock {
  struct Failing {
    int host = 0;
    DepthSet depths = 0;
    Time stated_at;
  };

  int pool = 0;
  // The enabled depths that its rankers have.
  DepthSet depths = 0;
  // By scorer: lane time for each unit of estimated cost, on a host of speed 1.
  std::array<float, kMaxScorers> pace{};
  // By scorer: what a request pays for a call, beyond its items.
  std::array<Compute, kMaxScorers> call{};
  // The hosts that will not try some depths for now, in the order of their places.
  std::vector<Failing> failing{};
  // Its scorers, if it can take part in a handoff; otherwise none.
  ScorerSet resumable = 0;
  // Whether any of `call` is above 0.
  bool pays_for_calls = false;

  DepthSet FailingOn(int host) const {
    if (failing.empty()) return 0;
    const auto found = std::ranges::lower_bound(failing, host, {}, &Failing::host);
    return found != failing.end() && found->host == host ? found->depths : 0;
  }
  DepthSet DepthsOn(int host) const { return depths & ~FailingOn(host); }
  // By scorer, on a host of speed 1.
  std::array<Compute, kMaxScorers> ItemCosts(const Catalog& catalog, const frame::Work& work) const;
  // Each depth's cost on a host of speed 1.
  void Costs(const Catalog& catalog, const frame::Work& work, std::span<Compute> costs) const;
  // The first of those.
  Compute BaselineCost(const Catalog& catalog, const frame::Work& work) const;
};

// Where one product's requests can go.
struct ProductView {
  PipelinePtr pipeline;
  // The pools that have its baseline, in their order.
  std::vector<Stock> stocks{};
  // Those that have only later stages, which one of the others can hand off to them.
  std::vector<Stock> finishers{};
  // Two of all these can take part in a handoff.
  bool hands_off = false;
  // And they differ in what they have or are good at. Otherwise one would only shift backlog, at a cost.
  bool gains_by_handoff = false;

  // Both lists as one.
  size_t size() const { return stocks.size() + finishers.size(); }
  const Stock& operator[](size_t at) const {
    return at < stocks.size() ? stocks[at] : finishers[at - stocks.size()];
  }
  Stock& operator[](size_t at) { return at < stocks.size() ? stocks[at] : finishers[at - stocks.size()]; }
  // `size` if that pool is in neither.
  size_t OffsetOf(int pool) const {
    size_t at = 0;
    while (at < size() && (*this)[at].pool != pool) ++at;
    return at;
  }
  const Catalog& catalog() const { return pipeline->catalog(); }
  // Null if that pool cannot serve it.
  const Stock* On(int pool) const {
    for (const Stock& stock : stocks) {
      if (stock.pool == pool) return &stock;
    }
    return nullptr;
  }
};

struct Match {
  int pool = 0;
  int host = 0;
  // The depth expected, its lane time on that host, and the baseline's part of that.
  int depth = kBaseline;
  Compute cost;
  Compute baseline_cost;
  // The price of that host's lane time, before its own backlog counts.
  Price price;
  // The host is to serve `depth` whatever the price.
  bool fixed = false;
  // As in `Work`.
  float horizon = 1;
  // Whether the prices count it as demand, and as which sample, if any.
  bool counted = false;
  uint32_t sample = 0;
  // A depth that the host lacks is worth more than any that it has.
  bool lacks_the_best = false;
  // Set if the host is expected to leave the later stages of `depth` to another. `cost` is then of the rest.
  // The terms last only until the next match.
  const frame::Handoff* handoff = nullptr;
  // The scorers of `depth` that are the other host's part.
  ScorerSet elsewhere = 0;
  // In shadow mode: the depth that the market would have chosen.
  std::optional<uint8_t> shadow_depth{};
};

// Decides where in a cell each request goes.
class Market {
 public:
  virtual ~Market() = default;

  // A new version, or hosts have changed pools. The pools and products may differ from those before.
  virtual void Adopt(Time now, const SnapshotPtr& snapshot, std::span<const PoolView> pools,
                     std::span<const ProductView> products) = 0;
  // Nothing if no usable host can finish the baseline in `time_left`. `work` follows the product's layout.
  virtual std::optional<Match> Choose(Time now, std::span<const PoolView> pools, const ProductView& product,
                                      const frame::Work& work, Duration time_left) = 0;
  // The same, for a product that saves on warm hosts.
  virtual std::optional<Match> ChooseWarm(Time now, std::span<const PoolView> pools,
                                          const ProductView& product, const frame::Work& work,
                                          Duration time_left, Affinity& /*affinity*/) {
    return Choose(now, pools, product, work, time_left);
  }
  // A second host for work that has a `resume` from the host of `first`, which answered at the depth `held`.
  // Nothing if none has a step that is worth its price. `affinity` may be null.
  virtual std::optional<Match> ChooseSecond(Time /*now*/, std::span<const PoolView> /*pools*/,
                                            const ProductView& /*product*/, const frame::Work& /*work*/,
                                            Duration /*time_left*/, const Match& /*first*/, int /*held*/,
                                            Affinity* /*affinity*/) {
    return std::nullopt;
  }
  // A match ended in a final answer at `depth`, this long after it was made.
  virtual void OnAnswer(Time /*now*/, const Match& /*match*/, int /*depth*/, Duration /*took*/) {}
  // A match that was `counted` took no lane time, since the ranker rejected its request.
  virtual void OnRejection(int /*pool*/, uint32_t /*sample*/) {}
  virtual Price PriceOf(int pool) const = 0;
};

// Picks the pool, host and depth with the most worth minus priced cost, and moves each pool's price to
// hold its backlog.
std::unique_ptr<Market> MakePricedMarket();

}  // namespace tariff
