#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tariff/policy/snapshot.h"
#include "tariff/store/access.h"

namespace tariff::store {

// A coordinator's last version, on its own disk. Without it, a store that goes back while every node restarts
// looks like one that never had that version.
class LastVersion {
 public:
  // Fails if `folder` cannot be written. If it is empty, systemd's state directory is used, or else the
  // user's.
  static absl::StatusOr<LastVersion> Open(const std::filesystem::path& folder, const std::string& coordinator,
                                          const StoreAccess& store);

  // It blocks, and any one thread at a time may call it.
  absl::Status Save(const Snapshot& version) const;
  // Null if there is none. It fails if the file is damaged or cannot be read.
  absl::StatusOr<SnapshotPtr> Load(uint64_t fleet) const;
  // That of the last fleet that it has saved under the same prefix and any of its authorities.
  absl::StatusOr<SnapshotPtr> LoadLast() const;
  // Keeps a file that cannot be loaded as `*.damaged`, out of the way of the next save.
  void SetAsideIfDamaged(uint64_t fleet) const;
  // The folder for its copy of that fleet's history and models.
  std::filesystem::path ArchiveOf(uint64_t fleet) const {
    return FileOf(fleet).replace_extension(".archive");
  }

 private:
  void DeleteDrafts() const;
  std::vector<std::filesystem::path> FleetFiles() const;
  std::vector<std::filesystem::path> FilesNamed(const std::string& part) const;
  std::string FileEnding() const;
  std::filesystem::path FileOf(uint64_t fleet) const;

  std::filesystem::path folder_;
  std::string coordinator_;
  StoreAccess store_;
};

}  // namespace tariff::store
