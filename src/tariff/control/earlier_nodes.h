#pragma once

#include "absl/status/status.h"
#include "tariff/control/report_book.h"

// Rejects the changes that nodes of an earlier release would get wrong, for as long as any may run.
namespace tariff {

// A matcher of 0.4.0 would put a drained host or cell back to work if no cell lists it.
absl::Status CheckDrainsAreHeeded(Time now, const ReportBook& reports, const wire::Policy& before,
                                  const wire::Policy& after);

// A cell of 0.3.0 would rank a new product's requests as those of `default`.
absl::Status CheckProductsAreKnown(const wire::State& before, const FleetView& view,
                                   const wire::Policy& after);

}  // namespace tariff
