#include "tariff/control/inventories.h"

#include <set>
#include <string>
#include <vector>

namespace tariff {

void ListInventories(Time now, const ReportBook& reports, wire::FleetStatus& status) {
  std::set<std::vector<std::string>> distinct;
  for (const wire::CellReport* report : reports.Matchers(now)) {
    for (const wire::PoolReport& pool : report->pool_reports()) {
      if (pool.live_hosts() == 0) continue;
      const PoolBook::Pool* known = reports.pools().Find(PoolKey{pool.pool()});
      if (known == nullptr) return;
      distinct.insert(known->inventory.names());
    }
  }
  for (const auto& names : distinct)
    status.add_inventories()->mutable_scorers()->Assign(names.begin(), names.end());
}

}  // namespace tariff
