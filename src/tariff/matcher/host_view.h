#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "tariff/economy/meter.h"
#include "tariff/policy/reach.h"

namespace tariff {

// A matcher's picture of one host.
struct HostView {
  // A host below this speed against its pool is ailing, and may be slower still than it knows.
  static constexpr float kAiling = 0.5F;
  static constexpr float kUsableTime = 0.95F;
  // What a request takes of a host's own thread. So few as this are worth that, since they share a write.
  static constexpr Duration kTimeToRead{15};
  static constexpr size_t kFewUnread = 32;

  // When its planned work, and its baselines alone, will be done at the pace of its allowance.
  Time free_at = kLongAgo;
  Time baselines_done_at = kLongAgo;
  // The same for its baselines, if it first made up for having run ahead. See MeterLead.
  Time baselines_paid_at = kLongAgo;
  // Until then, one more baseline would cut its planned work.
  Time tight_until = kLongAgo;
  // Lane time that it may spend in each unit of time: its allowance times its lanes.
  float rate = 0;
  float lanes = 1;
  // Its speed against the rest of its pool.
  float speed = 1;
  // A hash of its name. Unlike its place, that is the same at every matcher, so affinity can go by it.
  uint32_t identity = 0;
  // Baselines alone take it past its allowance. The slack up to the hard limit is not for steady use.
  bool overdrawn = false;
  // Whether it may be given work.
  bool usable = false;
  // It is drained, but others have yet to get its share. It takes only baselines that they have no room for.
  bool leaving = false;
  // Whether it may be given a request's later stages, and if it is usable, asked to hand one off.
  bool resumes = false;
  // It has so many requests unread that its own thread, and not only its lanes, would keep another waiting.
  bool flooded = false;

  // The dearest work that it could finish in time, on a host of speed 1. Its backlog gives way to work that
  // is worth more.
  Compute MostCost(Duration time_left, float backlog_ms) const;
  // How long a baseline may take once it has begun. `cost` is on a host of speed 1, here and below.
  float RunMs(Compute cost) const;
  bool FitsBaseline(Time now, Compute cost, Duration time_left) const;
  void Charge(Time now, Compute cost, Compute baseline_cost);
  // After Charge. However little lane time they take, it is not free until it has read them.
  void NoteUnread(Time now, size_t requests);
  float BacklogMs(Time now) const { return Millis(std::max(free_at - now, Duration::zero())); }
  float BaselineWaitMs(Time now) const { return Millis(std::max(baselines_done_at - now, Duration::zero())); }
  float PacedWaitMs(Time now) const { return std::max(Millis(baselines_paid_at - now), BaselineWaitMs(now)); }
};

// BaselineWaitMs or PacedWaitMs. The first is what a baseline meets if the host's meter does not stop it.
// Hosts that stay at their limit must be fed by the second, or they run in bursts and refuse everyone in
// between.
using Wait = float (HostView::*)(Time now) const;

inline Compute HostView::MostCost(Duration time_left, float backlog_ms) const {
  const float usable_ms = kUsableTime * Millis(time_left);
  // A host without a backlog has allowance in hand.
  const float in_hand_ms = std::max(0.F, BucketMs(rate / lanes) - backlog_ms);
  return {speed * std::min(lanes * usable_ms, rate * (usable_ms + in_hand_ms))};
}

inline float HostView::RunMs(Compute cost) const {
  const float doubt = speed < kAiling ? 1 / std::sqrt(speed) : 1;
  return doubt * cost.amount / (speed * lanes);
}

inline bool HostView::FitsBaseline(Time now, Compute cost, Duration time_left) const {
  return usable && !leaving && BaselineWaitMs(now) + RunMs(cost) <= kMostTimeForBaseline * Millis(time_left);
}

inline void HostView::Charge(Time now, Compute cost, Compute baseline_cost) {
  free_at = std::max(free_at, now) + FromMillis(cost.amount / rate);
  const Duration baseline = FromMillis(baseline_cost.amount / rate);
  baselines_done_at = std::max(baselines_done_at, now) + baseline;
  baselines_paid_at = std::max(baselines_paid_at, now) + baseline;
}

inline void HostView::NoteUnread(Time now, size_t requests) {
  flooded = requests > kFewUnread;
  if (flooded) free_at = std::max(free_at, now + kTimeToRead * static_cast<int64_t>(requests - kFewUnread));
}

}  // namespace tariff
