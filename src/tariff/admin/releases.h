#pragma once

#include "absl/status/status.h"
#include "tariff/wire/admin.pb.h"

// `tariff policy apply` replaces the whole policy, so a command that is older than a setting would drop it
// unseen. This fails with FailedPrecondition instead.
namespace tariff {

// For a command: whether `policy` has only settings that this release knows.
absl::Status CheckSettingsKnown(const wire::Policy& policy);
// For a coordinator: commands from before 0.5.0 make no such check, nor say which history they have read.
absl::Status CheckSenderKnows(const wire::ChangeRequest& request);

}  // namespace tariff
