#include "tariff/matcher/market.h"

namespace tariff {

std::array<Compute, kMaxScorers> Stock::ItemCosts(const Catalog& catalog, const frame::Work& work) const {
  std::array<Compute, kMaxScorers> item_costs{};
  const float* item_cost_us = work.bid.item_cost_us.data();
  for (int scorer = 0, count = catalog.scorer_count(); scorer < count; ++scorer)
    item_costs[scorer] = {item_cost_us[scorer] * 1e-3F * pace[scorer]};
  return item_costs;
}

void Stock::Costs(const Catalog& catalog, const frame::Work& work, std::span<Compute> costs) const {
  catalog.Costs(ItemCosts(catalog, work), pays_for_calls ? call : std::span<const Compute>(), costs);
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
