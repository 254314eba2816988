#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "tariff/economy/meter.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// What a host has from its two matchers' beats that matters after a restart, its own or theirs.
class Standing {
 public:
  void OnBeat(Time now, const Peer& matcher) {
    Seat& seat = seats_[SeatOf(matcher)];
    const wire::Beat& beat = matcher.beat;
    if (beat.has_paid_in_us()) seat.paid_at = now + std::clamp(Duration(beat.paid_in_us()), {}, kLongestLead);
  }

  // When the work that either sent to the host's predecessors is paid for.
  Time paid_at() const { return std::max(seats_[0].paid_at, seats_[1].paid_at); }

  // A host takes versions only from its two matchers, so it never had one that both of them lack.
  static bool BothVouch(const std::vector<Peer*>& matchers, Version version) {
    std::array<bool, 2> vouches{};
    for (const Peer* matcher : matchers) {
      if (matcher->beat.vouches() && matcher->version <= version) vouches[SeatOf(*matcher)] = true;
    }
    return vouches[0] && vouches[1];
  }

 private:
  struct Seat {
    Time paid_at = kNever;
  };

  static size_t SeatOf(const Peer& matcher) { return matcher.hello.seat() == 0 ? 0 : 1; }

  std::array<Seat, 2> seats_;
};

}  // namespace tariff
