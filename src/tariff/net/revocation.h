#pragma once

#include <openssl/types.h>

#include <filesystem>

#include "absl/status/status.h"

namespace tariff {

// Revocation lists lie in the authority's own file, so they reach a node as the authority does. Stock
// software reads that file too, and the JDK takes no PEM block there but certificates. So each of Tariff's
// lists is a line between the blocks, where RFC 7468 allows any text.

// Adds a list that names `certificate` to ca.crt in `folder`, signed with ca.key. That key's lists in PEM
// become lines too.
absl::Status Revoke(const std::filesystem::path& folder, const std::filesystem::path& certificate);

// Makes `trusted` refuse every certificate, an intermediate one too, that one of the lists in `file` names.
// It has already loaded those in PEM. Lists add up and never lapse. They are believed for where they lie, as
// the authorities beside them are.
absl::Status HeedRevocations(const std::filesystem::path& file, X509_STORE* trusted);

}  // namespace tariff
