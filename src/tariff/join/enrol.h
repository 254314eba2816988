#pragma once

#include "absl/status/status.h"
#include "tariff/join/machine_folder.h"
#include "tariff/join/options.h"

namespace tariff::join {

// Fills a folder that has not joined. It waits a while for a fleet that is starting. After a failure or a
// crash it can be repeated, under the same name.
absl::Status Enrol(MachineFolder& folder, const Machine& machine, const JoinOptions& options);

// For a folder that has joined: fails if the options hold a secret, and that is another fleet's.
absl::Status CheckSameFleet(const MachineFolder& folder, const JoinOptions& options);

}  // namespace tariff::join
