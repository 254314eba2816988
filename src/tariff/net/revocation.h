#pragma once

#include <openssl/types.h>

#include <filesystem>

#include "absl/status/status.h"

namespace tariff {

// Revocation lists lie in the authority's own file, so they reach a node as the authority does.

// Appends a list that names `certificate` to ca.crt in `folder`, signed with ca.key.
absl::Status Revoke(const std::filesystem::path& folder, const std::filesystem::path& certificate);

// Makes `trusted` refuse every certificate, an intermediate one too, that one of its lists names. Lists add
// up and never lapse. They are believed for where they lie, as the authorities beside them are.
void HeedRevocations(X509_STORE* trusted);

}  // namespace tariff
