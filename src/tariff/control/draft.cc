#include "tariff/control/draft.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "tariff/control/company.h"
#include "tariff/control/far_regions.h"
#include "tariff/control/routes.h"
#include "tariff/control/sellers.h"
#include "tariff/control/wanted_models.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/planned_routes.h"

namespace tariff {
namespace {

constexpr double kPriceMoved = 0.2;

// By lanes.
struct MeanPrice {
  double worth = 0;
  double lanes = 0;

  double value() const { return worth / lanes; }
};

// Returns whether any moved far.
bool SetPrices(const Snapshot& snapshot, const Supply& supply, const Equilibrium& equilibrium,
               double reluctance, wire::Plan& plan) {
  MeanPrice fleet;
  std::map<int, MeanPrice> regions;
  std::map<std::pair<int, int>, MeanPrice> classes;
  for (size_t index = 0; index < supply.sellers.size(); ++index) {
    const Seller& seller = supply.sellers[index];
    if (seller.live_lanes == 0) continue;
    for (MeanPrice* mean : {&fleet, &regions[seller.region], &classes[{seller.region, seller.hardware}]}) {
      mean->worth += equilibrium.prices[index] * seller.live_lanes;
      mean->lanes += seller.live_lanes;
    }
  }
  bool moved = false;
  for (size_t index = 0; index < supply.sellers.size(); ++index) {
    const Seller& seller = supply.sellers[index];
    if (seller.live_lanes == 0) continue;
    const double price = equilibrium.prices[index];
    const double old = PlannedPrice(snapshot, seller);
    // Chance moves a small pool's price more than its class's.
    const double chance = std::sqrt(classes[{seller.region, seller.hardware}].lanes / seller.live_lanes);
    moved = moved || old == 0 ||
            std::abs(price - old) >
                kPriceMoved * chance * reluctance * std::min(price, old) + equilibrium.negligible_price;
  }
  for (const auto& [place, mean] : classes)
    plan.mutable_regions(place.first)->set_class_prices(place.second, mean.value());
  // What one more lane-millisecond of the budget would buy or, if there is no room for more, of the hosts.
  // A budget in watts has a price of its own, since it buys each class's lane time at another rate.
  const bool watts = StatesWatts(snapshot.policy());
  const auto price_of = [&](const MeanPrice& mean, double of_budget) {
    return of_budget > 0 && !watts ? of_budget : mean.value();
  };
  const auto for_watts = [&](double of_budget) { return of_budget > 0 && watts ? of_budget : 0; };
  for (const auto& [region, mean] : regions) {
    plan.mutable_regions(region)->set_price(price_of(mean, equilibrium.division.region_prices[region]));
    plan.mutable_regions(region)->set_budget_price(for_watts(equilibrium.division.region_prices[region]));
  }
  plan.set_fleet_price(price_of(fleet, equilibrium.division.fleet_price));
  plan.set_budget_price(for_watts(equilibrium.division.fleet_price));
  return moved;
}

double PartOf(const Snapshot& snapshot, const Seller& seller, const Seller::Pool& pool) {
  return pool.hosts * snapshot.policy().classes(seller.hardware).lanes() / seller.live_lanes;
}

// Lists the sellers' pools, in their order. A region that is not heard keeps its list. Returns whether hosts
// should choose their matchers anew. `prices` is by seller.
bool SetPools(const Snapshot& snapshot, const Headcount& count, std::span<const double> prices,
              std::span<const double> allowances, wire::Plan& plan) {
  const Supply& supply = count.supply;
  std::vector<double> lanes(supply.sellers.size());
  for (size_t lot = 0; lot < supply.lots.size(); ++lot)
    lanes[supply.lots[lot].seller] += supply.lots[lot].live_lanes * allowances[lot];
  for (int region = 0; region < plan.regions_size(); ++region) {
    if (count.heard[region]) plan.mutable_regions(region)->clear_pools();
  }
  bool changed = false;
  for (size_t index = 0; index < supply.sellers.size(); ++index) {
    const Seller& seller = supply.sellers[index];
    const auto& before = snapshot.plan().regions(seller.region).pools();
    for (const Seller::Pool& pool : seller.pools) {
      const auto old = std::ranges::find(before, static_cast<uint64_t>(pool.key), &wire::PlannedPool::pool);
      const bool stands =
          old != before.end() && pool.hosts < 2.0 * old->hosts() && old->hosts() < 2 * std::ceil(pool.hosts);
      // With one product, a pool's size does not decide where its hosts go.
      changed = changed || old == before.end() || (!stands && snapshot.pipelines().all().size() > 1);
      wire::PlannedPool& planned = *plan.mutable_regions(seller.region)->add_pools();
      planned.set_pool(static_cast<uint64_t>(pool.key));
      // The hosts of groups do not go by the count, and matchers divide the pool's allowance by it.
      const bool kept =
          stands && (old->joins().empty() || std::abs(pool.hosts - old->hosts()) < 0.1 * pool.hosts);
      planned.set_hosts(kept ? old->hosts() : static_cast<uint32_t>(std::max(std::round(pool.hosts), 1.0)));
      planned.set_price(static_cast<float>(prices[index]));
      planned.set_allowance(static_cast<float>(lanes[index] * PartOf(snapshot, seller, pool)));
    }
  }
  if (snapshot.pipelines().all().size() > 1) return changed;
  const auto company = [](const wire::PlannedPool& pool) {
    return std::pair(pool.company(), pool.company_hosts());
  };
  for (int region = 0; region < plan.regions_size(); ++region) {
    if (count.heard[region]) SetCompany(snapshot, supply, region, *plan.mutable_regions(region));
    changed = changed || !std::ranges::equal(plan.regions(region).pools(),
                                             snapshot.plan().regions(region).pools(), {}, company, company);
  }
  return changed;
}

// The places are those that SetPools gives.
void SetPoolShares(const Snapshot& snapshot, const Supply& supply, size_t product,
                   const Equilibrium& equilibrium, wire::ProductRoutes& routes) {
  const std::span<const double> sales = equilibrium.sales[product];
  std::vector<double> sold(snapshot.policy().regions_size());
  for (size_t index = 0; index < sales.size(); ++index) sold[supply.sellers[index].region] += sales[index];
  std::vector<uint32_t> places(sold.size());
  for (size_t index = 0; index < sales.size(); ++index) {
    const Seller& seller = supply.sellers[index];
    double holders = 0;
    for (const Seller::Pool& pool : seller.pools) holders += pool.products[product] ? pool.hosts : 0;
    for (const Seller::Pool& pool : seller.pools) {
      const uint32_t place = places[seller.region]++;
      double each = 0;
      if (sales[index] > 0 && pool.products[product]) each = sales[index] / sold[seller.region] / holders;
      const auto share = std::lround(kWholeShare * each * pool.hosts);
      if (share == 0) continue;
      routes.add_pools((static_cast<uint32_t>(seller.region) << 16) | place);
      routes.add_pool_shares(static_cast<uint32_t>(share));
    }
  }
}

// Returns whether the first that the plan names should no longer be, or it has had none.
bool SetWanted(const std::vector<wire::WantedModel>& wanted, wire::Plan& plan) {
  const auto& before = plan.wanted_models();
  const bool changed =
      before.empty()
          ? !wanted.empty()
          : std::ranges::count(wanted, before[0].product(), &wire::WantedModel::product) == 0 ||
                wanted[0].worth() > 2 * before[0].worth() || before[0].worth() > 2 * wanted[0].worth();
  plan.mutable_wanted_models()->Assign(wanted.begin(), wanted.end());
  return changed;
}

// What an operator's cut needs to know.
void NoteBaselines(const Snapshot& snapshot, const Supply& supply, std::span<const Bid> bids,
                   wire::Plan& plan) {
  for (wire::Plan::Region& region : *plan.mutable_regions()) {
    region.clear_demand();
    region.mutable_baseline_yields()->Resize(snapshot.policy().classes_size(), 0);
  }
  for (const Bid& bid : bids) {
    wire::Plan::Region& region = *plan.mutable_regions(bid.key.entry_region());
    region.set_demand(region.demand() + bid.rate);
  }
  for (int index = 0; const Duration left : TimesLeft(bids, plan.regions_size()))
    plan.mutable_regions(index++)->set_time_left_ms(Millis(left));
  const std::vector<BaselineSource> sources = BaselineSources(snapshot, supply, bids);
  std::map<std::pair<int, int>, double> lanes;
  for (size_t index = 0; index < sources.size(); ++index) {
    const Seller& seller = supply.sellers[index];
    if (seller.live_lanes == 0) continue;
    double& yield = plan.mutable_regions(seller.region)->mutable_baseline_yields()->at(seller.hardware);
    yield = std::lerp(yield, sources[index].yield,
                      seller.live_lanes / (lanes[{seller.region, seller.hardware}] += seller.live_lanes));
  }
}

// Returns whether a region was lost or regained, its budget stranded or freed, or its gateways' links
// changed.
bool SetRegions(const Snapshot& snapshot, const Headcount& census, const std::vector<double>& capacities,
                std::vector<wire::Routes> routes, wire::Plan& plan) {
  bool changed = false;
  for (int index = 0; index < plan.regions_size(); ++index) {
    wire::Plan::Region& region = *plan.mutable_regions(index);
    routes[index].set_far_regions(FarRegions(snapshot, census, index));
    changed = changed || region.routes().far_regions() != routes[index].far_regions() ||
              region.lost() != (capacities[index] == 0) || !region.has_routes() ||
              (region.stranded() > 0) != (census.stranded[index] > 0);
    region.set_lost(capacities[index] == 0);
    region.set_stranded(census.stranded[index]);
    *region.mutable_routes() = std::move(routes[index]);
  }
  return changed;
}

}  // namespace

void Draft::MoveTo(wire::Plan& whole) {
  whole.set_fleet_price(plan.fleet_price());
  whole.set_budget_price(plan.budget_price());
  whole.mutable_regions()->Swap(plan.mutable_regions());
  whole.mutable_products()->Swap(plan.mutable_products());
  whole.mutable_wanted_models()->Swap(plan.mutable_wanted_models());
}

Draft MakeDraft(const Snapshot& snapshot, const Headcount& count, std::span<const Bid> bids,
                double reluctance, bool seeks_models, std::launch launch) {
  Draft draft;
  wire::Plan& plan = draft.plan;
  plan.set_fleet_price(snapshot.plan().fleet_price());
  *plan.mutable_regions() = snapshot.plan().regions();
  const Supply& supply = count.supply;
  std::vector<double> prices(supply.sellers.size());
  RouteStep step;
  if (bids.empty() ||
      std::ranges::none_of(supply.sellers, [](const Seller& s) { return s.live_lanes > 0; })) {
    draft.allowances = Divide(supply, prices, 1).allowances;
    step.routes = PlainRoutes(snapshot, count.Capacities(draft.allowances), count.heard);
    std::ranges::transform(supply.sellers, prices.begin(),
                           [&](const Seller& s) { return PlannedPrice(snapshot, s); });
  } else {
    Equilibrium equilibrium = Solve(snapshot, supply, bids, launch);
    draft.evaluations = equilibrium.evaluations;
    draft.allowances = equilibrium.division.allowances;
    prices = equilibrium.prices;
    NoteBaselines(snapshot, supply, bids, plan);
    step = StepRoutes(snapshot, supply, bids, equilibrium, count.Capacities(draft.allowances), count.heard,
                      reluctance);
    draft.changed = SetPrices(snapshot, supply, equilibrium, reluctance, plan) || step.needed;
    const std::span<const PipelinePtr> pipelines = snapshot.pipelines().all();
    for (wire::ProductRoutes& routes : step.products) {
      const auto product = std::ranges::find(pipelines, routes.layout(), &Pipeline::id) - pipelines.begin();
      // A gateway takes the only product's regions as one pool each.
      if (pipelines.size() > 1) SetPoolShares(snapshot, supply, product, equilibrium, routes);
      *plan.add_products() = std::move(routes);
    }
    *plan.mutable_wanted_models() = snapshot.plan().wanted_models();
    if (seeks_models) draft.changed |= SetWanted(WantedModels(snapshot, supply, bids, equilibrium), plan);
    if (supply.loads_settled) draft.bought = std::move(equilibrium.bought);
  }
  draft.changed |= SetPools(snapshot, count, prices, draft.allowances, plan);
  draft.changed |=
      SetRegions(snapshot, count, count.Capacities(draft.allowances), std::move(step.routes), plan);
  return draft;
}

}  // namespace tariff
