#pragma once

#include <filesystem>
#include <optional>

#include "absl/status/status.h"
#include "tariff/node/server/standing.h"

// A server's mark is a file that states its own time of creation. That is false in any copy of the folder but
// a snapshot of the disk. The file is `sole-voter` on the only voter, and otherwise `mark`.
namespace tariff::server {

// One that cannot be read counts as a copy.
std::optional<Mark> ReadMark(const std::filesystem::path& folder);
// Any but an old one is a new file each time, so that an earlier copy is false even if it is written over
// this one. An old one needs no room on the disk.
absl::Status WriteMark(const std::filesystem::path& folder, Mark mark, bool sole_voter);

}  // namespace tariff::server
