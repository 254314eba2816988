#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

inline constexpr uint8_t kSliceFrame = 0x11;
inline constexpr uint8_t kStateFrame = 0x12;

// Each version crosses every link between routers, ahead of the requests that wait there. So a whole state
// travels packed, without the tables if the peer has those, and a node unpacks it only once. A host's slice
// is small enough as it is, once it too leaves out the products that the peer has.
class StateFrames {
 public:
  // `peer_tables` is the digest of the tables that the link's other end has, or 0. These keep it up to date.
  void Append(std::string& out, const SnapshotPtr& snapshot, uint64_t& peer_tables);
  // `type` is one of the two above. It fails if the tables are missing here after all, which takes several
  // changes of them that the link missed. A new link then starts afresh.
  absl::StatusOr<SnapshotPtr> Read(uint8_t type, std::string_view body, uint64_t& peer_tables);
  // For what was read, once the node has taken it. Later states are unpacked with its tables, and it is easy
  // to make false ones with the same digest.
  void Remember(const SnapshotPtr& snapshot);
  // What to tell a new peer.
  uint64_t own_tables() const { return recent_.empty() ? 0 : recent_.front()->packing().tables_digest(); }

 private:
  // The latest first: two versions, since copies of one keep coming while the next follows, and then only
  // those with other tables.
  std::deque<SnapshotPtr> recent_;
  // Likewise, the latest with each set of products.
  std::deque<SnapshotPtr> slices_;
};

}  // namespace tariff
