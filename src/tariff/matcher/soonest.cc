#include "tariff/matcher/soonest.h"

#include "tariff/matcher/pinned.h"
#include "tariff/mesh/silence.h"

namespace tariff {

std::optional<Match> MatchSoonest(Time now, std::span<const PoolView> pools, const ProductView& product,
                                  const frame::Work& work, Duration time_left, float longest_wait_ms,
                                  Wait by) {
  std::optional<Match> best;
  float best_ms = 0;
  for (const Stock& stock : product.stocks) {
    const int pool = stock.pool;
    const Compute baseline = stock.BaselineCost(product.catalog(), work);
    for (int index = 0; index < std::ssize(pools[pool].hosts); ++index) {
      const HostView& host = pools[pool].hosts[index];
      const Compute cost = baseline / host.speed;
      const float run_ms = cost.amount / host.lanes;
      const float wait_ms = host.BaselineWaitMs(now);
      const bool fits = wait_ms <= longest_wait_ms ? host.usable && run_ms <= Millis(time_left)
                                                   : host.FitsBaseline(now, baseline, time_left);
      const float done_ms = (host.*by)(now) + run_ms;
      if (!fits || (best && done_ms >= best_ms)) continue;
      best = Match{pool, index, kBaseline, cost, cost, Price{}, true};
      best_ms = done_ms;
    }
  }
  return best;
}

std::optional<Match> MatchLeaving(Time now, std::span<const PoolView> pools, const ProductView& product,
                                  const frame::Work& work, Duration time_left) {
  const float short_ms =
      Millis(std::min(Rhythm::For(product.pipeline->deadline()).patience / 2, time_left / 4));
  for (const Stock& stock : product.stocks) {
    for (const HostView& host : pools[stock.pool].hosts) {
      if (host.usable && !host.leaving && !host.overdrawn && host.BaselineWaitMs(now) < short_ms &&
          host.BacklogMs(now) < Millis(product.pipeline->deadline()) / 2) {
        return std::nullopt;
      }
    }
  }
  return MatchSoonest(now, pools, product, work, time_left, Millis(product.pipeline->deadline()) / 2);
}

std::optional<Match> Packer::Match(Time now, std::span<const PoolView> pools, const ProductView& product,
                                   const frame::Work& work, Duration time_left) {
  if (const Stock* stock = product.On(pool_); stock != nullptr && host_ < std::ssize(pools[pool_].hosts)) {
    const Compute baseline = stock->BaselineCost(product.catalog(), work);
    const HostView& host = pools[pool_].hosts[host_];
    const Compute cost = baseline / host.speed;
    const Duration most = std::min(Rhythm::For(product.pipeline->deadline()).patience, time_left / 4);
    if (!host.flooded && host.FitsBaseline(now, baseline, most))
      return tariff::Match{pool_, host_, kBaseline, cost, cost, Price{}, true};
  }
  std::optional<tariff::Match> next = MatchAtDepth(now, pools, product, work, time_left, kBaseline);
  if (next) std::tie(pool_, host_) = std::pair(next->pool, next->host);
  return next;
}

}  // namespace tariff
