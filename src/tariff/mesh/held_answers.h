#pragma once

#include <optional>

#include "tariff/mesh/role.h"

namespace tariff {

// Charges a baseline that is held for a caller's link to that caller. Nothing if there is no room for it.
inline std::optional<Charge> ChargeForAnswer(Network& network, LinkId link, const v1::Answer& answer) {
  // Each request has been charged for this much.
  constexpr size_t kCovered = 1024;
  // An id may take one byte on the wire.
  const size_t bytes = answer.ByteSizeLong() + answer.items_size() * sizeof(uint64_t);
  return bytes <= kCovered ? std::optional(Charge()) : network.ChargeFor(link, bytes);
}

}  // namespace tariff
