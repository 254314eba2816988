#pragma once

#include <optional>

#include "tariff/mesh/role.h"

namespace tariff {

// Each request has been charged for this much.
inline constexpr size_t kCoveredAnswerBytes = 1024;

// Charges a baseline that is held for a caller's link to that caller. Nothing if there is no room for it.
inline std::optional<Charge> ChargeForAnswer(Network& network, LinkId link, const v1::Answer& answer) {
  // An id may take one byte on the wire.
  const size_t bytes = answer.ByteSizeLong() + answer.items_size() * sizeof(uint64_t);
  return bytes <= kCoveredAnswerBytes ? std::optional(Charge()) : network.ChargeFor(link, bytes);
}

inline std::optional<Charge> ChargeForAnswer(Network& network, LinkId link, const frame::Answer& answer) {
  const size_t bytes = answer.depth.size() + answer.host.size() + answer.items.bytes().size() +
                       answer.scores.bytes().size() + answer.payload.size() +
                       (answer.tail ? answer.tail->ByteSizeLong() : 0);
  return bytes <= kCoveredAnswerBytes ? std::optional(Charge()) : network.ChargeFor(link, bytes);
}

}  // namespace tariff
