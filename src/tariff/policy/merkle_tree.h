#pragma once

#include <google/protobuf/repeated_field.h>

#include <string>
#include <vector>

namespace tariff {

// One digest that depends on many, each of which can be shown to count without the others.
class MerkleTree {
 public:
  using Path = google::protobuf::RepeatedPtrField<std::string>;

  // Of at least one leaf. A single leaf is its own root.
  explicit MerkleTree(std::vector<std::string> leaves);

  const std::string& root() const { return levels_.back().front(); }
  Path PathFrom(size_t leaf) const;
  // A root may be another tree's leaf, and the two paths are then simply joined.
  static std::string RootOf(std::string leaf, const Path& path);

 private:
  // From the leaves up. A last digest without a neighbour moves up as it is.
  std::vector<std::vector<std::string>> levels_;
};

}  // namespace tariff
