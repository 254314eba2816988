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
  // Null if there is none. A damaged one is logged.
  SnapshotPtr Load(uint64_t fleet) const;
  // The last one that it has saved under the same prefix and any of its authorities, or 0.
  uint64_t LastFleet() const;

 private:
  void DeleteDrafts() const;
  std::vector<std::filesystem::path> FleetFiles() const;
  std::filesystem::path FileOf(uint64_t fleet) const;

  std::filesystem::path folder_;
  std::string coordinator_;
  StoreAccess store_;
};

}  // namespace tariff::store
