#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "tariff/matcher/market.h"

namespace tariff {

// Matches as the policy says: in the market, or at a pinned depth. In shadow mode the market also trades
// each request, against a copy of the hosts whose backlogs are only those of its own choices.
class Trader {
 public:
  explicit Trader(std::unique_ptr<Market> market) : market_(std::move(market)) {}

  void Adopt(Time now, const SnapshotPtr& snapshot, std::span<const PoolView> pools,
             std::span<const ProductView> products);
  std::optional<Match> Choose(Time now, std::span<const PoolView> pools, const ProductView& product,
                              const frame::Work& work, Duration time_left, Affinity* affinity = nullptr);
  // As in Market.
  std::optional<Match> ChooseSecond(Time now, std::span<const PoolView> pools, const ProductView& product,
                                    const frame::Work& work, Duration time_left, const Match& first, int held,
                                    Affinity* affinity);
  // Lets the shadow's hosts come and go with the real ones.
  void Survey(std::span<const PoolView> pools);
  Market& market() const { return *market_; }

 private:
  std::optional<Match> ByPrice(Time now, std::span<const PoolView> pools, const ProductView& product,
                               const frame::Work& work, Duration time_left, Affinity* affinity) {
    return affinity != nullptr ? market_->ChooseWarm(now, pools, product, work, time_left, *affinity)
                               : market_->Choose(now, pools, product, work, time_left);
  }
  // For a request that may have a pin, a trial or a holdout.
  std::optional<Match> ByPolicy(Time now, std::span<const PoolView> pools, const ProductView& product,
                                const frame::Work& work, Duration time_left, Affinity* affinity);

  std::unique_ptr<Market> market_;
  bool any_shadow_ = false;
  std::vector<PoolView> shadow_;
  // Of the last match for a trial, and the last at a pin.
  frame::Handoff trials_terms_;
  frame::Handoff pins_terms_;
};

}  // namespace tariff
