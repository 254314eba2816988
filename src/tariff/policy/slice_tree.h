#pragma once

#include <string>
#include <vector>

#include "tariff/policy/merkle_tree.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// A Merkle tree over the slices of one version, so that one signature covers them all and a host needs only
// its own. Coordinators and matchers each build it, so all releases must cut slices alike.
class SliceTree {
 public:
  using Path = MerkleTree::Path;

  explicit SliceTree(const Snapshot& whole);

  const std::string& root() const { return root_; }
  Path PathFrom(int region) const { return regions_.PathFrom(region); }
  // The root of the tree that this slice and path are from.
  static std::string RootOf(const Snapshot& slice, const Path& path);

 private:
  MerkleTree regions_;
  std::string root_;
};

}  // namespace tariff
