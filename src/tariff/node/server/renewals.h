#pragma once

#include <filesystem>

#include "absl/status/status.h"
#include "tariff/join/machine_folder.h"

// `tariff certs` in a server's folder renews machines' keys. A machine's revocation must end those too, so
// their serial numbers go into its entry of the registry.
namespace tariff::server {

// The entries of the machines whose certificates lie in this server's folder, with those serial numbers.
join::Registry KeysIn(const join::MachineFolder& folder);

// Leaves those in a note for the server, since the keys may soon be moved away. It does nothing unless
// `certs` is a server's.
absl::Status NoteKeys(const std::filesystem::path& certs);
// Merges each note into the registry, and deletes it.
absl::Status TakeNotedKeys(join::MachineFolder& folder);

}  // namespace tariff::server
