#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "absl/container/flat_hash_set.h"

namespace tariff {

// Tells an outcome that is reported again from a new one.
class RecentIds {
 public:
  // Returns whether it is new.
  bool Add(uint64_t id) {
    if (ids_[0].size() >= kRemembered) ids_[1] = std::exchange(ids_[0], {});
    return !ids_[1].contains(id) && ids_[0].insert(id).second;
  }

 private:
  static constexpr size_t kRemembered = 50'000;

  // The latest, and as many before those.
  std::array<absl::flat_hash_set<uint64_t>, 2> ids_;
};

}  // namespace tariff
