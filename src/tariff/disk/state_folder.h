#pragma once

#include <filesystem>
#include <string>

namespace tariff {

// Where a daemon keeps data if it is given no folder: its systemd unit's, or else `part` of the user's. Empty
// if the environment names neither.
std::filesystem::path StateFolder(const std::string& part = "");

}  // namespace tariff
