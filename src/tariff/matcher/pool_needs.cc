#include "tariff/matcher/pool_needs.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace tariff {
namespace {

// A need rises at once, and falls over this long, so that its noise moves few shares.
constexpr Duration kNeedFalls = std::chrono::seconds(5);
constexpr double kMeanIsQuicker = 3;
// One request in 100 s.
constexpr double kLeastRate = 1e-5;

// Each spans a factor of two, and 1 is in the middle.
size_t BandOf(const frame::Work& work) {
  constexpr float kLast = CrewNeed::kBands - 1;
  return static_cast<size_t>(
      work.bid.value > 0 ? std::clamp(kLast / 2 - std::log2(work.bid.value), 0.F, kLast) : kLast);
}

Compute BaselineOn(const Catalog& catalog, const Stock& stock, const frame::Work& work) {
  std::array<Compute, kMaxDepths> costs{};
  stock.Costs(catalog, work, costs);
  return costs[kBaseline];
}

}  // namespace

void PoolNeeds::OnRequest(Time now, const Pipeline& product, const frame::Work& work) {
  Demand& demand = *last_demand_.Get(product.product(), [this](ProductId key) { return &demands_[key]; });
  demand.requests[BandOf(work)].Add(now, {1});
  for (size_t scorer = 0; const float cost : work.bid.item_cost_us)
    demand.item_costs[scorer++].Add(now, {cost});
}

void PoolNeeds::TakeBack(Time then, ProductId product, const frame::Work& work, float part) {
  const auto known = demands_.find(product);
  if (known == demands_.end()) return;
  Demand& demand = known->second;
  demand.requests[BandOf(work)].TakeBack(then, {part});
  for (int scorer = 0; scorer < std::min(static_cast<int>(work.bid.item_cost_us.size()), kMaxScorers);
       ++scorer)
    demand.item_costs[scorer].TakeBack(then, {part * work.bid.item_cost_us[scorer]});
}

void PoolNeeds::Survey(Time now, std::span<const ProductView> products) {
  const double kept = std::exp(-Seconds(now - std::exchange(surveyed_at_, now)) / Seconds(kNeedFalls));
  last_demand_.Forget();
  std::map<ProductId, Demand> before = std::exchange(demands_, {});
  for (const ProductView& product : products) {
    auto known = before.extract(product.pipeline->product());
    if (!known) continue;
    Demand& demand = known.mapped();
    double rate = 0;
    for (const BusyLanes& band : demand.requests) rate += band.At(now);
    for (size_t band = 0; band < CrewNeed::kBands && rate > kLeastRate; ++band)
      demand.by_value[band] = demand.requests[band].At(now) / rate;
    demand.mean_rate = std::lerp(rate, demand.mean_rate, std::pow(kept, kMeanIsQuicker));
    demand.rate = std::max(rate, std::lerp(rate, demand.rate, kept));
    for (size_t scorer = 0; scorer < kMaxScorers && rate > kLeastRate; ++scorer)
      demand.item_cost_us[scorer] = demand.item_costs[scorer].At(now) / static_cast<float>(rate);
    if (demand.rate > kLeastRate) demands_.insert(std::move(known));
  }
}

PoolNeeds::Demand PoolNeeds::Idle(const Catalog& catalog) {
  Demand demand;
  demand.rate = kLeastRate;
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer)
    demand.item_cost_us[scorer] = catalog.scorers()[scorer].item_cost_us;
  return demand;
}

std::vector<CrewNeed> PoolNeeds::Of(std::span<const ProductView> products,
                                    std::span<const double> weights) const {
  std::vector<CrewNeed> needs;
  frame::Work usual;
  for (const ProductView& product : products) {
    const auto known = demands_.find(product.pipeline->product());
    const Demand demand =
        known != demands_.end() && known->second.rate > 0 ? known->second : Idle(product.catalog());
    usual.bid.item_cost_us.assign(demand.item_cost_us.begin(), demand.item_cost_us.end());
    CrewNeed need{.pools = {}, .by_value = demand.by_value, .lasting = demand.mean_rate / demand.rate};
    for (const Stock& stock : product.stocks) {
      const double cost_ms =
          BaselineOn(product.catalog(), stock, usual).amount * (weights.empty() ? 1 : weights[stock.pool]);
      if (!(cost_ms > 0 && std::isfinite(cost_ms))) continue;
      need.pools.push_back({stock.pool, demand.rate * cost_ms});
      need.per_baseline = std::max(need.per_baseline, 2 * cost_ms / Millis(product.pipeline->deadline()));
      need.foothold = std::max(need.foothold, 3 * cost_ms / Millis(kWindow));
    }
    if (!need.pools.empty()) needs.push_back(std::move(need));
  }
  return needs;
}

}  // namespace tariff
