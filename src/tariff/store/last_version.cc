#include "tariff/store/last_version.h"

#include <unistd.h>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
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

absl::StatusOr<SnapshotPtr> LoadFile(const fs::path& file) {
  const absl::StatusOr<std::string> bytes = ReadFile(file);
  if (absl::IsNotFound(bytes.status())) return SnapshotPtr();
  if (!bytes.ok()) return bytes.status();
  absl::StatusOr<SnapshotPtr> saved = ParseStored(*bytes);
  if (saved.ok()) return saved;
  return absl::DataLossError(absl::StrCat(file.string(), " cannot be used: ", saved.status().message()));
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
  if (!disk.FilesNamed(disk.FileEnding()).empty()) return disk;
  return absl::InvalidArgumentError(why + "; give --data a folder");
}

// Coordinators of several fleets may share the folder, and a name may hold any character.
std::string LastVersion::FileEnding() const {
  return absl::StrCat("-", absl::Hex(Checksum(coordinator_), absl::kZeroPad8), ".version");
}

fs::path LastVersion::FileOf(uint64_t fleet) const {
  return folder_ / absl::StrCat(absl::Hex(fleet, absl::kZeroPad16), FileEnding());
}

std::vector<fs::path> LastVersion::FilesNamed(const std::string& part) const {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator file(folder_, error); !error && file != end(file); file.increment(error)) {
    if (absl::StrContains(file->path().filename().string(), part)) files.push_back(file->path());
  }
  return files;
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
  const SnapshotPtr last = LoadLast().value_or(nullptr);
  if (!last) return;
  for (const fs::path& draft : FilesNamed(FileOf(last->state().fleet()).filename().string() + "."))
    unlink(draft.c_str());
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

absl::StatusOr<SnapshotPtr> LastVersion::Load(uint64_t fleet) const { return LoadFile(FileOf(fleet)); }

absl::StatusOr<SnapshotPtr> LastVersion::LoadLast() const {
  for (const fs::path& file : FleetFiles()) {
    const absl::StatusOr<std::string> digits = ReadFile(file);
    if (absl::IsNotFound(digits.status())) continue;
    absl::StatusOr<SnapshotPtr> saved = Load(NumberIn(digits.value_or(""), "").value_or(0));
    if (!saved.ok() || *saved) return saved;
    // The file names no version, so it is damaged. With one version in the folder, it can only have meant
    // that.
    std::vector<fs::path> versions = FilesNamed(FileEnding());
    std::erase_if(versions, [](const fs::path& one) { return one.extension() != ".version"; });
    if (versions.size() == 1) return LoadFile(versions.front());
    if (!versions.empty()) return absl::DataLossError(file.string() + " is damaged, or cannot be read");
  }
  return SnapshotPtr();
}

void LastVersion::SetAsideIfDamaged(uint64_t fleet) const {
  std::error_code ignored;
  if (!Load(fleet).ok()) fs::rename(FileOf(fleet), FileOf(fleet).replace_extension(".damaged"), ignored);
}

}  // namespace tariff::store
