#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/disk/descriptor.h"

namespace tariff {

// Revocation lists lie in the authority's own file, so they reach a node as the authority does. Stock
// software reads that file too, and the JDK takes no PEM block there but certificates. So each of Tariff's
// lists is a line between the blocks, where RFC 7468 allows any text.

// Adds a list that names `certificate` to ca.crt in `folder`, signed with ca.key. That key's lists in PEM
// become lines too. A certificate that a line already names changes nothing.
absl::Status Revoke(const std::filesystem::path& folder, const std::filesystem::path& certificate);

// The serial number of a certificate in PEM, in hexadecimal. Empty if it cannot be read.
std::string SerialOf(const std::string& certificate);
// The line that would revoke the certificate of that number which ca.key has signed.
absl::StatusOr<std::string> RevocationOf(const std::filesystem::path& folder, const std::string& serial);
// The undamaged ones in the text of a ca.crt, each with its newline.
std::vector<std::string> RevocationsIn(const std::string& text);
// The rest of that text.
std::string WithoutRevocations(const std::string& text);
// The serial numbers that those name, as SerialOf gives them.
std::set<std::string> SerialsRevokedIn(const std::string& text);
// Writers of ca.crt hold this, or each would drop the others' revocations.
absl::StatusOr<Descriptor> LockRevocations(const std::filesystem::path& folder);

// For revocations that cannot be written to that ca.crt. This process heeds them as if they had been.
void KeepUnwritten(const std::filesystem::path& file, const std::vector<std::string>& lines);
std::string UnwrittenIn(const std::filesystem::path& file);

// Makes `trusted` refuse every certificate, an intermediate one too, that one of the lists in `file` names.
// It has already loaded those in PEM. Lists add up and never lapse. They are believed for where they lie, as
// the authorities beside them are.
absl::Status HeedRevocations(const std::filesystem::path& file, X509_STORE* trusted);

}  // namespace tariff
