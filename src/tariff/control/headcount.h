#pragma once

#include <vector>

#include "tariff/control/report_book.h"
#include "tariff/control/supply_and_demand.h"

namespace tariff {

// What the fleet's hosts can do, by the latest reports.
struct Headcount {
  Supply supply;
  // By region: whether a matcher reports, and the lanes of a budget that silent ones hold.
  std::vector<bool> heard;
  std::vector<double> stranded;
  // Further figures whose change calls for a new solution.
  std::vector<double> inputs;
  // By region: how many matchers report.
  std::vector<int> matchers{};

  // By region: the lanes that can work under these allowances, which are by lot.
  std::vector<double> Capacities(const std::vector<double>& allowances) const;
};

bool HasSeenDemand(const wire::Plan& plan);

// Counts the hosts that matchers report, whatever the policy expects. `stranded` may have no regions. A pool
// can be closed only while the fleet is `busy`.
Headcount CountHeads(Time now, const Snapshot& snapshot, const ReportBook& reports,
                     const LaneTotals& stranded, bool busy);

}  // namespace tariff
