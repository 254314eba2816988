#include "tariff/matcher/trader.h"

#include "tariff/economy/estimate.h"
#include "tariff/economy/forced_depth.h"
#include "tariff/matcher/pinned.h"
#include "tariff/matcher/soonest.h"

namespace tariff {
namespace {

// A host that has the time for the depth of the request's trial, and holds it or hands it off.
std::optional<Match> MatchTrial(Time now, std::span<const PoolView> pools, const ProductView& product,
                                const frame::Work& work, Duration time_left, frame::Handoff& terms) {
  const std::optional<int> depth = AssignedDepth(*product.pipeline, work.bid);
  std::optional<Match> match =
      depth ? MatchAtDepth(now, pools, product, work, time_left, *depth, &terms) : std::nullopt;
  if (!match) return match;
  const HostView& host = pools[match->pool].hosts[match->host];
  if (match->handoff != nullptr) time_left -= match->handoff->reserved;
  const bool held =
      match->handoff != nullptr || Has(product.On(match->pool)->DepthsOn(match->host), match->depth);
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

std::optional<Match> Trader::Choose(Time now, std::span<const PoolView> pools, const ProductView& product,
                                    const frame::Work& work, Duration time_left, Affinity* affinity) {
  int leaving = 0;
  for (const PoolView& pool : pools) leaving += pool.leaving;
  if (leaving > 0) {
    if (const std::optional<Match> match = MatchLeaving(now, pools, product, work, time_left)) return match;
  }
  const Pipeline& pipeline = *product.pipeline;
  return work.bid.study || pipeline.staged() || pipeline.pinned_depth()
             ? ByPolicy(now, pools, product, work, time_left, affinity)
             : ByPrice(now, pools, product, work, time_left, affinity);
}

std::optional<Match> Trader::ByPolicy(Time now, std::span<const PoolView> pools, const ProductView& product,
                                      const frame::Work& work, Duration time_left, Affinity* affinity) {
  const std::optional<int> pinned = PinnedDepth(*product.pipeline, work.bid);
  const std::optional<Match> tried = MatchTrial(now, pools, product, work, time_left, trials_terms_);
  if (tried && (pinned || tried->handoff == nullptr)) return tried;
  std::optional<Match> match = pinned
                                   ? MatchAtDepth(now, pools, product, work, time_left, *pinned, &pins_terms_)
                                   : ByPrice(now, pools, product, work, time_left, affinity);
  // The market divides a handoff's time better, so one is forced only where the trial's bid does not buy it.
  if (tried && !(match && match->handoff != nullptr)) return tried;
  if (!match || !pinned || !product.pipeline->shadow()) return match;
  const std::optional<frame::Work> unpinned = Unpinned(*product.pipeline, work);
  if (const std::optional<Match> would =
          market_->Choose(now, shadow_, product, unpinned ? *unpinned : work, time_left)) {
    HostView& host = shadow_[would->pool].hosts[would->host];
    host.Charge(now, would->cost, {});
    // A real host would have cut what it could not do in time.
    host.free_at = std::min(host.free_at, now + product.pipeline->deadline());
    match->shadow_depth = static_cast<uint8_t>(would->depth);
  }
  return match;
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
