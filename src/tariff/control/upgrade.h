#pragma once

#include <vector>

#include "tariff/control/census.h"

// While a fleet is upgraded from 0.1.0, a gateway can use only the cells of its own release, and any cell may
// be the next to change sides. So each must have its part of its region's allowance, whatever that is worth
// there.
namespace tariff {

// By region: whether a matcher of 0.1.0 is heard there.
std::vector<bool> UpgradingRegions(Time now, const Snapshot& snapshot, const ReportBook& reports);

// Shares what the working pools of such a region have in `wanted` among their cells, by their lanes.
void EvenOutCells(const wire::Policy& policy, const Census& census, std::vector<wire::Plan::Cell>& wanted);

}  // namespace tariff
