#pragma once

#include <filesystem>
#include <string>

#include "absl/status/statusor.h"
#include "tariff/disk/descriptor.h"

namespace tariff {

// Keeps any other host of this machine and fleet from taking `name` while the result is open. It waits a
// moment for a predecessor that is ending. The authority in `certs` tells fleets apart.
absl::StatusOr<Descriptor> LockDefaultName(const std::string& name, const std::filesystem::path& certs);

}  // namespace tariff
