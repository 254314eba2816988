#include "tariff/host/headroom.h"

#include <algorithm>
#include <cmath>

#include "tariff/cost/bound_room.h"

namespace tariff {
namespace {

// Tenfold, of a call whose cost was underestimated.
constexpr double kSlowdown = 13;
// Shares of the allowance: the room that the hard limit leaves anyway, and the most that is kept.
constexpr double kSlack = 0.05;
constexpr double kMostRoom = 0.25;
// Room is kept as if a call cost at least the first. Calls that cost less are shorter in proportion, so they
// waste no more, and the same room covers a greater slowdown. The host itself works for up to the second.
constexpr Duration kCheapCall{300};
constexpr Duration kLeastFixed = kCheapCall / 2;
constexpr double kLeastFixedParts = 4;
// A call has run over if it took this many times its estimate, and a little.
constexpr double kOverrun = 1.5;
constexpr Duration kLeastOverrun = FromMillis(2);
constexpr Duration kMemory = FromMillis(100);

}  // namespace

void Headroom::Plan(double allowance, int lanes, int busiest, Duration fixed) {
  // Idle lanes make up for part of an overrun.
  const double allowed = allowance * lanes;
  const double exposed = std::max(busiest - allowed, 0.0) / std::max(lanes - allowed, 1e-9);
  const double slowdown = 1 + (kSlowdown - 1) * exposed;
  // For each second of a call, as a share of the allowance. While it runs, older spend leaves the window.
  const double needs = std::max(slowdown * (1 - allowance) / std::max(allowance, 1e-9), kSlack);
  const double call = Seconds(std::max(fixed, kCheapCall));
  const double shorter = Seconds(std::max(fixed, kLeastFixed)) / call;
  const double longest = std::max({std::sqrt(call / needs), kSlack / needs, kLeastFixedParts * call});
  const double room = std::min(needs * longest, kMostRoom);
  longest_call_ = FromSeconds(longest * shorter);
  feared_ = std::max(1.0, slowdown * room / (needs * longest * shorter));
  paced_ = std::min(1.0, 1 + kSlack - room);
  most_room_ = std::min(FromSeconds(Seconds(kWindow) * allowance / 2), BoundRoom::Most(allowance));
}

void Headroom::OnCallEnd(Time now, Duration expected, Duration took) {
  if (Seconds(took - kLeastOverrun) < kOverrun * Seconds(expected)) return;
  if (now >= seen_.until) seen_ = {};
  seen_ = {now + kMemory + 4 * took, std::max(seen_.times, kOverrun * Seconds(took) / Seconds(expected)),
           std::max(seen_.length, 2 * took)};
}

Time Headroom::BaselinesWaitUntil() const { return optional_at_ + kMemory; }

double Headroom::Feared(Time now, bool optional) const {
  return optional || now < BaselinesWaitUntil() ? feared_ : 1;
}

double Headroom::Slowdown(Time now, bool optional) const {
  return std::max(Feared(now, optional), now < seen_.until ? seen_.times : 1);
}

Duration Headroom::Room(Time now, Duration length, bool optional) const {
  const double room = std::clamp(Seconds(seen_.length), Seconds(length) * Feared(now, optional),
                                 Seconds(length) * Slowdown(now, optional));
  return std::min(FromSeconds(room), most_room_);
}

}  // namespace tariff
