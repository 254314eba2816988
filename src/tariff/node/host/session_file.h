#pragma once

#include <filesystem>
#include <memory>

#include "tariff/budget/session_memory.h"
#include "tariff/host/host.h"

namespace tariff {

// A folder in the machine's memory: the service's own under systemd, or else one for this user.
std::filesystem::path SessionFolder();

// Keeps a host's session in a file of that folder, which is locked for as long as the process runs. It takes
// over the file of an ended process with the same settings, if there is one. Nothing is made before there is
// a session to keep.
std::shared_ptr<budget::SessionMemory> OpenSessionFile(std::filesystem::path folder, const HostConfig& host);
// Keeps its version in another, which all of that host's processes share.
std::shared_ptr<VersionMemory> OpenVersionFile(std::filesystem::path folder, const HostConfig& host);

}  // namespace tariff
