#include <algorithm>
#include <cmath>

#include "lab/rivals/markets.h"
#include "lab/rivals/two_choices.h"

namespace tariff::lab::rivals {
namespace {

// So that a price which has been pushed to an end for long can come back within seconds.
constexpr float kPriceRange = 1e3F;

class Simple final : public Market {
 public:
  explicit Simple(const SimpleSettings& settings) : settings_(settings) {}

  void Adopt(Time /*now*/, const SnapshotPtr& /*snapshot*/, std::span<const PoolView> pools,
             std::span<const ProductView> /*products*/) override {
    factors_.resize(pools.size(), 1);
    moved_at_.resize(pools.size(), kLongAgo);
  }

  std::optional<Match> Choose(Time now, std::span<const PoolView> pools, const ProductView& product,
                              const frame::Work& work, Duration time_left) override {
    std::optional<Match> best;
    Worth most;
    for (const Stock& stock : product.stocks) {
      const int pool = stock.pool;
      deadline_ = pools[pool].deadline;
      const Compute baseline = CostsOf(product.catalog(), work, stock)[kBaseline];
      const int least_busy = MovePrice(now, pool, pools[pool], baseline, time_left);
      if (least_busy < 0) continue;
      const int chosen =
          settings_.spill > 0 ? Hashed(now, pools[pool], work, baseline, time_left, least_busy) : least_busy;
      const HostView& host = pools[pool].hosts[chosen];
      const DepthCosts costs = CostsOf(product.catalog(), work, stock, host.speed);
      if (scale_ == Price{}) Seed(work, costs);
      const Price price =
          PriceOf(pool) * std::exp(static_cast<float>(settings_.slope) * Excess(host.BacklogMs(now)));
      const Compute room{(Millis(time_left) - host.BacklogMs(now)) * host.rate};
      const int depth = BestDepth(GainsOf(work), work.bid.value, costs, stock.DepthsOn(chosen), price, room);
      const Worth surplus = Worth{work.bid.value * work.bid.gain[depth]} - price * costs[depth];
      if (best && surplus <= most) continue;
      most = surplus;
      best = Match{pool, chosen, depth, costs[depth], costs[kBaseline], PriceOf(pool), true};
    }
    return best;
  }

  Price PriceOf(int pool) const override { return scale_ * factors_[pool]; }

 private:
  float Excess(float backlog_ms) const {
    return backlog_ms / Millis(deadline_) - static_cast<float>(settings_.backlog);
  }

  void Seed(const frame::Work& work, const DepthCosts& costs) {
    for (int depth = 1; depth < std::ssize(work.bid.gain); ++depth)
      scale_ = std::max(scale_, Worth{work.bid.value * work.bid.gain[depth]} / costs[depth]);
  }

  // Rendezvous hashing, so a host that comes or goes moves only its own users.
  int Hashed(Time now, const PoolView& pool, const frame::Work& work, Compute baseline, Duration time_left,
             int least_busy) const {
    const auto weight = [&](int h) {
      return pool.hosts[h].usable ? Random::Mix(Random::Mix(work.request.user_id) + pool.hosts[h].identity)
                                  : 0;
    };
    int own = 0;
    for (int h = 1; h < std::ssize(pool.hosts); ++h) own = weight(h) > weight(own) ? h : own;
    const HostView& host = pool.hosts[own];
    const bool crowded =
        Excess(host.BacklogMs(now)) - Excess(pool.hosts[least_busy].BacklogMs(now)) > settings_.spill;
    return crowded || !host.FitsBaseline(now, baseline, time_left) ? least_busy : own;
  }

  // Returns the least busy host that has time for the baseline, or -1.
  int MovePrice(Time now, int index, const PoolView& pool, Compute baseline, Duration time_left) {
    const Time before = std::exchange(moved_at_[index], now);
    const float elapsed = before == kLongAgo ? 0 : static_cast<float>(Seconds(now - before));
    int least_busy = -1;
    float backlogs = 0;
    float usable = 0;
    for (int h = 0; h < std::ssize(pool.hosts); ++h) {
      const HostView& host = pool.hosts[h];
      if (!host.usable) continue;
      backlogs += host.BacklogMs(now);
      ++usable;
      if (least_busy >= 0 && host.free_at >= pool.hosts[least_busy].free_at) continue;
      if (host.FitsBaseline(now, baseline, time_left)) least_busy = h;
    }
    if (usable > 0) {
      const float push = static_cast<float>(settings_.gain) * elapsed * Excess(backlogs / usable);
      factors_[index] = std::clamp(factors_[index] * std::exp(push), 1 / kPriceRange, kPriceRange);
    }
    return least_busy;
  }

  SimpleSettings settings_;
  // Of the pool in hand.
  Duration deadline_{};
  std::vector<Time> moved_at_;  // by pool
  // The first request with any worth gives the unit of all prices.
  Price scale_;
  std::vector<float> factors_;  // by pool
};

}  // namespace

std::unique_ptr<Market> MakeSimple(const SimpleSettings& settings) {
  return std::make_unique<Simple>(settings);
}

}  // namespace tariff::lab::rivals
