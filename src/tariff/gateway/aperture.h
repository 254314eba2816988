#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace tariff {

// Where a gateway stands among its region's live ones.
struct RingPlace {
  uint32_t rank = 0;
  uint32_t count = 1;

  bool operator==(const RingPlace&) const = default;
};

struct CellSize {
  std::string name;
  float hosts = 0;
};

// The cells of one region that a gateway feeds.
struct Aperture {
  // Every cell: first those under its arc, and then spares, in an order that differs from gateway to gateway.
  std::vector<std::string> order;
  // Of each cell under its arc, the part that it feeds: above 0, and at most 1.
  std::vector<float> parts;
};

// The cells lie on a ring, each as long as its size, and shuffled by name so that neighbours in the policy
// are not neighbours here. Each gateway covers an arc of equal length from its own place. Every point lies
// under the same number of arcs, so equally busy gateways load the cells in proportion to their sizes while
// each links to only about `wanted` of them. When one gateway or cell comes or goes, each arc moves by about
// that one's width.
Aperture ApertureOf(std::span<const CellSize> cells, RingPlace place, int wanted, uint64_t seed);

}  // namespace tariff
