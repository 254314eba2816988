#pragma once

#include <algorithm>
#include <bit>
#include <string>

#include "tariff/wire/link.pb.h"

// Which of its cell's hosts a matcher has links to. The two may be cut off from each other, so only a gateway
// can compare them.
namespace tariff {

// Of the host at this index in the cell.
inline void NoteReach(size_t host, bool reached, wire::CellLoad& load) {
  if (reached) return load.set_reached(load.reached() + 1);
  std::string& bits = *load.mutable_unreached();
  bits.resize(std::max(bits.size(), host / 8 + 1));
  bits[host / 8] = static_cast<char>(bits[host / 8] | (1 << (host % 8)));
}

// The share of one matcher's hosts that the other cannot reach.
inline float ShareBeyond(const wire::CellLoad& one, const wire::CellLoad& other) {
  uint32_t hosts = 0;
  for (size_t index = 0; index < other.unreached().size(); ++index) {
    const char also = index < one.unreached().size() ? one.unreached()[index] : '\0';
    hosts += std::popcount(static_cast<unsigned char>(other.unreached()[index] & ~also));
  }
  return one.reached() == 0
             ? 0
             : static_cast<float>(std::min(hosts, one.reached())) / static_cast<float>(one.reached());
}

}  // namespace tariff
