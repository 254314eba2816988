#include "tariff/policy/merkle_tree.h"

#include <algorithm>
#include <utility>

#include "tariff/policy/digest.h"

namespace tariff {
namespace {

// Either way round, so a path need not say on which side it runs.
std::string Join(const std::string& one, const std::string& other) {
  return Digest({"pair", std::min(one, other), std::max(one, other)});
}

}  // namespace

MerkleTree::MerkleTree(std::vector<std::string> leaves) {
  levels_.push_back(std::move(leaves));
  while (levels_.back().size() > 1) {
    const std::vector<std::string>& below = levels_.back();
    std::vector<std::string> level;
    for (size_t at = 0; at < below.size(); at += 2)
      level.push_back(at + 1 < below.size() ? Join(below[at], below[at + 1]) : below[at]);
    levels_.push_back(std::move(level));
  }
}

MerkleTree::Path MerkleTree::PathFrom(size_t leaf) const {
  Path path;
  for (size_t at = leaf; const std::vector<std::string>& level : levels_) {
    if ((at ^ 1) < level.size()) *path.Add() = level[at ^ 1];
    at /= 2;
  }
  return path;
}

std::string MerkleTree::RootOf(std::string leaf, const Path& path) {
  for (const std::string& neighbour : path) leaf = Join(leaf, neighbour);
  return leaf;
}

}  // namespace tariff
