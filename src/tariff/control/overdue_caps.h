#pragma once

#include <map>
#include <string>

#include "tariff/control/report_book.h"
#include "tariff/wire/admin.pb.h"

namespace tariff {

// A cap begins with a new version, which needs a planner and a store that takes writes. If `snapshot` still
// has one waiting just before its start, each coordinator holds the fleet to it by beats instead: every host
// that it covers may spend the same share of its lanes. Returns that share for each region that needs one.
std::map<std::string, float> CeilingsForOverdueCaps(Time now, wire::FleetTime time, const Snapshot& snapshot,
                                                    const ReportBook& reports);

}  // namespace tariff
