#pragma once

#include "tariff/control/report_book.h"

namespace tariff {

// Fills in the status's inventories, unless that of some live host is not known yet.
void ListInventories(Time now, const ReportBook& reports, wire::FleetStatus& status);

}  // namespace tariff
