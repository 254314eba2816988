#include "tariff/node/server/renewals.h"

#include <sys/stat.h>

#include <algorithm>
#include <string>
#include <vector>

#include "tariff/disk/files.h"
#include "tariff/net/revocation.h"
#include "tariff/node/server/authority.h"

namespace tariff::server {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNoteEnding = ".issued";

std::vector<fs::path> CertificatesOf(const Machine& machine, const join::MachineFolder& folder,
                                     const std::string& region) {
  if (machine.kind() == Machine::HOST)
    return {folder.certs() / "host" / KeyNameOf(machine, region) / "host.crt"};
  if (machine.id() != folder.identity().machine().id()) return {};
  std::vector<fs::path> files;
  files.reserve(kRevocable.size());
  for (const std::string name : kRevocable) files.push_back(folder.certs() / (name + ".crt"));
  return files;
}

}  // namespace

Registry KeysIn(const join::MachineFolder& folder) {
  const Registry registry = folder.registry();
  Registry keys;
  for (Machine machine : registry.machines()) {
    if (machine.revoked()) continue;
    const int before = machine.serials_size();
    for (const fs::path& file : CertificatesOf(machine, folder, registry.region())) {
      const std::string serial = SerialOf(ReadFile(file).value_or(""));
      if (!serial.empty() && std::ranges::count(machine.serials(), serial) == 0) machine.add_serials(serial);
    }
    if (machine.serials_size() > before) *keys.add_machines() = std::move(machine);
  }
  return keys;
}

absl::Status NoteKeys(const fs::path& certs) {
  std::error_code ignored;
  if (!fs::exists(certs / join::kAuthorityFile, ignored)) return absl::OkStatus();
  const auto folder = join::MachineFolder::Inspect(certs / "..");
  if (!folder.ok()) return folder.status();
  const std::string note = KeysIn(**folder).SerializeAsString();
  if (note.empty()) return absl::OkStatus();
  const fs::path file = certs / (join::Sha256(note) + kNoteEnding);
  absl::Status written = WriteDurably(file, note);
  // The server may run as another user.
  if (written.ok()) chmod(file.c_str(), S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH);
  return written;
}

absl::Status TakeNotedKeys(join::MachineFolder& folder) {
  absl::Status taken;
  std::error_code error;
  for (fs::directory_iterator entry(folder.certs(), error); !error && entry != end(entry);
       entry.increment(error)) {
    const fs::path& file = entry->path();
    if (file.extension() != kNoteEnding) continue;
    const absl::StatusOr<std::string> note = ReadFile(file);
    absl::Status merged = note.status();
    Registry keys;
    if (merged.ok() && (file.stem() != join::Sha256(*note) || !keys.ParseFromString(*note)))
      merged = absl::DataLossError(file.string() + " is damaged; revoke renewed keys with `tariff certs`");
    if (merged.ok()) merged = folder.Merge(keys);
    if (merged.ok()) fs::remove(file, error);
    taken.Update(merged);
  }
  return taken;
}

}  // namespace tariff::server
