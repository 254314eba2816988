#include "tariff/store/last_change.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdlib>

#include "absl/strings/str_cat.h"
#include "tariff/disk/files.h"
#include "tariff/store/checksum.h"
#include "tariff/store/schema.h"
#include "tariff/store/seal.h"

namespace tariff::store {
namespace {

namespace fs = std::filesystem;

fs::path Variable(const char* name) {
  const char* value = secure_getenv(name);
  return value != nullptr ? value : "";
}

fs::path DefaultFolder(const StoreAccess& store) {
  if (fs::path own = Variable("STATE_DIRECTORY"); !own.empty() || store.prefix.empty()) return own;
  const fs::path state = Variable("XDG_STATE_HOME");
  return (state.empty() ? Variable("HOME") / ".local/state" : state) / "tariff";
}

}  // namespace

absl::StatusOr<LastChange> LastChange::Open(const fs::path& folder, const std::string& coordinator,
                                            const StoreAccess& store) {
  LastChange disk;
  disk.folder_ = folder.empty() ? DefaultFolder(store) : folder;
  disk.coordinator_ = coordinator;
  disk.store_ = store;
  if (disk.folder_.empty()) return disk;
  std::error_code error;
  fs::create_directories(disk.folder_, error);
  if (!error && access(disk.folder_.c_str(), W_OK) != 0) error.assign(errno, std::generic_category());
  if (!error) return disk;
  const std::string why = absl::StrCat("cannot write to ", disk.folder_.string(), ": ", error.message());
  if (!folder.empty()) return absl::InvalidArgumentError("--data: " + why);
  spdlog::warn("{}; give --data a folder, or a change that etcd loses may go unnoticed", why);
  return LastChange();
}

// Coordinators of several fleets may share the folder, and a name may hold any character.
fs::path LastChange::FileOf(uint64_t fleet) const {
  return folder_ / absl::StrCat(absl::Hex(fleet, absl::kZeroPad16), "-",
                                absl::Hex(Checksum(coordinator_), absl::kZeroPad8), ".version");
}

fs::path LastChange::FleetFile() const {
  const std::string place =
      absl::StrCat(coordinator_, "\n", store_.prefix, "\n", ReadFile(store_.certs / "ca.crt").value_or(""));
  return folder_ / absl::StrCat(absl::Hex(Checksum(place), absl::kZeroPad8), ".fleet");
}

uint64_t LastChange::LastFleet() const {
  return folder_.empty() ? 0 : NumberIn(ReadFile(FleetFile()).value_or(""), "").value_or(0);
}

void LastChange::Save(const Snapshot& version) const {
  if (folder_.empty()) return;
  const uint64_t fleet = version.state().fleet();
  absl::Status written = WriteDurably(FileOf(fleet), Sealed(version.Record(), Number(version.version())));
  if (written.ok() && LastFleet() != fleet) written = WriteDurably(FleetFile(), Digits(fleet));
  if (!written.ok()) spdlog::error("the last change is not saved: {}", std::string(written.message()));
}

SnapshotPtr LastChange::Load(uint64_t fleet) const {
  if (folder_.empty()) return nullptr;
  const absl::StatusOr<std::string> bytes = ReadFile(FileOf(fleet));
  const absl::StatusOr<SnapshotPtr> saved = bytes.ok() ? ParseStored(*bytes) : bytes.status();
  if (!saved.ok() && !absl::IsNotFound(saved.status()))
    spdlog::error("{} cannot be used: {}", FileOf(fleet).string(), std::string(saved.status().message()));
  return saved.value_or(nullptr);
}

}  // namespace tariff::store
