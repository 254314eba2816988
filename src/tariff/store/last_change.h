#pragma once

#include <filesystem>
#include <string>

#include "tariff/policy/snapshot.h"
#include "tariff/store/access.h"

namespace tariff::store {

// The version of a coordinator's last change, on its own disk. Without it, a store that goes back while every
// node restarts looks like one that never had the change.
class LastChange {
 public:
  // Fails if `folder` cannot be written. If it is empty, systemd's state directory is used. Without that, an
  // etcd that has no guards gets the user's, and a guarded store none.
  static absl::StatusOr<LastChange> Open(const std::filesystem::path& folder, const std::string& coordinator,
                                         const StoreAccess& store);

  // Both log a failure. The store still has the change, so the coordinator goes on.
  void Save(const Snapshot& version) const;
  SnapshotPtr Load(uint64_t fleet) const;
  // The last one that it has saved under the same authority and prefix, or 0.
  uint64_t LastFleet() const;

 private:
  std::filesystem::path FleetFile() const;
  std::filesystem::path FileOf(uint64_t fleet) const;

  // Empty if nothing is kept.
  std::filesystem::path folder_;
  std::string coordinator_;
  StoreAccess store_;
};

}  // namespace tariff::store
