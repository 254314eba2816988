#pragma once

#include <filesystem>
#include <string>

#include "tariff/store/access.h"

namespace tariff::store {

struct GuardOptions {
  // Its certificates' folder also holds store.crt and store.key.
  StoreAccess access;
  // This member, as `access` lists it.
  std::string listen;
  std::filesystem::path data;
  // May make an empty store, if every member has this set and an empty disk.
  bool may_create = false;
  int election_ms = 600;
  int quota_mb = 1024;
};

// Where to listen. etcd takes only an IP address, so a member that is known by name listens on all.
std::string BoundAddress(const GuardOptions& options);
// Checks the options, sorts the members, makes paths absolute and sets the source address.
absl::StatusOr<GuardOptions> Complete(GuardOptions options);

}  // namespace tariff::store
