#pragma once

#include "absl/status/status.h"
#include "tariff/wire/admin.pb.h"

// `tariff policy apply` replaces the whole policy, so a command that is older than a setting would drop it
// unseen. These fail with FailedPrecondition instead.
namespace tariff {

// For a command: whether `policy` has only settings that this release knows.
absl::Status CheckSettingsKnown(const wire::Policy& policy);

// For a coordinator: whether the request turns `before` into `after` without dropping settings that its
// sender may not know.
absl::Status CheckSenderKnows(const wire::ChangeRequest& request, const wire::Policy& before,
                              const wire::Policy& after);

// How the reason of every release's rollback begins.
inline constexpr const char* kRollbackReason = "rollback to version ";

}  // namespace tariff
