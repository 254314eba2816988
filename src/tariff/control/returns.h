#pragma once

#include "tariff/control/report_book.h"

namespace tariff {

// Enters in the accounts of the plan's restore what cells have returned. If `guess`, a cell whose matchers
// cannot say what it had gets what the last lost version gave it, if a coordinator recalls that. Otherwise it
// gets nothing, since a silent cell may be spending the whole budget. Returns whether a figure rose.
bool CountReturns(Time now, const Snapshot& snapshot, const ReportBook& reports, bool guess,
                  wire::Plan& plan);

}  // namespace tariff
