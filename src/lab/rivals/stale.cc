// Holds back what gateways route by. No fault can do that, since versions and prices ride with the requests.
#include <deque>

#include "lab/rivals/markets.h"

namespace tariff::lab::rivals {
namespace {

constexpr Duration kAge = std::chrono::seconds(5);
constexpr Duration kSamplePeriod = FromMillis(100);

// Shows what was put in kAge ago, or else the first thing.
template <class T>
class Delayed {
 public:
  void Put(Time now, T value) { values_.emplace_back(now, std::move(value)); }
  // Returns whether `get` changed.
  bool Advance(Time now) {
    const size_t before = values_.size();
    while (values_.size() > 1 && values_[1].first <= now - kAge) values_.pop_front();
    return values_.size() != before;
  }
  bool empty() const { return values_.empty(); }
  Time put_at() const { return empty() ? kLongAgo : values_.back().first; }
  const T& get() const { return values_.front().second; }

 private:
  std::deque<std::pair<Time, T>> values_;
};

class StaleRouter final : public RegionRouter {
 public:
  explicit StaleRouter(uint64_t seed) : router_(MakeShareRouter(seed)) {}

  void Adopt(Time now, const SnapshotPtr& snapshot, int home) override {
    if (plans_.empty()) router_->Adopt(now, snapshot, home);
    plans_.Put(now, {snapshot, home});
  }
  void Observe(Time now, std::span<const Turnout> turnouts) override {
    if (plans_.Advance(now)) router_->Adopt(now, plans_.get().first, plans_.get().second);
    router_->Observe(now, turnouts);
  }
  int Route(Time now, frame::Work& work, RegionSet usable, RegionSet lost) override {
    return router_->Route(now, work, usable, lost);
  }

 private:
  std::unique_ptr<RegionRouter> router_;
  Delayed<std::pair<SnapshotPtr, int>> plans_;
};

class WhollyStaleRouter final : public RegionRouter {
 public:
  explicit WhollyStaleRouter(uint64_t seed) : router_(seed) {}

  void Adopt(Time now, const SnapshotPtr& snapshot, int home) override { router_.Adopt(now, snapshot, home); }
  void Observe(Time now, std::span<const Turnout> turnouts) override {
    if (now - turnouts_.put_at() >= kSamplePeriod) turnouts_.Put(now, {turnouts.begin(), turnouts.end()});
    turnouts_.Advance(now);
    router_.Observe(now, turnouts_.get());
  }
  int Route(Time now, frame::Work& work, RegionSet usable, RegionSet lost) override {
    return router_.Route(now, work, usable, lost);
  }

 private:
  StaleRouter router_;
  Delayed<std::vector<Turnout>> turnouts_;
};

class StaleMarket final : public OverPriced {
 public:
  std::optional<Match> Choose(Time now, std::span<const PoolView> pools, const ProductView& product,
                              const frame::Work& work, Duration time_left) override {
    std::optional<Match> match = priced().Choose(now, pools, product, work, time_left);
    if (now - prices_.put_at() >= kSamplePeriod) {
      std::vector<Price> prices(pools.size());
      for (int pool = 0; pool < std::ssize(pools); ++pool) prices[pool] = priced().PriceOf(pool);
      prices_.Put(now, std::move(prices));
      prices_.Advance(now);
    }
    return match;
  }
  Price PriceOf(int pool) const override {
    return !prices_.empty() && pool < std::ssize(prices_.get()) ? prices_.get()[pool] : Price{};
  }

 private:
  Delayed<std::vector<Price>> prices_;
};

}  // namespace

std::unique_ptr<RegionRouter> MakeStaleRouter(uint64_t seed) { return std::make_unique<StaleRouter>(seed); }
std::unique_ptr<RegionRouter> MakeWhollyStaleRouter(uint64_t seed) {
  return std::make_unique<WhollyStaleRouter>(seed);
}
std::unique_ptr<Market> MakeStaleMarket(uint64_t /*seed*/) { return std::make_unique<StaleMarket>(); }

}  // namespace tariff::lab::rivals
