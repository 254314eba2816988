#include "tariff/control/headcount.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

namespace tariff {
namespace {

// However much silent matchers may be spending, the others are planned for as if they had this part of a cap.
constexpr double kLeastLeft = 0.1;

// One seller, and one lot, for each region and class that has a host at work.
void CountSellers(Time now, const Snapshot& snapshot, const ReportBook& reports, Headcount& count) {
  std::map<std::pair<int, int>, std::pair<Seller, Lot>> found;
  for (const wire::CellReport* report : reports.Matchers(now)) {
    const std::optional<int> region = snapshot.FindRegion(report->region());
    if (!region) continue;
    count.heard[*region] = true;
    if (!report->serving() || snapshot.IsDrained(report->region()) || snapshot.IsDrained(report->cell()))
      continue;
    for (const wire::CellReport::Pool& pool : report->pools()) {
      const std::optional<int> hardware = snapshot.FindClass(pool.hardware());
      if (!hardware || pool.usable_hosts() == 0) continue;
      auto& [seller, lot] = found[{*region, *hardware}];
      seller.region = *region;
      seller.hardware = *hardware;
      seller.floor = snapshot.Floor(report->region(), pool.hardware()).amount;
      const double lanes = 1.0 * pool.usable_hosts() * snapshot.policy().classes(*hardware).lanes();
      AddLanes(snapshot, report->layout() == snapshot.catalog().layout() ? &pool : nullptr, lanes, seller);
      ++lot.feeders;
      if (pool.allowance() > 0) lot.shared_lanes += std::min<double>(pool.allowance(), lanes);
    }
  }
  for (auto& [place, both] : found) {
    auto& [seller, lot] = both;
    lot.seller = static_cast<int>(count.supply.sellers.size());
    lot.live_lanes = lot.charged_lanes = seller.live_lanes;
    lot.most = snapshot.policy().host_budget();
    count.supply.sellers.push_back(seller);
    count.supply.lots.push_back(lot);
  }
}

// What live hosts could spend, as far as the caps allow. `live` is their lanes, by region.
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

void AddLanes(const Snapshot& snapshot, const wire::CellReport::Pool* pool, double lanes, Seller& seller) {
  if (lanes == 0) return;
  const DepthSet lacking = pool != nullptr ? pool->lacking_depths() : 0;
  seller.lacking = seller.live_lanes > 0 ? seller.lacking & lacking : lacking;
  seller.live_lanes += lanes;
  const double part = lanes / seller.live_lanes;
  for (int scorer = 0; scorer < snapshot.catalog().scorer_count(); ++scorer) {
    float pace = 1 / snapshot.Speed(seller.hardware, scorer);
    if (pool != nullptr && scorer < pool->pace_size()) {
      const float measured = pool->pace(scorer);
      if (measured > 1e-9F && measured < 1e9F) pace = measured;
    }
    seller.pace[scorer] = std::lerp(seller.pace[scorer], pace, static_cast<float>(part));
    if (pool != nullptr && scorer < pool->call_ms_size()) {
      const Compute call{pool->call_ms(scorer)};
      if (call >= Compute{} && call < Compute{1e4F})
        seller.call[scorer] += (call - seller.call[scorer]) * static_cast<float>(part);
    }
  }
}

std::vector<double> Headcount::Capacities(const std::vector<double>& allowances) const {
  std::vector<double> capacities(heard.size());
  for (size_t lot = 0; lot < supply.lots.size(); ++lot) {
    capacities[supply.sellers[supply.lots[lot].seller].region] +=
        supply.lots[lot].live_lanes * allowances[lot];
  }
  return capacities;
}

Headcount CountHeads(Time now, const Snapshot& snapshot, const ReportBook& reports,
                     const LaneTotals& stranded, bool busy) {
  const int regions = snapshot.policy().regions_size();
  Headcount count;
  count.heard.resize(regions);
  count.stranded = stranded.regions;
  count.stranded.resize(regions);
  CountSellers(now, snapshot, reports, count);
  Supply& supply = count.supply;
  std::vector<double> live(regions);
  for (const Seller& seller : supply.sellers) live[seller.region] += seller.live_lanes;
  supply.reserves.resize(regions);
  supply.budgets = Spendable(snapshot, live, {count.stranded, stranded.fleet});
  count.inputs = supply.budgets.regions;
  count.inputs.push_back(supply.budgets.fleet);

  const std::vector<double> even = EvenParts(supply.budgets);
  std::map<std::pair<int, int>, double> class_lanes;
  for (const Seller& seller : supply.sellers)
    class_lanes[{seller.region, seller.hardware}] += seller.live_lanes;
  std::vector<Lot*> mainstays(regions);
  for (Lot& lot : supply.lots) {
    const Seller& seller = supply.sellers[lot.seller];
    const wire::Plan::Region& planned = snapshot.plan().regions(seller.region);
    const bool capped = snapshot.RegionCap(seller.region) || snapshot.FleetCap();
    lot.allowance = std::min(lot.most, even[seller.region] / live[seller.region]);
    lot.least = std::min(kLeastAllowance, lot.allowance / 2);
    if (capped && planned.wish() > 0 && seller.hardware < planned.class_wishes_size())
      lot.allowance = std::min(
          lot.most, planned.class_wishes(seller.hardware) / class_lanes[{seller.region, seller.hardware}]);
    lot.closable = capped && busy;
    Lot*& mainstay = mainstays[seller.region];
    if (mainstay == nullptr || lot.allowance > mainstay->allowance) mainstay = &lot;
  }
  // Gateways count on every region, so its best-funded class stays open.
  for (Lot* mainstay : mainstays) {
    if (mainstay != nullptr) mainstay->closable = false;
  }
  return count;
}

}  // namespace tariff
