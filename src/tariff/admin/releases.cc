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
  if (request.sent_after() == 0 || request.has_seen()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "this `tariff` is older than 0.5.0, so it could drop settings or undo a later change; upgrade it");
}

}  // namespace tariff
