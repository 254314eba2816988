#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/mesh/role.h"

namespace tariff {

// A host's credential that is named REGION/CLASS/NAME is good for that host alone, and REGION/CLASS/any for
// the hosts of that class and region. One with another name is shared by all hosts.

// The names for REGION/CLASS/ and then NAME, NUMBER, FIRST-LAST or `any`.
absl::StatusOr<std::vector<std::string>> CredentialNames(const std::string& range);

bool IsShared(const Credential& host);
// Whether a host with this credential may introduce itself so.
bool Covers(const Credential& host, const wire::Hello& hello);

}  // namespace tariff
