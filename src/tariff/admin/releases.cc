#include "tariff/admin/releases.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/admin/diff.h"

namespace tariff {
namespace {

// The settings in `policy` that release 0.1.0 lacks.
std::vector<wire::Difference> LaterSettings(const wire::Policy& policy) {
  wire::Policy first = policy;
  first.clear_shares();
  first.clear_learning();
  first.clear_fleet_budget_lanes();
  for (wire::Policy::Region& region : *first.mutable_regions()) region.clear_budget_lanes();
  return Diff(first, policy);
}

}  // namespace

absl::Status CheckSettingsKnown(const wire::Policy& policy) {
  wire::Policy known = policy;
  known.DiscardUnknownFields();
  if (known.ByteSizeLong() == policy.ByteSizeLong()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "the stored policy has settings of a later release, which this `tariff` would leave out; upgrade it");
}

absl::Status CheckSenderKnows(const wire::ChangeRequest& request, const wire::Policy& before,
                              const wire::Policy& after) {
  // A rollback passes on a stored policy whole. A sender that states a later setting is not of 0.1.0.
  if (!request.has_apply() || request.apply().knows_settings() ||
      request.reason().starts_with(kRollbackReason) || !LaterSettings(request.apply().policy()).empty())
    return absl::OkStatus();
  const std::vector<wire::Difference> kept = LaterSettings(after);
  for (const wire::Difference& setting : LaterSettings(before)) {
    if (std::ranges::count(kept, setting.path(), &wire::Difference::path) > 0) continue;
    return absl::FailedPreconditionError(absl::StrCat(
        "this would remove ", setting.path(),
        ", which your `tariff` may be too old to show; upgrade it to the coordinators' release"));
  }
  return absl::OkStatus();
}

}  // namespace tariff
