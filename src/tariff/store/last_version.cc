#include "tariff/store/last_version.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "tariff/disk/files.h"
#include "tariff/disk/state_folder.h"
#include "tariff/store/checksum.h"
#include "tariff/store/schema.h"
#include "tariff/store/seal.h"

namespace tariff::store {
namespace {

namespace fs = std::filesystem;

// The file may also hold comments and revocations, and has two authorities while one replaces the other.
std::vector<std::string> Authorities(const fs::path& file) {
  const std::vector<std::string> parts = absl::StrSplit(ReadFile(file).value_or(""), "-----");
  std::vector<std::string> authorities;
  for (size_t part = 1; part < parts.size(); ++part) {
    if (parts[part - 1] == "BEGIN CERTIFICATE")
      std::erase_if(authorities.emplace_back(parts[part]), absl::ascii_isspace);
  }
  return authorities;
}

}  // namespace

absl::StatusOr<LastVersion> LastVersion::Open(const fs::path& folder, const std::string& coordinator,
                                              const StoreAccess& store) {
  LastVersion disk;
  disk.folder_ = folder.empty() ? StateFolder() : folder;
  disk.coordinator_ = coordinator;
  disk.store_ = store;
  if (disk.folder_.empty()) return absl::InvalidArgumentError("HOME is not set; give --data a folder");
  std::error_code error;
  fs::create_directories(disk.folder_, error);
  if (!error && access(disk.folder_.c_str(), W_OK) != 0) error.assign(errno, std::generic_category());
  if (!error) {
    disk.DeleteDrafts();
    return disk;
  }
  const std::string why = absl::StrCat("cannot write to ", disk.folder_.string(), ": ", error.message());
  if (!folder.empty()) return absl::InvalidArgumentError("--data: " + why);
  // One that has turned read-only may hold the only copy of a change.
  if (disk.LastFleet() != 0) return disk;
  return absl::InvalidArgumentError(why + "; give --data a folder");
}

// Coordinators of several fleets may share the folder, and a name may hold any character.
fs::path LastVersion::FileOf(uint64_t fleet) const {
  return folder_ / absl::StrCat(absl::Hex(fleet, absl::kZeroPad16), "-",
                                absl::Hex(Checksum(coordinator_), absl::kZeroPad8), ".version");
}

std::vector<fs::path> LastVersion::FleetFiles() const {
  std::vector<fs::path> files;
  for (const std::string& authority : Authorities(store_.certs / "ca.crt")) {
    const uint32_t place = Checksum(absl::StrCat(coordinator_, "\n", store_.prefix, "\n", authority));
    files.push_back(folder_ / absl::StrCat(absl::Hex(place, absl::kZeroPad8), ".fleet"));
  }
  return files;
}

// A process that ends during a save leaves one.
void LastVersion::DeleteDrafts() const {
  const std::string draft = FileOf(LastFleet()).string() + ".";
  std::error_code error;
  for (fs::directory_iterator file(folder_, error); !error && file != end(file); file.increment(error)) {
    if (file->path().string().starts_with(draft)) unlink(file->path().c_str());
  }
}

uint64_t LastVersion::LastFleet() const {
  for (const fs::path& file : FleetFiles()) {
    if (const auto fleet = NumberIn(ReadFile(file).value_or(""), "")) return *fleet;
  }
  return 0;
}

absl::Status LastVersion::Save(const Snapshot& version) const {
  const uint64_t fleet = version.state().fleet();
  absl::Status written = WriteDurably(FileOf(fleet), Sealed(version.Record(), Number(version.version())));
  for (const fs::path& file : FleetFiles()) {
    if (written.ok() && ReadFile(file).value_or("") != Digits(fleet))
      written = WriteDurably(file, Digits(fleet));
  }
  return written;
}

SnapshotPtr LastVersion::Load(uint64_t fleet) const {
  const absl::StatusOr<std::string> bytes = ReadFile(FileOf(fleet));
  const absl::StatusOr<SnapshotPtr> saved = bytes.ok() ? ParseStored(*bytes) : bytes.status();
  if (!saved.ok() && !absl::IsNotFound(saved.status()))
    spdlog::error("{} cannot be used: {}", FileOf(fleet).string(), std::string(saved.status().message()));
  return saved.value_or(nullptr);
}

}  // namespace tariff::store
