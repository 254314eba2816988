#include "tariff/gateway/aperture.h"

#include <algorithm>
#include <cmath>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

// The same in every process, which the standard library's hashes need not be.
uint64_t KeyOf(const std::string& name) {
  uint64_t key = 0;
  for (const unsigned char letter : name) key = Random::Mix(key + letter);
  return key;
}

}  // namespace

Aperture ApertureOf(std::span<const CellSize> cells, RingPlace place, int wanted, uint64_t seed) {
  using Keyed = std::pair<uint64_t, const CellSize*>;
  std::vector<Keyed> ring;
  double total = 0;
  for (const CellSize& cell : cells) {
    ring.emplace_back(KeyOf(cell.name), &cell);
    total += cell.hosts;
  }
  std::ranges::sort(ring);
  const double places = place.count;
  const double length = std::ceil(wanted * places / static_cast<double>(cells.size())) / places;
  const double from = place.rank / places;
  Aperture aperture;
  std::vector<Keyed> spares;
  double start = 0;
  for (const auto& [key, cell] : ring) {
    const double end = start + cell->hosts / total;
    double covered = 0;
    for (const double turn : {0.0, 1.0}) {
      covered += std::max(0.0, std::min(end + turn, from + length) - std::max(start + turn, from));
    }
    if (const double part = length >= 1 ? 1 : covered / (end - start); part > 1e-6) {
      aperture.order.push_back(cell->name);
      aperture.parts.push_back(static_cast<float>(part));
    } else {
      spares.emplace_back(Random::Mix(key + Random::Mix(seed)), cell);
    }
    start = end;
  }
  std::ranges::sort(spares);
  for (const auto& [key, cell] : spares) aperture.order.push_back(cell->name);
  return aperture;
}

}  // namespace tariff
