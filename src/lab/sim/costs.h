#pragma once

#include <array>
#include <string_view>

namespace tariff::lab::sim {

// What a process spends its processor time on.
enum Chore {
  // On a busy core it counts less, as no hypervisor has to wake the core.
  kWakeUp,
  // Refilling the caches. A sleep of 4 ms or more counts as one, and a shorter one in proportion.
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
inline constexpr ByChore kRouterCosts = {45, 60, 18, 22, 1, 100, 1200};
// A host's messages also pay for the stand-in ranker's scoring.
inline constexpr ByChore kHostCosts = {45, 60, 18, 22, 9, 100, 1200};

}  // namespace tariff::lab::sim
