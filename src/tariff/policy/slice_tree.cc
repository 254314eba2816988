#include "tariff/policy/slice_tree.h"

#include <algorithm>

#include "tariff/policy/digest.h"

namespace tariff {
namespace {

std::string LeafOf(const Snapshot& state, int cell) {
  return Digest(
      {"cell", state.policy().cells(cell).SerializeAsString(), state.plan().cells(cell).SerializeAsString()});
}

// Either way round, so a path need not say on which side it runs.
std::string Join(const std::string& one, const std::string& other) {
  return Digest({"pair", std::min(one, other), std::max(one, other)});
}

// Adds what all slices share, which is everything but their one cell.
std::string Crown(const Snapshot& slice, const std::string& cells) {
  wire::State shared = slice.state();
  shared.mutable_policy()->mutable_cells()->DeleteSubrange(0, 1);
  shared.mutable_plan()->mutable_cells()->DeleteSubrange(0, 1);
  return Digest({"slices", SerializeInOrder(shared), cells});
}

}  // namespace

SliceTree::SliceTree(const Snapshot& whole) {
  if (whole.policy().cells().empty()) return;
  std::vector<std::string> level;
  level.reserve(whole.policy().cells_size());
  for (int cell = 0; cell < whole.policy().cells_size(); ++cell) level.push_back(LeafOf(whole, cell));
  while (level.size() > 1) {
    const std::vector<std::string>& below = levels_.emplace_back(std::exchange(level, {}));
    for (size_t at = 0; at < below.size(); at += 2)
      level.push_back(at + 1 < below.size() ? Join(below[at], below[at + 1]) : below[at]);
  }
  root_ = Crown(*whole.SliceFor(0), level.front());
}

SliceTree::Path SliceTree::PathFrom(int cell) const {
  Path path;
  for (auto at = static_cast<size_t>(cell); const std::vector<std::string>& level : levels_) {
    if ((at ^ 1) < level.size()) *path.Add() = level[at ^ 1];
    at /= 2;
  }
  return path;
}

std::string SliceTree::RootOf(const Snapshot& slice, const Path& path) {
  if (slice.policy().cells().empty()) return Digest({"no cell"});
  std::string cells = LeafOf(slice, 0);
  for (const std::string& neighbour : path) cells = Join(cells, neighbour);
  return Crown(slice, cells);
}

}  // namespace tariff
