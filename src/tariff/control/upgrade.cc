#include "tariff/control/upgrade.h"

#include <cmath>

#include "tariff/control/sighting.h"
#include "tariff/policy/places.h"

namespace tariff {

std::vector<bool> UpgradingRegions(Time now, const Snapshot& snapshot, const ReportBook& reports) {
  std::vector<bool> upgrading(snapshot.policy().regions_size());
  for (int cell = 0; cell < snapshot.policy().cells_size(); ++cell) {
    for (uint32_t seat = 0; seat < kSeats; ++seat) {
      const wire::CellReport* report =
          reports.Find(snapshot.policy().cells(cell).name(), seat, now - ReportBook::kFresh);
      if (report != nullptr && report->former_protocol()) upgrading[snapshot.RegionOf(cell)] = true;
    }
  }
  return upgrading;
}

void EvenOutCells(const wire::Policy& policy, const Census& census, std::vector<wire::Plan::Cell>& wanted) {
  struct Lanes {
    double given = 0;
    double most = 0;
  };
  std::vector<Lanes> regions(policy.regions_size());
  std::vector<Lanes> cells(policy.cells_size());
  std::vector<std::pair<allowances::Place, double>> working;
  for (const allowances::Place& place : allowances::Places(policy)) {
    const std::optional<int> index = census.pools[place.cell][place.pool].lot;
    if (!census.upgrading[place.region] || !index) continue;
    const Lot& lot = census.supply.lots[*index];
    if (!lot.confirmable || lot.live_lanes == 0 || lot.most == 0) continue;
    working.emplace_back(place, lot.most);
    const wire::Plan::Pool& pool = wanted[place.cell].pools(place.pool);
    const double lanes = place.AllLanes() - static_cast<double>(pool.excluded_size()) * place.lanes;
    for (Lanes* sum : {&regions[place.region], &cells[place.cell]}) {
      sum->given += lanes * pool.allowance();
      sum->most += lanes * lot.most;
    }
  }
  for (const auto& [place, most] : working) {
    const Lanes& cell = cells[place.cell];
    const double due = cell.most * std::min(1.0, regions[place.region].given / regions[place.region].most);
    wire::Plan::Pool& pool = *wanted[place.cell].mutable_pools(place.pool);
    if (due < cell.given) pool.set_allowance(pool.allowance() * due / cell.given);
    if (due > cell.given)
      pool.set_allowance(std::lerp(pool.allowance(), most, (due - cell.given) / (cell.most - cell.given)));
  }
}

}  // namespace tariff
