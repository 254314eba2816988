#pragma once

#include "tariff/control/report_book.h"

namespace tariff {

// Enters in the accounts of the plan's restore what cells have returned. If `guess`, a cell whose matchers
// cannot say what it had gets what a coordinator recalls. Failing that it gets an even part, or one silent
// cell would stop a fleet that has restarted whole. Returns whether a figure rose.
bool CountReturns(Time now, const Snapshot& snapshot, const ReportBook& reports, bool guess,
                  wire::Plan& plan);

}  // namespace tariff
