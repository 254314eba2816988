#include "tariff/policy/slice_tree.h"

#include "absl/strings/str_cat.h"
#include "tariff/policy/digest.h"

namespace tariff {
namespace {

std::string LeafOf(const Snapshot& state, int region) {
  std::string pools;
  for (const wire::PlannedPool& pool : state.plan().regions(region).pools()) {
    absl::StrAppend(&pools, pool.pool(), "=", pool.hosts(), " ");
    if (pool.company() != 0) absl::StrAppend(&pools, "with ", pool.company(), "=", pool.company_hosts(), " ");
  }
  return Digest({"region", state.policy().regions(region).name(), pools});
}

std::vector<std::string> LeavesOf(const Snapshot& whole) {
  std::vector<std::string> leaves(whole.policy().regions_size());
  for (int region = 0; region < std::ssize(leaves); ++region) leaves[region] = LeafOf(whole, region);
  return leaves;
}

// Adds what all slices share, which is everything but their leaf.
std::string Crown(const Snapshot& slice, const std::string& leaves) {
  wire::State shared = slice.state();
  shared.mutable_plan()->mutable_regions(static_cast<int>(shared.slice_region()))->clear_pools();
  shared.clear_slice_region();
  return Digest({"slices", SerializeInOrder(shared), leaves});
}

}  // namespace

SliceTree::SliceTree(const Snapshot& whole)
    : regions_(LeavesOf(whole)), root_(Crown(*whole.SliceFor(0), regions_.root())) {}

std::string SliceTree::RootOf(const Snapshot& slice, const Path& path) {
  return Crown(slice,
               MerkleTree::RootOf(LeafOf(slice, static_cast<int>(slice.state().slice_region())), path));
}

}  // namespace tariff
