// A fleet's only voter cannot tell from its registry that the fleet has since grown, if its folder is an old
// copy. It would then acknowledge changes that the other voters never see. So it keeps a file that states its
// own time of creation, which is false in any copy but a snapshot of the whole disk.
#pragma once

#include <filesystem>

#include "absl/status/status.h"

namespace tariff::server {

// Marks a folder that has no mark. Fails if its mark has been copied, until the operator deletes that.
absl::Status ClaimSoleVote(const std::filesystem::path& folder);

// For a fleet that has grown. A copy that is later written over the folder then makes a new file.
void DropSoleVote(const std::filesystem::path& folder);

}  // namespace tariff::server
