#pragma once

#include <cstdint>
#include <string_view>

#include "tariff/economy/random.h"

// Hashes that travel between nodes and are stored, so they never change.

namespace tariff {

inline void Absorb(uint64_t& hash, uint64_t number) { hash = Random::Mix(hash + Random::kGolden + number); }

inline void Absorb(uint64_t& hash, std::string_view text) {
  Absorb(hash, text.size());
  for (const char letter : text) Absorb(hash, static_cast<unsigned char>(letter));
}

}  // namespace tariff
