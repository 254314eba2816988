#pragma once

#include <algorithm>
#include <cstdint>

#include "tariff/economy/units.h"

namespace tariff {

// Bounds what a host spends on baselines that it began on a gateway's hope, and that were as dear as their
// callers had said. A gateway learns by surface, so it cannot tell when each comes under a new one.
// A source's `seniority` is the number of requests that it has sent.
class WastedTests {
 public:
  // The host may spend `lanes`.
  void Note(Time now, Duration waste, double lanes, bool insisted, uint32_t seniority) {
    const Duration owed = FromSeconds(Seconds(waste) / std::max(kShare * lanes, 1e-6));
    paid_at_ = std::min(std::max(paid_at_, now) + owed, now + kLongestDebt);
    if (!insisted) return;
    turns_at_ = std::min(std::max(turns_at_, now) + kTurn, now + kLongestDebt);
    seniority_ = seniority;
  }

  // A source that stays outranks those that come and go, so they cannot take all the turns.
  bool Afford(Time now, bool insisted, uint32_t seniority) const {
    if (paid_at_ <= now + kAhead) return true;
    return insisted && (turns_at_ <= now + kTurnsAhead * kTurn || seniority / 2 >= seniority_);
  }

 private:
  // Of the allowance, and how far ahead of that tests may run.
  static constexpr double kShare = 0.02;
  static constexpr Duration kAhead = std::chrono::seconds(1);
  // Beyond that, one that is insisted on gets a turn this often.
  static constexpr Duration kTurn = std::chrono::seconds(5);
  static constexpr int kTurnsAhead = 2;
  static constexpr Duration kLongestDebt = std::chrono::seconds(30);

  Time paid_at_ = kLongAgo;
  Time turns_at_ = kLongAgo;
  uint32_t seniority_ = 0;
};

}  // namespace tariff
