#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// A matcher that confirms a version for silent hosts promises never to feed them under an older one, and
// their allowance is lent on the strength of it. Its neighbours remember that for its successor, which may
// feed hosts without the store once it is as new as a group of witnesses: a coordinator, and a quarter of the
// cell's hosts whose memo from the matcher's seat names it, all vouching for their own versions. So a matcher
// confirms a version only when no such group could be made up of nodes that lack it.
class Witnesses {
 public:
  Witnesses(std::string cell, const std::vector<std::string>& coordinators);

  void Adopt(const Snapshot& snapshot);
  // From a host or a coordinator.
  void OnBeatFrom(const Peer& peer);
  void OnBeatTo(const Peer& host, wire::Beat& beat) const;
  // Names just the `linked` coordinators in the memo, so that one that is down holds up no lending.
  // Under a tight budget it names none, since lending cannot wait for one that fails along with the hosts.
  // Only for a matcher that has read the store. `id` is new each time.
  void Review(uint64_t id, const std::vector<Peer*>& linked);

  // Whether a group is among `peers`, and has nothing newer than the adopted version.
  bool Vouch(const std::vector<Peer*>& peers) const;
  // The newest version that no group lacks.
  Version Confirmable();
  // Whether the host has said that it had nothing newer, in any life, than the adopted version.
  bool KnowsPastOf(const Peer& host) const;

 private:
  struct Host {
    Version version{};
    bool vouched = false;
    uint64_t memo_id = 0;
  };
  struct Coordinator {
    Version version{};
    // A quarter of the hosts may have a memo that names it.
    bool counts = true;
  };

  // The newest version that some host has in every quarter of them.
  Version InEveryQuarter() const;
  size_t Quarter() const { return (hosts_.size() + 3) / 4; }

  std::string cell_;
  // By address, and by name.
  std::map<std::string, Coordinator> coordinators_;
  absl::flat_hash_map<std::string, Host> hosts_;
  Version version_{};
  bool tight_ = false;
  // A successor on an old version counts the hosts that the cell had then. From this version on, it has
  // had the present ones for certain.
  Version regrouped_{};
  std::optional<uint64_t> last_change_;
  wire::Memo memo_;
  // No group lacks it.
  Version witnessed_{1};
};

}  // namespace tariff
