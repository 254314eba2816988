#pragma once

#include <functional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/join/machine_folder.h"
#include "tariff/store/rpc.h"
#include "tariff/wire/policy.pb.h"

namespace tariff::server {

// The store's copy of the registry, through which changes take turns. It is always merged with this server's,
// so a store that has gone back loses nothing. Each call blocks, and all are for one thread.
class StoredRegistry {
 public:
  using Edit = std::function<absl::Status(join::Registry&)>;

  explicit StoredRegistry(join::MachineFolder& folder);

  // `edit` may run several times, and also on its own result. Unavailable means that nothing changed, and
  // Unknown that it may have. On success the folder has the change too.
  absl::Status Change(const Edit& edit);
  // Brings both copies up to date, if either has changed, and if this member has a quorum.
  void Sync(const std::string& member, const Edit& edit);
  // The policy of the store's newest version.
  absl::StatusOr<wire::Policy> ReadPolicy();

 private:
  absl::Status Attempt(const std::string& url, const Edit& edit, bool& sent);

  join::MachineFolder& folder_;
  store::Rpc rpc_;
  // Of the store's copy, as it was last read.
  int64_t revision_ = -1;
  std::string digest_;
};

// What to tell an operator when these cannot make a change.
std::string NoMajority(const std::vector<join::Machine>& voters);

}  // namespace tariff::server
