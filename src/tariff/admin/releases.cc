#include "tariff/admin/releases.h"

namespace tariff {

absl::Status CheckSettingsKnown(const wire::Policy& policy) {
  wire::Policy known = policy;
  known.DiscardUnknownFields();
  if (known.ByteSizeLong() == policy.ByteSizeLong()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "the stored policy has settings of a later release, which this `tariff` would leave out; upgrade it");
}

}  // namespace tariff
