#pragma once

#include <optional>

#include "tariff/mesh/notary.h"
#include "tariff/policy/slice_tree.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Routers pass versions to each other and to hosts, but must not be able to make one up.
//
// 1. A coordinator or relay signs each version that it passes down: the digest of its packing, and the root
// of
//    its slices. These two roles take versions only from coordinators, whose links are proof enough.
// 2. A router or host takes a version only with such a signature. A router passes it on with the version, and
//    a matcher adds the path from its slice to the root.
// 3. A version may outlast its signer's certificate. So routers say in their beats when that was issued, and
// a
//    peer that has the same version under a later one sends them its signature.
class Signatures {
 public:
  // Without a notary, nothing is signed or checked.
  Signatures(Notary* notary, wire::Hello::Kind kind) : notary_(notary), kind_(kind) {}

  // Whether this node may take it.
  absl::Status Check(const Snapshot& offered) const;
  // The node's own version has risen.
  void Adopt(SnapshotPtr own);
  // As it is to be passed down. From a router, `state` is its own version or a slice of that.
  SnapshotPtr Signed(const SnapshotPtr& state);

  // For a peer that is no host. `state` is what it would be sent if it were behind, or null.
  void FillBeat(const wire::Beat& peers, const SnapshotPtr& state, wire::Beat& beat);
  void OnBeat(const wire::Beat& beat);

 private:
  bool signs() const { return kind_ == wire::Hello::COORDINATOR || kind_ == wire::Hello::RELAY; }
  bool is_router() const { return kind_ == wire::Hello::MATCHER || kind_ == wire::Hello::GATEWAY; }
  int64_t Issued(const wire::Signature& signature) const {
    return notary_->Issued(signature.signer()).value_or(0);
  }
  absl::Status Verify(const Snapshot& state, const wire::Signature& signature) const;
  SnapshotPtr Sign(const SnapshotPtr& whole);
  SnapshotPtr Prove(const SnapshotPtr& slice);

  Notary* notary_;
  wire::Hello::Kind kind_;
  // With the best signature so far, and its slices once they are needed.
  SnapshotPtr own_;
  std::optional<SliceTree> tree_;
  // The last state that was signed or proved here, before and after.
  SnapshotPtr bare_;
  SnapshotPtr signed_;
};

}  // namespace tariff
