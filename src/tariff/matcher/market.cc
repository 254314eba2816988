#include "tariff/matcher/market.h"

namespace tariff {

std::array<Compute, kMaxScorers> Stock::ItemCosts(const Catalog& catalog, const frame::Work& work) const {
  std::array<Compute, kMaxScorers> item_costs{};
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
    item_costs[scorer] = {work.bid.item_cost_us[scorer] * 1e-3F * pace[scorer]};
  }
  return item_costs;
}

void Stock::Costs(const Catalog& catalog, const frame::Work& work, std::span<Compute> costs) const {
  catalog.Costs(ItemCosts(catalog, work), call, costs);
}

Compute Stock::BaselineCost(const Catalog& catalog, const frame::Work& work) const {
  if (const std::vector<Stage>& stages = catalog.depths()[kBaseline].stages; stages.size() == 1) {
    const auto [scorer, items] = stages.front();
    return Compute{work.bid.item_cost_us[scorer] * 1e-3F * pace[scorer]} * static_cast<float>(items) +
           call[scorer];
  }
  std::array<Compute, kMaxDepths> costs{};
  Costs(catalog, work, costs);
  return costs[kBaseline];
}

}  // namespace tariff
