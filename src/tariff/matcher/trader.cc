#include "tariff/matcher/trader.h"

#include "tariff/economy/estimate.h"
#include "tariff/economy/forced_depth.h"
#include "tariff/matcher/pinned.h"
#include "tariff/matcher/soonest.h"

namespace tariff {
namespace {

// A host that has the time for the depth of the request's trial, and holds it or hands it off.
std::optional<Match> MatchTrial(Time now, std::span<const PoolView> pools, const ProductView& product,
                                const frame::Work& work, Duration time_left) {
  const std::optional<int> depth = AssignedDepth(*product.pipeline, work.bid);
  std::optional<Match> match =
      depth ? MatchAtDepth(now, pools, product, work, time_left, *depth) : std::nullopt;
  if (!match) return match;
  const HostView& host = pools[match->pool].hosts[match->host];
  if (match->handoff) time_left -= match->handoff->reserved;
  const bool held = match->handoff || Has(product.On(match->pool)->DepthsOn(match->host), match->depth);
  return held && match->cost * host.speed <= host.MostCost(time_left, host.BacklogMs(now)) ? match
                                                                                           : std::nullopt;
}

// Under a rollout, an arm's pin has replaced the gains. The shadow needs those that it would have had.
std::optional<frame::Work> Unpinned(const Pipeline& pipeline, const frame::Work& work) {
  const wire::Study& study = *work.bid.study;
  if (!pipeline.staged() || study.common_gain_size() != std::ssize(work.bid.gain)) return std::nullopt;
  frame::Work unpinned = work;
  unpinned.bid.gain.assign(study.common_gain().begin(), study.common_gain().end());
  OfferOnly(pipeline.catalog(), pipeline.SeenBy(study.candidate()).enabled(), unpinned.bid);
  Conform(pipeline.catalog(), unpinned.bid, unpinned.terms.fixed_depth);
  return unpinned;
}

}  // namespace

void Trader::Adopt(Time now, const SnapshotPtr& snapshot, std::span<const PoolView> pools,
                   std::span<const ProductView> products) {
  any_shadow_ = std::ranges::any_of(snapshot->pipelines().all(), &Pipeline::shadow);
  market_->Adopt(now, snapshot, pools, products);
  Survey(pools);
}

void Trader::Survey(std::span<const PoolView> pools) {
  if (!any_shadow_) return shadow_.clear();
  const std::vector<PoolView> old = std::exchange(shadow_, {pools.begin(), pools.end()});
  for (size_t pool = 0; pool < std::min(old.size(), shadow_.size()); ++pool) {
    for (size_t host = 0; host < std::min(old[pool].hosts.size(), shadow_[pool].hosts.size()); ++host) {
      shadow_[pool].hosts[host].free_at = old[pool].hosts[host].free_at;
    }
  }
}

std::optional<Trader::Trade> Trader::Choose(Time now, std::span<const PoolView> pools,
                                            const ProductView& product, const frame::Work& work,
                                            Duration time_left, Affinity* affinity) {
  if (std::ranges::any_of(pools, [](const PoolView& pool) { return pool.leaving > 0; })) {
    if (const std::optional<Match> match = MatchLeaving(now, pools, product, work, time_left))
      return Trade{*match, std::nullopt};
  }
  const auto by_price = [&] {
    return affinity != nullptr ? market_->ChooseWarm(now, pools, product, work, time_left, *affinity)
                               : market_->Choose(now, pools, product, work, time_left);
  };
  const std::optional<int> pinned = PinnedDepth(*product.pipeline, work.bid);
  const std::optional<Match> tried = MatchTrial(now, pools, product, work, time_left);
  if (tried && (pinned || !tried->handoff)) return Trade{*tried, std::nullopt};
  const std::optional<Match> match =
      pinned ? MatchAtDepth(now, pools, product, work, time_left, *pinned) : by_price();
  // The market divides a handoff's time better, so one is forced only where the trial's bid does not buy it.
  if (tried && !(match && match->handoff)) return Trade{*tried, std::nullopt};
  if (!match) return std::nullopt;
  Trade trade{*match, std::nullopt};
  if (!pinned || !product.pipeline->shadow()) return trade;
  const std::optional<frame::Work> unpinned = Unpinned(*product.pipeline, work);
  if (const std::optional<Match> would =
          market_->Choose(now, shadow_, product, unpinned ? *unpinned : work, time_left)) {
    HostView& host = shadow_[would->pool].hosts[would->host];
    host.Charge(now, would->cost, {});
    // A real host would have cut what it could not do in time.
    host.free_at = std::min(host.free_at, now + product.pipeline->deadline());
    trade.shadow_depth = would->depth;
  }
  return trade;
}

std::optional<Match> Trader::ChooseSecond(Time now, std::span<const PoolView> pools,
                                          const ProductView& product, const frame::Work& work,
                                          Duration time_left, const Match& first, int held,
                                          Affinity* affinity) {
  const std::optional<int> assigned = AssignedDepth(*product.pipeline, work.bid);
  const std::optional<int> pinned =
      first.fixed && assigned == first.depth ? assigned : PinnedDepth(*product.pipeline, work.bid);
  return pinned ? MatchSecondAtDepth(now, pools, product, work, first, *pinned)
                : market_->ChooseSecond(now, pools, product, work, time_left, first, held, affinity);
}

}  // namespace tariff
