#include "tariff/control/earlier_nodes.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/admin/nodes.h"
#include "tariff/policy/former_allowances.h"
#include "tariff/policy/products.h"

namespace tariff {

absl::Status CheckDrainsAreHeeded(Time now, const ReportBook& reports, const wire::Policy& before,
                                  const wire::Policy& after) {
  for (const wire::CellReport* report : reports.Matchers(now)) {
    if (report->heeds_unlisted_drains()) continue;
    for (const std::string& name : after.unlisted_drains()) {
      // A host that has stopped may be started again.
      const bool feeds = name == report->cell() || name.starts_with(report->region() + "/");
      if (!feeds || std::ranges::count(before.unlisted_drains(), name) > 0) continue;
      return absl::FailedPreconditionError(absl::StrCat(
          "the matcher ", report->matcher(), " is of an earlier release, and keeps ", name,
          " drained only while a cell lists it; upgrade the matchers, or stop and undrain ", name, " first"));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckProductsAreKnown(const wire::State& before, const FleetView& view,
                                   const wire::Policy& after) {
  const auto is_added = [&](const std::string& name) {
    return name != ProductName("") && !TableOf(before.policy(), name);
  };
  for (const std::string& matcher : FormerMatchers(before)) {
    if (FindRunning(view, matcher) != nullptr) continue;
    if (std::ranges::none_of(ChangedProducts(before.policy(), after), is_added)) break;
    return absl::FailedPreconditionError(
        absl::StrCat("the matcher ", matcher,
                     " may still run 0.3.0, which ranks every product as `default`; upgrade it, or stop it "
                     "and run `tariff retire ",
                     matcher, "`"));
  }
  return absl::OkStatus();
}

}  // namespace tariff
