#pragma once

#include <optional>
#include <vector>

#include "tariff/mesh/notary.h"
#include "tariff/policy/slice_tree.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Routers pass versions to each other and to hosts, but must not be able to make one up.
//
// 1. A coordinator or relay signs each version that it passes down: the digest of its packing, and the root
//    of its slices. These two roles take versions only from coordinators, whose links are proof enough.
// 2. A router or host takes a version only with such a signature. A router passes it on with the version, and
//    a matcher adds the path from its slice to the root.
// 3. Nodes may differ in whom they trust. So a router keeps every signer's signature of its version, and
//    beats bring each to other routers once. The one whose certificate is the latest goes with the version.
// 4. Routers say in their beats when that certificate was issued, and are sent a later one's signature again.
// 5. A node that distrusts the signer of an offer says 0 there, and is sent all the others at once.
class Signatures {
 public:
  // The signatures of one version that have crossed a link.
  class Crossed {
   public:
    // Returns whether it is new.
    bool Add(Version version, const wire::Signature& signature);

   private:
    Version version_{};
    std::vector<size_t> signers_;
  };

  // Without a notary, nothing is signed or checked.
  Signatures(Notary* notary, wire::Hello::Kind kind) : notary_(notary), kind_(kind) {}

  // Whether this node may take it.
  absl::Status Check(const Snapshot& offered) const;
  absl::Status Verify(const Snapshot& state, const wire::Signature& signature) const;
  // Whether an offer that failed the check may wait for another signer's signature.
  bool MayWait(const Snapshot& offered) const;
  // The node's own version has risen.
  void Adopt(SnapshotPtr own);
  // As it is to be passed down. From a router, `state` is its own version or a slice of that.
  SnapshotPtr Signed(const SnapshotPtr& state);

  // For a peer that is no host. `state` is what it would be sent if it were behind, or null.
  void FillBeat(const wire::Beat& peers, const SnapshotPtr& state, wire::Beat& beat);
  // A signature of `state` that has not crossed the link, and now counts as having done so.
  std::optional<wire::Signature> Another(const SnapshotPtr& state, Crossed& crossed);
  // A router keeps it if it is a further signer's, for its own version. Returns whether it did.
  bool Keep(const wire::Signature& signature);
  bool OnBeat(const wire::Beat& beat) { return Keep(beat.signature()); }

 private:
  bool signs() const { return kind_ == wire::Hello::COORDINATOR || kind_ == wire::Hello::RELAY; }
  bool is_router() const { return kind_ == wire::Hello::MATCHER || kind_ == wire::Hello::GATEWAY; }
  int64_t Issued(const wire::Signature& signature) const {
    return notary_->Issued(signature.signer()).value_or(0);
  }
  SnapshotPtr Sign(const SnapshotPtr& whole);
  SnapshotPtr Prove(const SnapshotPtr& slice);

  Notary* notary_;
  wire::Hello::Kind kind_;
  // With the best signature so far, and its slices once they are needed.
  SnapshotPtr own_;
  std::optional<SliceTree> tree_;
  // A router's signatures of that version, one for each signer.
  std::vector<wire::Signature> kept_;
  // The last state that was signed or proved here, before and after.
  SnapshotPtr bare_;
  SnapshotPtr signed_;
};

}  // namespace tariff
