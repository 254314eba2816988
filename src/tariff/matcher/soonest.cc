#include "tariff/matcher/soonest.h"

#include "tariff/matcher/pinned.h"
#include "tariff/mesh/silence.h"

namespace tariff {

std::optional<Match> MatchSoonest(Time now, const Snapshot& snapshot, std::span<const PoolView> pools,
                                  const wire::Work& work, Duration time_left, float longest_wait_ms) {
  std::optional<Match> best;
  float best_ms = 0;
  std::array<Compute, kMaxDepths> costs{};
  for (int pool = 0; pool < std::ssize(pools); ++pool) {
    pools[pool].Costs(snapshot.catalog(), work, costs);
    for (int index = 0; index < std::ssize(pools[pool].hosts); ++index) {
      const HostView& host = pools[pool].hosts[index];
      const Compute cost = costs[kBaseline] / host.speed;
      const float run_ms = cost.amount / host.lanes;
      const float wait_ms = host.BaselineWaitMs(now);
      const bool fits = wait_ms <= longest_wait_ms ? host.usable && run_ms <= Millis(time_left)
                                                   : host.FitsBaseline(now, costs[kBaseline], time_left);
      if (!fits || (best && wait_ms + run_ms >= best_ms)) continue;
      best = Match{pool, index, kBaseline, cost, cost, Price{}, true};
      best_ms = wait_ms + run_ms;
    }
  }
  return best;
}

std::optional<Match> MatchLeaving(Time now, const Snapshot& snapshot, std::span<const PoolView> pools,
                                  const wire::Work& work, Duration time_left) {
  const float short_ms = Millis(std::min(Rhythm::For(snapshot.deadline()).patience / 2, time_left / 4));
  for (const PoolView& pool : pools) {
    for (const HostView& host : pool.hosts) {
      if (host.usable && !host.leaving && !host.overdrawn && host.BaselineWaitMs(now) < short_ms &&
          host.BacklogMs(now) < Millis(snapshot.deadline()) / 2) {
        return std::nullopt;
      }
    }
  }
  return MatchSoonest(now, snapshot, pools, work, time_left, Millis(snapshot.deadline()) / 2);
}

std::optional<Match> Packer::Match(Time now, const Snapshot& snapshot, std::span<const PoolView> pools,
                                   const wire::Work& work, Duration time_left) {
  if (pool_ < std::ssize(pools) && host_ < std::ssize(pools[pool_].hosts)) {
    std::array<Compute, kMaxDepths> costs{};
    pools[pool_].Costs(snapshot.catalog(), work, costs);
    const HostView& host = pools[pool_].hosts[host_];
    const Compute cost = costs[kBaseline] / host.speed;
    const Duration most = std::min(Rhythm::For(snapshot.deadline()).patience, time_left / 4);
    if (host.FitsBaseline(now, costs[kBaseline], most))
      return tariff::Match{pool_, host_, kBaseline, cost, cost, Price{}, true};
  }
  const std::optional<tariff::Match> next =
      MatchAtDepth(now, snapshot.catalog(), pools, work, time_left, kBaseline);
  if (next) std::tie(pool_, host_) = std::pair(next->pool, next->host);
  return next;
}

}  // namespace tariff
