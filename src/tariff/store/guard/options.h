#pragma once

#include <filesystem>
#include <string>

#include "tariff/net/tls.h"
#include "tariff/store/access.h"

namespace tariff::store {

struct GuardOptions {
  // Its certificates' folder also holds store.crt and store.key.
  StoreAccess access;
  // This member, as `access` lists it.
  std::string listen;
  std::filesystem::path data;
  // The IP address to listen on. By default, the one of this machine that `listen` stands for.
  std::string bind = {};
  // May make an empty store, if every member has this set and an empty disk.
  bool may_create = false;
  int election_ms = 600;
  int quota_mb = 1024;
  // These are found at the start. The N of etcd 3.N, and store.crt with its key.
  int etcd_release = 4;
  TlsPtr credential = {};
  // What the servers read.
  std::string authority_file = {}, certificate_file = {}, key_file = {};
};

// IP:PORT, for complete options.
std::string BoundAddress(const GuardOptions& options);
// Checks the options, sorts the members, makes paths absolute and finds the addresses to use.
absl::StatusOr<GuardOptions> Complete(GuardOptions options);

}  // namespace tariff::store
