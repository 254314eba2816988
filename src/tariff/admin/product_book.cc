#include "tariff/admin/product_book.h"

#include <algorithm>

#include "tariff/economy/rota.h"

namespace tariff {
namespace {

constexpr Duration kForgetAfter = 4 * Rota::kLongestWait;

}  // namespace

void ProductBook::Add(Time now, const std::string& matcher, const wire::CellReport& report) {
  // A report without any turn has no product waiting for one.
  if (report.period_us() > 0 && report.products().empty()) {
    for (auto& [product, turns] : products_) turns.matchers.erase(matcher);
  }
  for (const wire::ProductReport& product : report.products()) {
    Turn<wire::ProductReport>& turn = products_[ProductId{product.product()}].matchers[matcher];
    turn.at = now;
    turn.report.set_period_us(product.period_us());
    turn.report.mutable_demand()->set_layout(product.demand().layout());
    *turn.report.mutable_answers() = product.answers();
    *turn.report.mutable_cost_ratio() = product.cost_ratio();
    turn.report.set_worth(product.worth());
    turn.report.set_lane_ms(product.lane_ms());
  }
  for (const wire::PoolInventory& stated : report.inventories()) {
    if (pools_.contains(PoolKey{stated.pool()})) continue;
    absl::StatusOr<Inventory> inventory =
        Inventory::Parse(std::vector<std::string>(stated.scorers().begin(), stated.scorers().end()));
    if (inventory.ok()) pools_[PoolKey{stated.pool()}] = {*std::move(inventory), now, {}, {}};
  }
  for (const wire::PoolReport& reported : report.pool_reports()) {
    if (const auto pool = pools_.find(PoolKey{reported.pool()}); pool != pools_.end()) pool->second.at = now;
  }
}

void ProductBook::Add(Time now, const wire::GatewayReport& report) {
  if (report.products().empty()) {
    for (auto& [product, turns] : products_) turns.gateways.erase(report.name());
  }
  for (const wire::ProductTraffic& product : report.products())
    products_[ProductId{product.product()}].gateways[report.name()] = {product, now};
}

void ProductBook::Prune(Time now) {
  if (pruned_at_ > now - kForgetAfter) return;
  pruned_at_ = now;
  const auto is_old = [&](const auto& entry) { return now - entry.second.at > kForgetAfter; };
  for (auto& [product, turns] : products_) {
    absl::erase_if(turns.matchers, is_old);
    absl::erase_if(turns.gateways, is_old);
  }
  std::erase_if(products_, [](const auto& entry) {
    return entry.second.matchers.empty() && entry.second.gateways.empty();
  });
  std::erase_if(pools_, is_old);
}

const ProductBook::Turns* ProductBook::TurnsOf(ProductId product) const {
  const auto found = products_.find(product);
  return found == products_.end() ? nullptr : &found->second;
}

const std::vector<int>* ProductBook::ServedBy(PoolKey pool, const Pipelines& pipelines) const {
  const auto found = pools_.find(pool);
  if (found == pools_.end()) return nullptr;
  const Pool& known = found->second;
  if (std::ranges::equal(known.layouts, pipelines.all(), {}, {}, &Pipeline::id)) return &known.served;
  known.layouts.clear();
  known.served.clear();
  for (const PipelinePtr& pipeline : pipelines.all()) {
    const Catalog& catalog = pipeline->catalog();
    if (Has(known.inventory.Depths(catalog), kBaseline))
      known.served.push_back(static_cast<int>(known.layouts.size()));
    known.layouts.push_back(pipeline->id());
  }
  return &known.served;
}

}  // namespace tariff
