#include "tariff/admin/releases.h"

namespace tariff {

absl::Status CheckSettingsKnown(const wire::Policy& policy) {
  wire::Policy known = policy;
  known.DiscardUnknownFields();
  if (known.ByteSizeLong() == policy.ByteSizeLong()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "the stored policy has settings of a later release, which this `tariff` would leave out; upgrade it");
}

absl::Status CheckSenderKnows(const wire::ChangeRequest& request) {
  // Every release's command names the version that it has read. The earlier ones do not name its history.
  const bool is_earlier = request.sent_after() != 0 && !request.has_seen();
  if (!is_earlier || !(request.has_apply() || request.has_apply_product())) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "this `tariff` is older than the coordinators, so its `apply` or `rollback` could drop settings; "
      "upgrade it");
}

}  // namespace tariff
