#pragma once

#include <algorithm>
#include <cstdint>

#include "tariff/economy/units.h"
#include "tariff/wire/admin.pb.h"

namespace tariff {

// A change is stored only if no other has come since its command read the policy. So a stream of changes from
// nearby could keep a far operator's out for good. One that keeps losing is given a turn, in which the others
// wait. Safety does not rest on this.
class ChangeTurns {
 public:
  // Stands for a command, and is never 0. Its top bits are its rank: an operator comes before a team, and
  // anything else before an apply, which is what jobs send.
  static uint64_t Ticket(const wire::ChangeRequest& request, bool by_operator) {
    const bool routine = (request.has_apply() || request.has_apply_product()) && !request.rollback();
    const uint64_t rank = (by_operator ? 4 : 2) - (routine ? 1 : 0);
    return rank << kIdBits | (request.id() & kIdMask);
  }

  // The command has lost, after so many earlier conflicts, and will read again.
  void OnConflict(Time now, uint64_t ticket, uint32_t conflicts) {
    if (conflicts > 0 && Rank(ticket) > Rank(own_.At(now)))
      own_ = {ticket, now + kShortest * (1 << std::min(conflicts - 1, kDoublings))};
  }
  // The ticket that a colleague has given a turn, or 0.
  void OnColleague(Time now, uint64_t ticket) {
    if (ticket != 0 && ticket >= colleagues_.At(now)) colleagues_ = {ticket, now + kHeardFor};
  }
  // The change with this id is stored or rejected.
  void End(uint64_t id) {
    for (Turn* turn : {&own_, &colleagues_}) {
      if ((turn->ticket & kIdMask) == (id & kIdMask)) *turn = {};
    }
  }

  uint64_t Given(Time now) const { return own_.At(now); }
  // Of two coordinators' turns, that of the higher ticket comes first.
  bool MustWait(Time now, uint64_t ticket) const {
    const uint64_t next = std::max(own_.At(now), colleagues_.At(now));
    return next != ticket && Rank(next) >= Rank(ticket);
  }

 private:
  static constexpr int kIdBits = 61;
  static constexpr uint64_t kIdMask = (uint64_t{1} << kIdBits) - 1;
  // The longest, 4 s, covers a command's nine round trips from anywhere on earth.
  static constexpr Duration kShortest = FromMillis(1000);
  static constexpr uint32_t kDoublings = 2;
  // Colleagues speak at least twice a second.
  static constexpr Duration kHeardFor = FromMillis(700);

  struct Turn {
    uint64_t ticket = 0;
    Time until = kLongAgo;

    uint64_t At(Time now) const { return now < until ? ticket : 0; }
  };

  static uint64_t Rank(uint64_t ticket) { return ticket >> kIdBits; }

  Turn own_;
  Turn colleagues_;
};

}  // namespace tariff
