#include "tariff/matcher/pinned.h"

namespace tariff {

std::optional<Match> MatchAtDepth(Time now, std::span<const PoolView> pools, const ProductView& product,
                                  const wire::Work& work, Duration time_left, int depth) {
  std::optional<Match> best;
  float best_ms = 0;
  std::array<Compute, kMaxDepths> costs{};
  for (const Stock& stock : product.stocks) {
    const int pool = stock.pool;
    stock.Costs(product.catalog(), work, costs);
    for (int index = 0; index < static_cast<int>(pools[pool].hosts.size()); ++index) {
      const HostView& host = pools[pool].hosts[index];
      if (!host.FitsBaseline(now, costs[kBaseline], time_left)) continue;
      const Compute cost = costs[depth] / host.speed;
      // A host that lacks the model serves less, so it comes after every host that has time.
      const float done_ms = host.BacklogMs(now) + cost.amount / host.rate +
                            (Has(stock.DepthsOn(index), depth) ? 0 : Millis(time_left));
      if (best && done_ms >= best_ms) continue;
      best = Match{pool, index, depth, cost, costs[kBaseline] / host.speed, Price{}, true};
      best_ms = done_ms;
    }
  }
  return best;
}

}  // namespace tariff
