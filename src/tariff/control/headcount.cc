#include "tariff/control/headcount.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "tariff/control/sellers.h"

namespace tariff {
namespace {

// However much silent matchers may be spending, the others are planned for as if they had this part of a cap.
constexpr double kLeastLeft = 0.1;

// What live hosts could spend, as far as the caps allow. `live` is their weighted lanes, by region.
LaneTotals Spendable(const Snapshot& snapshot, const std::vector<double>& live, const LaneTotals& stranded) {
  const auto within = [](const std::optional<Snapshot::Cap>& cap, double lanes, double held) {
    return cap ? std::min(lanes, std::max(cap->lanes - held, kLeastLeft * cap->lanes)) : lanes;
  };
  LaneTotals budgets;
  for (int region = 0; region < std::ssize(live); ++region) {
    budgets.fleet += budgets.regions.emplace_back(within(snapshot.RegionCap(region),
                                                         live[region] * snapshot.policy().host_budget(),
                                                         stranded.regions[region]));
  }
  budgets.fleet = within(snapshot.FleetCap(), budgets.fleet, stranded.fleet);
  return budgets;
}

}  // namespace

std::vector<double> Headcount::Capacities(const std::vector<double>& allowances) const {
  std::vector<double> capacities(heard.size());
  for (size_t lot = 0; lot < supply.lots.size(); ++lot) {
    capacities[supply.sellers[supply.lots[lot].seller].region] +=
        supply.lots[lot].live_lanes * allowances[lot];
  }
  return capacities;
}

bool HasSeenDemand(const wire::Plan& plan) {
  return std::ranges::any_of(plan.regions(),
                             [](const wire::Plan::Region& region) { return region.demand() > 0; });
}

Headcount CountHeads(Time now, const Snapshot& snapshot, const ReportBook& reports,
                     const LaneTotals& stranded, bool busy) {
  const int regions = snapshot.policy().regions_size();
  Headcount count;
  count.heard.resize(regions);
  count.matchers.resize(regions);
  count.stranded = stranded.regions;
  count.stranded.resize(regions);
  const std::vector<const wire::CellReport*> matchers = reports.Matchers(now);
  for (const wire::CellReport* report : matchers) {
    const std::optional<int> region = snapshot.FindRegion(report->region());
    if (!region) continue;
    count.heard[*region] = true;
    ++count.matchers[*region];
  }
  Supply& supply = count.supply;
  CountSellers(now, snapshot, matchers, reports.pools(), supply);
  std::vector<double> live(regions);
  for (const Seller& seller : supply.sellers) live[seller.region] += seller.live_lanes * seller.weight;
  supply.reserves.resize(regions);
  supply.budgets = Spendable(snapshot, live, {count.stranded, stranded.fleet});
  count.inputs = supply.budgets.regions;
  count.inputs.push_back(supply.budgets.fleet);

  const std::vector<double> even = EvenParts(supply.budgets);
  std::map<std::pair<int, int>, double> class_lanes;
  for (const Seller& seller : supply.sellers)
    class_lanes[{seller.region, seller.hardware}] += seller.live_lanes;
  // Wishes from before any demand show only which hosts were up. Equal prices would keep them for good.
  const bool informed = HasSeenDemand(snapshot.plan());
  // By product and region.
  std::vector<Lot*> mainstays(regions * snapshot.pipelines().all().size());
  for (Lot& lot : supply.lots) {
    const Seller& seller = supply.sellers[lot.seller];
    const wire::Plan::Region& planned = snapshot.plan().regions(seller.region);
    const bool capped = snapshot.RegionCap(seller.region) || snapshot.FleetCap();
    lot.allowance = std::min(lot.most, even[seller.region] / live[seller.region]);
    lot.least = std::min(kLeastAllowance, lot.allowance / 2);
    if (capped && informed && planned.wish() > 0 && seller.hardware < planned.class_wishes_size())
      lot.allowance = std::min(
          lot.most, planned.class_wishes(seller.hardware) / class_lanes[{seller.region, seller.hardware}]);
    lot.closable = capped && busy;
    for (const Wares& wares : seller.wares) {
      Lot*& mainstay = mainstays[wares.product * regions + seller.region];
      if (mainstay == nullptr || lot.allowance > mainstay->allowance) mainstay = &lot;
    }
  }
  // Gateways count on every region that has a product, so its best-funded pool there stays open.
  for (Lot* mainstay : mainstays) {
    if (mainstay != nullptr) mainstay->closable = false;
  }
  return count;
}

}  // namespace tariff
