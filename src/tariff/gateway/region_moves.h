#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "tariff/policy/snapshot.h"

namespace tariff {

// Where the regions of one version stand in the next.
class RegionMoves {
 public:
  // `before` may be null.
  RegionMoves(const SnapshotPtr& before, const Snapshot& after) {
    if (!before) return;
    for (const auto& region : before->policy().regions()) places_.push_back(after.FindRegion(region.name()));
  }

  // Empty if the region has gone.
  std::optional<int> Of(int former) const {
    return former >= 0 && former < std::ssize(places_) ? places_[former] : std::nullopt;
  }
  bool any() const {
    for (int former = 0; former < std::ssize(places_); ++former) {
      if (places_[former] != former) return true;
    }
    return false;
  }
  // Moves what is kept by region into `fresh`, which has a place for each of the next version's.
  template <class ByRegion>
  void Carry(ByRegion& kept, ByRegion fresh = {}) const {
    for (int former = 0; former < std::ssize(kept); ++former) {
      if (const std::optional<int> place = Of(former)) fresh.at(*place) = kept[former];
    }
    kept = std::move(fresh);
  }

 private:
  std::vector<std::optional<int>> places_;
};

}  // namespace tariff
