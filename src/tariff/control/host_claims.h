#pragma once

#include <set>
#include <string>

#include "tariff/control/report_book.h"

namespace tariff {

// The regions in which a host waits for a higher `State.host_claims` (membership/README.md, rule 8).
inline std::set<std::string> RegionsThatWantClaims(Time now, const Snapshot& version,
                                                   const ReportBook& reports) {
  const auto& claims = version.state().host_claims();
  std::set<std::string> regions;
  for (const wire::CellReport* report : reports.Matchers(now)) {
    const uint64_t last = claims.contains(report->region()) ? claims.at(report->region()) : 1;
    if (report->claim_above() >= last && report->claim_above() <= report->version() &&
        version.FindRegion(report->region()))
      regions.insert(report->region());
  }
  return regions;
}

}  // namespace tariff
