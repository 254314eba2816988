#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Lets a restarted matcher feed hosts though nobody can give it a read. While no budget is divided, its seat
// keeps *pledging* to each host that it will settle no version which most of the cell's hosts lack. So a
// successor that is as new as most hosts, each with a running pledge, has every version that was settled.
// model/README.md has the argument.
class Pledges {
 public:
  // How long both matchers may be away, and how long a cell that loses most of its hosts settles nothing.
  static constexpr Duration kLength = std::chrono::seconds(10);

  void Start(Time now);
  // `cell` is absent if the cell has left the policy.
  void Adopt(const Snapshot& snapshot, std::optional<int> cell);
  // The matcher has every version that its predecessors had.
  void OnRead() { read_change_ = read_change_.value_or(change_); }
  // After a host's hello or beat.
  void OnHost(const Peer& host);

  // Only a matcher that may feed hosts pledges.
  void Give(Time now, const Peer& host, wire::Beat& beat);
  // The newest version that the seat's pledges let it settle. It never falls.
  Version Settleable(Time now);
  // Whether the hosts among these peers show that the matcher has every settled version.
  bool AreWitnesses(const std::vector<Peer*>& peers) const;

 private:
  // By host, when the pledges end that were given under one operator's change, and so to one list of hosts.
  using Ends = absl::flat_hash_map<std::string, Time>;

  Version StatedBy(const std::string& host) const;
  // The oldest version on which these hosts could let a successor feed them, if there is one.
  std::optional<Version> Least(Time now, const Ends& ends) const;
  // Whether no predecessor's pledge from before that change still binds.
  bool KnowsPledgesUpTo(Time now, uint64_t change) const;
  void ForgetVoid(Time now);

  Version version_{};
  uint64_t change_ = 0;
  std::optional<uint64_t> read_change_;
  // The latest that a host has a pledge of this seat for. Nothing comes before the first policy.
  uint64_t pledged_change_ = 1;
  Time inherited_until_;
  bool hands_over_ = false;
  // By host, the version that it last stated.
  absl::flat_hash_map<std::string, Version> stated_;
  std::vector<std::string> hosts_;
  std::map<uint64_t, Ends> ends_;
  Version settleable_{};
};

}  // namespace tariff
