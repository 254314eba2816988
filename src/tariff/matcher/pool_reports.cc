// What gateways and coordinators are told of a matcher's pools.
#include <algorithm>
#include <cmath>

#include "tariff/matcher/pools.h"
#include "tariff/matcher/speeds.h"

namespace tariff {
namespace {

constexpr int kUselessHostsNamed = 8;
constexpr Duration kInventoryPeriod = FromMillis(1500);

// For means over pools. One whose hosts all rest still counts for a little.
float WeightOf(const PoolView& pool) {
  float lanes = 1e-3F;
  for (const HostView& host : pool.hosts) lanes += host.usable ? host.rate : 0;
  return lanes;
}

}  // namespace

// A host that is ejected for a moment is still capacity.
bool Pools::Works(HostId id) const {
  const Peer* peer = At(id).standing.permitted ? At(id).peer : nullptr;
  return peer != nullptr && peer->beat.serving() && !peer->silent() && (Serves(id) || Resumes(id));
}

void Pools::ForEachWorking(absl::FunctionRef<void(PoolKey, const Peer&, float)> visit) const {
  for (int index = 0; index < std::ssize(hosts_); ++index) {
    const Host& host = hosts_[index];
    const HostView& view = View(HostId{index});
    if (Works(HostId{index}))
      visit(views_[host.pool].key, *host.peer, view.rate * view.speed * pools_[host.pool].speed);
  }
}

void Pools::Describe(const Market& market, wire::CellLoad& load) const {
  float capacity = 0;
  float income = 0;
  float allowed = 0;
  float baselines_a_ms = 0;
  for (int index = 0; index < std::ssize(pools_); ++index) {
    const Pool& pool = pools_[index];
    float lanes = 0;
    for (const std::optional<HostId> id : pool.hosts) {
      if (!id || !Works(*id)) continue;
      allowed += pool.serves ? View(*id).rate : 0;
      lanes += View(*id).rate * View(*id).speed;
    }
    if (lanes == 0) continue;
    baselines_a_ms += pool.serves ? lanes / pool.baseline.amount : 0;
    capacity += lanes * pool.speed;
    income += lanes * market.PriceOf(index).amount;
    if (!by_pools()) continue;
    wire::PoolLoad& own = *load.add_pools();
    own.set_pool(static_cast<uint64_t>(views_[index].key));
    own.set_capacity(lanes * pool.speed);
    own.set_price(market.PriceOf(index).amount / pool.speed);
  }
  load.set_capacity(capacity);
  load.set_lanes(allowed);
  load.set_baseline_ms(baselines_a_ms > 0 ? allowed / baselines_a_ms : 0);
  load.set_price(capacity > 0 ? income / capacity : 0);
}

void Pools::AddInventories(uint64_t after,
                           google::protobuf::RepeatedPtrField<wire::PoolInventory>& inventories) const {
  for (size_t index = 0; index < pools_.size(); ++index) {
    const Pool& pool = pools_[index];
    if (pool.size == 0 || pool.formed <= after) continue;
    wire::PoolInventory& inventory = *inventories.Add();
    inventory.set_pool(static_cast<uint64_t>(views_[index].key));
    inventory.set_hardware(views_[index].hardware);
    inventory.mutable_scorers()->Assign(pool.inventory.names().begin(), pool.inventory.names().end());
  }
}

Price Pools::PriceOf(const Market& market, std::string_view hardware) const {
  Price mean;
  float lanes = 0;
  for (int index = 0; index < std::ssize(pools_); ++index) {
    if (!(pools_[index].serves || pools_[index].hands_off) || views_[index].hardware != hardware) continue;
    const float weight = WeightOf(views_[index]);
    lanes += weight;
    mean += (market.PriceOf(index) - mean) * (weight / lanes);
  }
  return mean;
}

// Its lists are of the first product.
void Pools::DescribeClass(const Market& market, wire::CellReport::Pool& report) const {
  const Price floor =
      snapshot_->Floor(snapshot_->policy().regions(region_.value_or(0)).name(), report.hardware());
  report.set_price(std::max(PriceOf(market, report.hardware()), floor).amount);
  const ProductView& product = products_.front();
  DepthSet held = 0;
  for (const Stock& stock : product.stocks) {
    const auto holds = [&](std::optional<HostId> id) {
      return id && At(*id).standing.live && !At(*id).standing.drained;
    };
    if (views_[stock.pool].hardware == report.hardware() &&
        std::ranges::any_of(pools_[stock.pool].hosts, holds))
      held |= stock.depths;
  }
  if (held != 0) report.set_lacking_depths(product.catalog().enabled() & ~held);
  for (int scorer = 0; scorer < product.catalog().scorer_count(); ++scorer) {
    float pace = 1 / product.pipeline->Speed(snapshot_->FindClass(report.hardware()).value_or(0), scorer);
    float call_ms = 0;
    float lanes = 0;
    for (const Stock& stock : product.stocks) {
      const PoolView& pool = views_[stock.pool];
      if (pool.hardware != report.hardware() || (stock.depths & product.catalog().Using(scorer)) == 0)
        continue;
      const float weight = WeightOf(pool);
      lanes += weight;
      pace = std::lerp(pace, stock.pace[scorer] / SpeedsOf(pool).mean, weight / lanes);
      call_ms = std::lerp(call_ms, stock.call[scorer].amount, weight / lanes);
    }
    report.add_pace(pace);
    report.add_call_ms(call_ms);
  }
}

// Hosts that never run a scorer only repeat the policy, so the pool that errs most speaks.
void Pools::AddCostRatios(const ProductView& product, google::protobuf::RepeatedField<float>& ratios) const {
  for (int scorer = 0; scorer < product.catalog().scorer_count() && !product.stocks.empty(); ++scorer) {
    float ratio = 1;
    for (size_t at = 0; at < product.size(); ++at) {
      const Stock& stock = product[at];
      const float own =
          stock.pace[scorer] * product.pipeline->Speed(pools_[stock.pool].hardware.value_or(0), scorer);
      if (std::abs(std::log(own)) > std::abs(std::log(ratio))) ratio = own;
    }
    ratios.Add(ratio);
  }
}

void Pools::Describe(Time now, Duration period, const Market& market, wire::CellReport& report) {
  if (!region_) return;
  std::vector<float> allowances(pools_.size());
  std::vector<float> speeds(pools_.size());
  for (int index = 0; index < std::ssize(pools_); ++index) {
    Pool& pool = pools_[index];
    if (pool.size == 0) continue;
    wire::PoolReport& own = *report.add_pool_reports();
    own.set_pool(static_cast<uint64_t>(views_[index].key));
    own.set_spend(pool.spend.Lanes(period));
    own.set_price(std::max(market.PriceOf(index), views_[index].floor).amount);
    float working = 0;
    for (const std::optional<HostId> id : pool.hosts) {
      if (!id || !At(*id).standing.live || At(*id).peer == nullptr) continue;
      own.set_live_hosts(own.live_hosts() + 1);
      if (!At(*id).standing.drained) allowances[index] += View(*id).rate;
      if (View(*id).rate > 0)
        own.set_backlog_ms(std::lerp(own.backlog_ms(), View(*id).BacklogMs(now), 1 / ++working));
      if (At(*id).resumes) own.set_resumes(true);
      if (!pool.serves && !Resumes(*id) && report.useless_hosts_size() < kUselessHostsNamed)
        report.add_useless_hosts(At(*id).peer->hello.name());
    }
    own.set_allowance(allowances[index]);
    speeds[index] = SpeedsOf(views_[index]).mean;
  }
  // A report may be lost, or go to a coordinator that has just started.
  const bool all = now >= all_reported_at_ + kInventoryPeriod;
  if (all) all_reported_at_ = now;
  AddInventories(all ? 0 : reported_revision_, *report.mutable_inventories());
  reported_revision_ = revision_;

  for (wire::CellReport::Pool& hardware : *report.mutable_pools()) DescribeClass(market, hardware);
  AddCostRatios(products_.front(), *report.mutable_cost_ratio());
  for (wire::ProductReport& sums : *report.mutable_products()) {
    const PipelinePtr& pipeline = snapshot_->pipelines().WithId(ProductId{sums.product()});
    if (!pipeline) continue;
    const ProductView& product = *WithLayout(pipeline->id());
    AddCostRatios(product, *sums.mutable_cost_ratio());
    for (size_t at = 0; at < product.size(); ++at) {
      const Stock& stock = product[at];
      if (allowances[stock.pool] == 0) continue;
      Figures& figures = figures_[&product - products_.data()][at];
      wire::ProductReport::Pace& pace = *sums.add_paces();
      pace.set_pool(static_cast<uint64_t>(views_[stock.pool].key));
      pace.set_weight(allowances[stock.pool]);
      for (int scorer = 0; scorer < product.catalog().scorer_count(); ++scorer) {
        const float own = scorer == figures.baseline_scorer ? ReportPace(stock, figures) : stock.pace[scorer];
        pace.add_pace(own / speeds[stock.pool]);
        pace.add_call_ms(stock.call[scorer].amount);
      }
    }
  }
}

}  // namespace tariff
