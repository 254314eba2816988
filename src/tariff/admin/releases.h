#pragma once

#include "absl/status/status.h"
#include "tariff/wire/admin.pb.h"

// `tariff policy apply` replaces the whole policy, so a command that is older than a setting would drop it
// unseen. This fails with FailedPrecondition instead.
namespace tariff {

// For a command: whether `policy` has only settings that this release knows.
absl::Status CheckSettingsKnown(const wire::Policy& policy);

// How the reason of every release's rollback begins.
inline constexpr const char* kRollbackReason = "rollback to version ";

}  // namespace tariff
