#pragma once

#include <functional>

#include "tariff/host/host.h"

namespace tariff {

// From 1 to 16. One request hangs its hosts at the same moment, so those that can still serve restart in
// turn.
inline int RestartTurn(const HostConfig& host) {
  constexpr uint64_t kTurns = 16;
  const uint64_t place = host.any_number ? host.seed : std::hash<std::string>()(host.hardware) + host.number;
  return 1 + static_cast<int>(place % kTurns);
}

}  // namespace tariff
