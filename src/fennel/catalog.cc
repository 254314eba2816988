#include "fennel/catalog.h"

#include <algorithm>
#include <cmath>

#include "fennel/quality_table.h"
#include "fennel/world.h"

namespace fennel {

tariff::wire::Policy::Product MakeTable(std::string_view name, const Product& product) {
  tariff::wire::Policy::Product table;
  table.set_name(std::string(name));
  for (int index = 0; index < kScorerCount; ++index) {
    if (product.cost[index] == 0) continue;
    auto& scorer = *table.add_scorers();
    scorer.set_name(std::string(kScorerNames[index]));
    scorer.set_item_cost_us(kItemCostUs[index] * product.cost[index]);
  }
  const Qualities mean = MeanQuality();
  for (int index = 0; index < kDepthCount; ++index) {
    if (!product.Has(Depths()[index])) continue;
    auto& depth = *table.add_depths();
    depth.set_name(Depths()[index].name);
    // People read these in policy files.
    depth.set_quality(std::round(mean[index] * 1e4) / 1e4);
    for (const tariff::Stage& own : Depths()[index].stages) {
      auto& stage = *depth.add_stages();
      stage.set_scorer(std::string(kScorerNames[own.scorer]));
      stage.set_items(own.items);
    }
  }
  return table;
}

void FillCatalog(tariff::wire::Policy& policy, const Product& product) {
  const tariff::wire::Policy::Product table = MakeTable(tariff::kDefaultProduct, product);
  *policy.mutable_scorers() = table.scorers();
  *policy.mutable_depths() = table.depths();
}

std::optional<int> MatchDepth(const tariff::Catalog& catalog, const tariff::Depth& depth) {
  const auto same = [&](const tariff::Stage& own, const tariff::Stage& stage) {
    return own.items == stage.items && kScorerNames[own.scorer] == catalog.scorers()[stage.scorer].name;
  };
  const auto depths = Depths();
  for (int index = 0; index < kDepthCount; ++index) {
    if (std::ranges::equal(depths[index].stages, depth.stages, same)) return index;
  }
  return std::nullopt;
}

}  // namespace fennel
