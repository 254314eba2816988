#include "tariff/matcher/probe_match.h"

#include <utility>

namespace tariff {
namespace {

// Shares of the time left: the longest wait for a probe, and what one is reckoned at.
constexpr float kLongestWait = 0.33F;
constexpr float kReckoned = 0.25F;

}  // namespace

std::optional<Match> MatchProbe(Time now, std::span<const PoolView> pools, const ProductView& product,
                                const frame::Work& work, Duration time_left) {
  std::optional<Match> best;
  std::pair<float, Compute> best_by;
  for (const Stock& stock : product.stocks) {
    const int pool = stock.pool;
    const Compute baseline = stock.BaselineCost(product.catalog(), work);
    for (int index = 0; index < std::ssize(pools[pool].hosts); ++index) {
      const HostView& host = pools[pool].hosts[index];
      const Compute cost = baseline / host.speed;
      const Match match{pool, index, kBaseline, cost, cost, Price{}, true};
      const std::pair by(host.BaselineWaitMs(now), cost / host.lanes);
      if (!host.usable || by.first > kLongestWait * Millis(time_left) || !IsTight(pools, match, time_left) ||
          (best && by >= best_by)) {
        continue;
      }
      best = match;
      best->cost = best->baseline_cost = {kReckoned * Millis(time_left)};
      best_by = by;
    }
  }
  return best;
}

}  // namespace tariff
