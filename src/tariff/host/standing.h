#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <vector>

#include "tariff/economy/meter.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// What a host has from its two matchers' beats: the terms of their leases, and what matters after a restart.
// Its allowance follows one of them, the lessor, which is the last to have given it a lease. Shares are in
// lanes.
class Standing {
 public:
  void OnBeat(Time now, const Peer& matcher, Time lapse) {
    Seat& seat = seats_[SeatOf(matcher)];
    const wire::Beat& beat = matcher.beat;
    if (beat.has_paid_in_us()) seat.paid_at = now + std::clamp(Duration(beat.paid_in_us()), {}, kLongestLead);
    const std::optional<double> share =
        beat.has_share() ? std::optional(beat.share() > 0 ? beat.share() : 0) : std::nullopt;
    if (share.value_or(kAll) > seat.share.value_or(kAll)) {
      seat.least = std::min(seat.share.value_or(kAll), seat.rose_at > lapse ? seat.least : kAll);
      seat.rose_at = now;
    }
    seat.share = share;
    seat.link = &matcher;
  }
  // What the matcher says until it is heard again is unknown, and may be anything.
  void OnGone(const Peer& matcher) {
    Seat& seat = seats_[SeatOf(matcher)];
    if (seat.link != &matcher) return;
    seat.link = nullptr;
    seat.share = 0;
  }

  // The share that a lease from this matcher is for, at a host of this version, whose plan gives it
  // `planned`.
  double Share(const Peer& matcher, Version version, double planned) const {
    const Seat& seat = seats_[SeatOf(matcher)];
    const Seat& other = seats_[1 - SeatOf(matcher)];
    const double share = seat.share.value_or(planned);
    if (matcher.offered >= version) return share;
    // A cut binds as it arrives, from whichever side.
    return std::min(share, std::max(planned, other.link != nullptr && other.link->offered >= version
                                                 ? other.share.value_or(0)
                                                 : 0));
  }
  // The least that the matcher has stated since `lapse`, if it has raised that. Others may have spent the
  // rest.
  std::optional<double> TakeDip(const Peer& matcher, Time lapse) {
    Seat& seat = seats_[SeatOf(matcher)];
    return std::exchange(seat.rose_at, kLongAgo) > lapse ? std::optional(seat.least) : std::nullopt;
  }
  static Duration LeaseFrom(const Peer& matcher) { return matcher.beat.has_share() ? kShortLease : kLease; }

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
  static constexpr double kAll = std::numeric_limits<double>::infinity();

  struct Seat {
    const Peer* link = nullptr;
    Time paid_at = kNever;
    // Absent: whatever the plan says.
    std::optional<double> share = 0;
    Time rose_at = kLongAgo;
    double least = 0;
  };

  static size_t SeatOf(const Peer& matcher) { return matcher.hello.seat() == 0 ? 0 : 1; }

  std::array<Seat, 2> seats_;
};

}  // namespace tariff
