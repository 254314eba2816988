#pragma once

#include <cstddef>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/role.h"

namespace tariff {

// Each unary call is a link, so thousands come and go in the order of their ids. This hash puts consecutive
// ids in every second slot, where they share cache lines and leave no tombstones. A process counts its links
// itself, so no peer can choose ids that collide.
struct LinkHash {
  size_t operator()(LinkId link) const {
    // Abseil takes the low seven bits for a slot's tag, and the rest for its place.
    const auto id = static_cast<size_t>(link);
    return id << 8 | (id & 0x7f);
  }
};

template <class Value>
using LinkMap = absl::flat_hash_map<LinkId, Value, LinkHash>;

}  // namespace tariff
