#pragma once

#include "absl/status/status.h"
#include "tariff/join/registry.h"

// Invariant: PermissionDenied leaves the code that joins and admits machines only as the fleet's own refusal.
// A machine exits with 7 for it, and its unit leaves it down. A disk's EROFS and EACCES have that code too.
namespace tariff::join {

// The fleet does not take this machine, and asking again will not help.
absl::Status Refusal(absl::string_view why);
// What a revoked machine is told.
absl::Status Revoked(const Machine& machine);
// Whether a server's answer is that one.
bool IsRevocation(const absl::Status& answer);
// The same status, but with another code if it is a PermissionDenied that Refusal did not make.
absl::Status DeniedOnlyIfRefused(const absl::Status& status);

}  // namespace tariff::join
