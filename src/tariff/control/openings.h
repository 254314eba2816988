#pragma once

#include "tariff/control/report_book.h"

// The first moments of a divided budget.
namespace tariff {

// Gives each cap that `state` opens its floors: the wishes of its plan, divided among the matchers that
// report, or else among those of its census.
void OpenFloors(Time now, const ReportBook& reports, wire::State& state);

}  // namespace tariff
