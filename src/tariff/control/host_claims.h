#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "tariff/control/report_book.h"

namespace tariff {

// By region, the tickets of the hosts that wait for a claim (membership/README.md, rule 8). A region is left
// out until a matcher that knows its last claim asks.
inline std::map<std::string, std::set<uint64_t>> WantedClaims(Time now, const Snapshot& version,
                                                              const ReportBook& reports) {
  const auto& claims = version.state().host_claims();
  const auto matchers = reports.Matchers(now);
  std::map<std::string, std::set<uint64_t>> wanted;
  for (const wire::CellReport* report : matchers) {
    const uint64_t last = claims.contains(report->region()) ? claims.at(report->region()).last() : 1;
    if (report->claim_above() >= last && report->claim_above() <= report->version() &&
        version.FindRegion(report->region()))
      wanted.try_emplace(report->region());
  }
  for (const wire::CellReport* report : matchers) {
    if (const auto region = wanted.find(report->region()); region != wanted.end())
      region->second.insert(report->claim_tickets().begin(), report->claim_tickets().end());
  }
  return wanted;
}

}  // namespace tariff
