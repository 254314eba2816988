#pragma once

#include <filesystem>
#include <functional>

#include "absl/status/status.h"
#include "tariff/join/machine_folder.h"
#include "tariff/node/server/options.h"

// `tariff server`: a small fleet's store member, coordinator, matcher and gateway.
namespace tariff::server {

// `data`, or the default if that is empty. Root's is the one that the package's unit runs from.
std::filesystem::path ServerFolder(const std::filesystem::path& data);

// Makes an empty folder that of a new fleet's first server, or of one that has joined. For any other, it
// checks that the options fit.
absl::Status Prepare(join::MachineFolder& folder, const ServerOptions& options);

// Runs the server of a prepared folder, until SIGTERM or SIGINT has drained it, a role has failed, or it is
// revoked. The caller has called SetUpProcess.
absl::Status Run(join::MachineFolder& folder, const ServerOptions& options,
                 const std::function<void()>& on_ready);

}  // namespace tariff::server
