#include "tariff/matcher/trader.h"

#include "tariff/matcher/pinned.h"
#include "tariff/matcher/soonest.h"

namespace tariff {

void Trader::Adopt(Time now, const SnapshotPtr& snapshot, std::span<const PoolView> pools) {
  snapshot_ = snapshot;
  market_->Adopt(now, snapshot, pools);
  Survey(pools);
}

void Trader::Survey(std::span<const PoolView> pools) {
  if (!snapshot_->policy().shadow()) return shadow_.clear();
  const std::vector<PoolView> old = std::exchange(shadow_, {pools.begin(), pools.end()});
  for (size_t pool = 0; pool < std::min(old.size(), shadow_.size()); ++pool) {
    for (size_t host = 0; host < std::min(old[pool].hosts.size(), shadow_[pool].hosts.size()); ++host) {
      shadow_[pool].hosts[host].free_at = old[pool].hosts[host].free_at;
    }
  }
}

std::optional<Trader::Trade> Trader::Choose(Time now, std::span<const PoolView> pools, const wire::Work& work,
                                            Duration time_left) {
  if (std::ranges::any_of(pools, [](const PoolView& pool) { return pool.leaving > 0; })) {
    if (const std::optional<Match> match = MatchLeaving(now, *snapshot_, pools, work, time_left))
      return Trade{*match, std::nullopt};
  }
  const std::optional<int> pinned = snapshot_->pinned_depth();
  const std::optional<Match> match =
      pinned ? MatchAtDepth(now, snapshot_->catalog(), pools, work, time_left, *pinned)
             : market_->Choose(now, pools, work, time_left);
  if (!match) return std::nullopt;
  Trade trade{*match, std::nullopt};
  if (!pinned || shadow_.empty()) return trade;
  if (const std::optional<Match> would = market_->Choose(now, shadow_, work, time_left)) {
    HostView& host = shadow_[would->pool].hosts[would->host];
    host.Charge(now, would->cost, {});
    // A real host would have cut what it could not do in time.
    host.free_at = std::min(host.free_at, now + snapshot_->deadline());
    trade.shadow_depth = would->depth;
  }
  return trade;
}

}  // namespace tariff
