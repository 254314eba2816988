#pragma once

#include <array>
#include <string_view>

namespace tariff::lab::sim {

// What a process spends its processor time on.
enum Chore {
  kWakeUp,
  // Refilling the caches. A sleep of kColdAfter or more counts as one, and a shorter one in proportion.
  kColdStart,
  kRead,     // of one socket, however many messages it holds
  kWrite,    // likewise, with the kernel's work to deliver it
  kMessage,  // sent or received, with the role's decisions about it
  kState,
  kHandshake,  // one end's part of mutual TLS
  kChoreCount,
};

inline constexpr std::array<std::string_view, kChoreCount> kChoreNames = {
    "wake_ups", "cold_starts", "reads", "writes", "messages", "states", "handshakes"};

using ByChore = std::array<double, kChoreCount>;

// Microseconds, fitted to real processes: see journal/simulator.md.
inline constexpr ByChore kRouterCosts = {15, 70, 10, 30, 2, 100, 1500};
// A host's messages also pay for the stand-in ranker's scoring.
inline constexpr ByChore kHostCosts = {15, 70, 10, 30, 7, 100, 1500};

}  // namespace tariff::lab::sim
