#include "tariff/policy/slice_tree.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/policy/digest.h"

namespace tariff {
namespace {

std::string LeafOf(const Snapshot& state, int part) {
  if (!state.leased()) {
    return Digest({"cell", state.policy().cells(part).SerializeAsString(),
                   state.plan().cells(part).SerializeAsString()});
  }
  std::string pools;
  for (const wire::PlannedPool& pool : state.plan().regions(part).pools())
    absl::StrAppend(&pools, pool.pool(), "=", pool.hosts(), " ");
  return Digest({"region", state.policy().regions(part).name(), pools});
}

// Either way round, so a path need not say on which side it runs.
std::string Join(const std::string& one, const std::string& other) {
  return Digest({"pair", std::min(one, other), std::max(one, other)});
}

// Adds what all slices share, which is everything but their leaf.
std::string Crown(const Snapshot& slice, const std::string& cells) {
  wire::State shared = slice.state();
  if (slice.leased()) {
    shared.mutable_plan()->mutable_regions(static_cast<int>(shared.slice_region()))->clear_pools();
    shared.clear_slice_region();
  } else {
    shared.mutable_policy()->mutable_cells()->DeleteSubrange(0, 1);
    shared.mutable_plan()->mutable_cells()->DeleteSubrange(0, 1);
  }
  return Digest({"slices", SerializeInOrder(shared), cells});
}

}  // namespace

SliceTree::SliceTree(const Snapshot& whole) {
  const int parts = whole.leased() ? whole.policy().regions_size() : whole.policy().cells_size();
  std::vector<std::string> level;
  level.reserve(parts);
  for (int part = 0; part < parts; ++part) level.push_back(LeafOf(whole, part));
  while (level.size() > 1) {
    const std::vector<std::string>& below = levels_.emplace_back(std::exchange(level, {}));
    for (size_t at = 0; at < below.size(); at += 2)
      level.push_back(at + 1 < below.size() ? Join(below[at], below[at + 1]) : below[at]);
  }
  root_ = Crown(*whole.SliceFor(0), level.front());
}

SliceTree::Path SliceTree::PathFrom(int part) const {
  Path path;
  for (auto at = static_cast<size_t>(part); const std::vector<std::string>& level : levels_) {
    if ((at ^ 1) < level.size()) *path.Add() = level[at ^ 1];
    at /= 2;
  }
  return path;
}

std::string SliceTree::RootOf(const Snapshot& slice, const Path& path) {
  std::string cells = LeafOf(slice, slice.leased() ? static_cast<int>(slice.state().slice_region()) : 0);
  for (const std::string& neighbour : path) cells = Join(cells, neighbour);
  return Crown(slice, cells);
}

}  // namespace tariff
