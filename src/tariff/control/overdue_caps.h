#pragma once

#include <map>
#include <string>

#include "tariff/control/report_book.h"
#include "tariff/wire/admin.pb.h"

namespace tariff {

// As in policy/cap_times.h, for the hosts that a coordinator takes to be at work.
std::map<std::string, float> CeilingsForOverdueCaps(Time now, const wire::FleetTime& time,
                                                    const Snapshot& snapshot, const ReportBook& reports);

}  // namespace tariff
