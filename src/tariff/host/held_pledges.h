#pragma once

#include <algorithm>
#include <array>

#include "tariff/mesh/link_clock.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// A host's memory of each seat's last pledge, which outlives the link and is repeated to the seat's
// successor.
class HeldPledges {
 public:
  // The echo is a reading of the host's own clock, from before the beat was sent.
  void Note(Time now, uint32_t seat, const wire::Beat& beat) {
    if (!beat.has_pledge() || !beat.has_echo_us()) return;
    const Duration length =
        std::clamp<Duration>(Duration(beat.pledge().lasts_us()), {}, std::chrono::hours(1));
    const Time given_at(Duration(std::clamp(beat.echo_us(), Stamp(now - length), Stamp(now))));
    seats_[seat == 0 ? 0 : 1] = {beat.pledge().change(), given_at + length};
  }
  void Repeat(Time now, uint32_t seat, wire::Beat& beat) const {
    const Held& held = seats_[seat == 0 ? 0 : 1];
    if (held.change == 0) return;
    beat.mutable_pledge()->set_change(held.change);
    if (now < held.until) beat.mutable_pledge()->set_lasts_us((held.until - now).count());
  }

 private:
  struct Held {
    uint64_t change = 0;
    Time until = kLongAgo;
  };

  std::array<Held, 2> seats_;
};

}  // namespace tariff
