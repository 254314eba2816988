#include "tariff/policy/slice_tree.h"

#include <algorithm>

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

// Either way round, so a path need not say on which side it runs.
std::string Join(const std::string& one, const std::string& other) {
  return Digest({"pair", std::min(one, other), std::max(one, other)});
}

// Adds what all slices share, which is everything but their leaf.
std::string Crown(const Snapshot& slice, const std::string& leaves) {
  wire::State shared = slice.state();
  shared.mutable_plan()->mutable_regions(static_cast<int>(shared.slice_region()))->clear_pools();
  shared.clear_slice_region();
  return Digest({"slices", SerializeInOrder(shared), leaves});
}

}  // namespace

SliceTree::SliceTree(const Snapshot& whole) {
  const int regions = whole.policy().regions_size();
  std::vector<std::string> level;
  level.reserve(regions);
  for (int region = 0; region < regions; ++region) level.push_back(LeafOf(whole, region));
  while (level.size() > 1) {
    const std::vector<std::string>& below = levels_.emplace_back(std::exchange(level, {}));
    for (size_t at = 0; at < below.size(); at += 2)
      level.push_back(at + 1 < below.size() ? Join(below[at], below[at + 1]) : below[at]);
  }
  root_ = Crown(*whole.SliceFor(0), level.front());
}

SliceTree::Path SliceTree::PathFrom(int region) const {
  Path path;
  for (auto at = static_cast<size_t>(region); const std::vector<std::string>& level : levels_) {
    if ((at ^ 1) < level.size()) *path.Add() = level[at ^ 1];
    at /= 2;
  }
  return path;
}

std::string SliceTree::RootOf(const Snapshot& slice, const Path& path) {
  std::string leaves = LeafOf(slice, static_cast<int>(slice.state().slice_region()));
  for (const std::string& neighbour : path) leaves = Join(leaves, neighbour);
  return Crown(slice, leaves);
}

}  // namespace tariff
