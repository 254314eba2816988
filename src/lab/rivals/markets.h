// Other ways to decide a request's host and depth. They run inside Tariff's matchers and on Tariff's hosts,
// so they keep its meters, retries and baseline-first answers, and differ only in what they decide.
#pragma once

#include <cstdint>
#include <memory>

#include "tariff/matcher/market.h"
#include "tariff/policy/routing.h"

namespace tariff::lab::rivals {

// One depth for each class: the best set whose cost, at the logged load, is `utilisation` of the budget.
std::unique_ptr<Market> MakeFixed(uint64_t seed, double utilisation);

// One dial for all requests, turned to hold the 95th percentile of latency at `latency` of the deadline.
std::unique_ptr<Market> MakeBrownout(uint64_t seed, double latency);

// The paper gives each depth one cost. Tariff's estimate for the request and its host does better.
enum class DcafCosts { kMean, kOwn };

// DCAF (arXiv 2006.09684): the depth with the most worth minus priced cost, at the one price that would make
// the logged requests cost `utilisation` of the budget at the present load. A PID loop caps a request's cost,
// to hold mean latency plus the failure rate at `latency`.
std::unique_ptr<Market> MakeDcaf(uint64_t seed, double utilisation, double latency, DcafCosts costs);

// Backlogs are in deadlines.
struct SimpleSettings {
  double backlog = 0;  // the target
  double gain = 0;     // how fast a class's price follows its mean backlog, each second
  double slope = 0;    // how steeply a host's price rises with its own
  // If above 0, users are hashed to hosts, and go to the least busy one where theirs has this much more
  // backlog.
  double spill = 0;
};

// One price for each class, moved by exp(gain x time x (mean backlog - target)). Each class offers its least
// busy host, priced up by exp(slope x (backlog - target)), and the depth with the most surplus that fits
// wins.
std::unique_ptr<Market> MakeSimple(const SimpleSettings& settings);

// A base for changes to Tariff's own market.
class OverPriced : public Market {
 public:
  void Adopt(Time now, const SnapshotPtr& snapshot, std::span<const PoolView> pools,
             std::span<const ProductView> products) override {
    priced_->Adopt(now, snapshot, pools, products);
  }
  Price PriceOf(int pool) const override { return priced_->PriceOf(pool); }

 protected:
  Market& priced() { return *priced_; }

 private:
  std::unique_ptr<Market> priced_ = MakePricedMarket();
};

// Tariff's market without its choice of class, which is drawn in proportion to capacity.
std::unique_ptr<Market> MakeUnmatched(uint64_t seed);

// Tariff's market, whose expected depth binds the host.
std::unique_ptr<Market> MakeBinding(uint64_t seed);

// Tariff's market and router, but the prices that a cell shows and the plan that a gateway follows are 5 s
// old.
std::unique_ptr<Market> MakeStaleMarket(uint64_t seed);
std::unique_ptr<RegionRouter> MakeStaleRouter(uint64_t seed);
// The same, and the turnouts that it goes by are as old.
std::unique_ptr<RegionRouter> MakeWhollyStaleRouter(uint64_t seed);

}  // namespace tariff::lab::rivals
