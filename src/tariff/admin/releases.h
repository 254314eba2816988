#pragma once

#include "absl/status/status.h"
#include "tariff/wire/admin.pb.h"

// `tariff policy apply` replaces the whole policy, so a command that is older than a setting would drop it
// unseen. This fails with FailedPrecondition instead.
namespace tariff {

// For a command: whether `policy` has only settings that this release knows.
absl::Status CheckSettingsKnown(const wire::Policy& policy);
// For a command: a coordinator of 0.4.0 would drop the drains that no cell lists, so an apply takes them
// along.
void CarryUnlistedDrains(const wire::Policy& current, wire::ChangeRequest::Apply& apply);
// For a coordinator: whether the command that sends a whole policy or table has made that check.
absl::Status CheckSenderKnows(const wire::ChangeRequest& request);

}  // namespace tariff
