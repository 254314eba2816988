#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <utility>

#include "absl/status/status.h"
#include "tariff/join/registry.h"

namespace tariff::server {

// A fleet's only voter cannot tell from its registry that the fleet has since grown, if its folder is old. It
// would then acknowledge changes that the other voters never see. So it waits on any sign of that:
// - Its mark, a file that states its own time of creation, is false, as in any copy but a snapshot of the
// disk.
// - A host has shown it the proof of the fleet's growth.
// - It has yet to hear another server of its registry, which may be a voter by now.
// An operator overrules these by deleting the mark.
class SoleVote {
 public:
  SoleVote(std::filesystem::path folder, std::string id) : folder_(std::move(folder)), id_(std::move(id)) {}

  // Fails while the server must run no roles. `running` has the ids of the other servers that answer.
  absl::Status Check(const join::Registry& registry, const std::set<std::string>& running);

 private:
  const std::filesystem::path folder_;
  const std::string id_;
  bool claimed_ = false;
  // The registry's, when it was claimed.
  std::string growth_proof_;
};

// For the folder of a new fleet.
absl::Status MarkSoleVoter(const std::filesystem::path& folder);

}  // namespace tariff::server
