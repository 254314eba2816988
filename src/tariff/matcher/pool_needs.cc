#include "tariff/matcher/pool_needs.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace tariff {
namespace {

// A need rises at once, and falls over this long, so that its noise moves few shares.
constexpr Duration kNeedFalls = std::chrono::seconds(5);
// One request in 100 s.
constexpr double kLeastRate = 1e-5;

Compute BaselineOn(const Catalog& catalog, const Stock& stock, const wire::Work& work) {
  std::array<Compute, kMaxDepths> costs{};
  stock.Costs(catalog, work, costs);
  return costs[kBaseline];
}

}  // namespace

void PoolNeeds::OnRequest(Time now, const ProductView& product, const wire::Work& work) {
  Demand& demand = demands_[product.pipeline->product()];
  demand.requests.Add(now, {1});
  for (int scorer = 0; scorer < product.catalog().scorer_count(); ++scorer)
    demand.item_costs[scorer].Add(now, {work.item_cost_us(scorer)});
}

void PoolNeeds::Survey(Time now, std::span<const ProductView> products) {
  const double kept = std::exp(-Seconds(now - std::exchange(surveyed_at_, now)) / Seconds(kNeedFalls));
  std::map<ProductId, Demand> before = std::exchange(demands_, {});
  for (const ProductView& product : products) {
    auto known = before.extract(product.pipeline->product());
    if (!known) continue;
    Demand& demand = known.mapped();
    const double rate = demand.requests.At(now);
    demand.rate = std::max(rate, std::lerp(rate, demand.rate, kept));
    for (size_t scorer = 0; scorer < kMaxScorers && rate > kLeastRate; ++scorer)
      demand.item_cost_us[scorer] = demand.item_costs[scorer].At(now) / static_cast<float>(rate);
    if (demand.rate > kLeastRate) demands_.insert(std::move(known));
  }
}

std::vector<CrewNeed> PoolNeeds::Of(std::span<const ProductView> products) const {
  std::vector<CrewNeed> needs;
  wire::Work usual;
  for (const ProductView& product : products) {
    const auto known = demands_.find(product.pipeline->product());
    if (known == demands_.end() || known->second.rate <= 0) continue;
    const Demand& demand = known->second;
    usual.mutable_item_cost_us()->Assign(demand.item_cost_us.begin(), demand.item_cost_us.end());
    CrewNeed need;
    for (const Stock& stock : product.stocks) {
      const double lanes = demand.rate * BaselineOn(product.catalog(), stock, usual).amount;
      if (lanes > 0 && std::isfinite(lanes)) need.push_back({stock.pool, lanes});
    }
    if (!need.empty()) needs.push_back(std::move(need));
  }
  return needs;
}

}  // namespace tariff
