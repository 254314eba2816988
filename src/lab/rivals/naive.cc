#include "lab/rivals/naive.h"

#include <algorithm>
#include <numeric>

namespace tariff::lab::rivals {

std::vector<int> ByDistance(const Snapshot& state, int home) {
  std::vector<int> regions(state.policy().regions_size());
  std::iota(regions.begin(), regions.end(), 0);
  std::ranges::stable_sort(regions, {},
                           [&](int to) { return std::pair(to != home, state.RoundTrip(home, to)); });
  return regions;
}

wire::Hello NaiveRole::Introduce(wire::Hello::Kind kind, const std::string& region, const std::string& cell,
                                 uint32_t seat) {
  wire::Hello hello;
  hello.set_kind(kind);
  hello.set_region(region);
  hello.set_cell(cell);
  hello.set_number(seat);
  return hello;
}

const Peer* NaiveRole::First(wire::Hello::Kind kind, const std::string& cell) const {
  const auto rank = [](const Peer* peer) {
    return std::pair(peer->hello.number(), std::string_view(peer->address));
  };
  const Peer* first = nullptr;
  for (const Peer* peer : peers()) {
    if (!peer->Is(kind) || !peer->beat.serving() || (!cell.empty() && peer->hello.cell() != cell)) continue;
    if (first == nullptr || rank(peer) < rank(first)) first = peer;
  }
  return first;
}

}  // namespace tariff::lab::rivals
