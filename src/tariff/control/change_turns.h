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
  // The request has lost, and its command will read again.
  void OnConflict(Time now, const wire::ChangeRequest& request) {
    if (request.conflicts() == 0 || own_.IdAt(now) != 0) return;
    own_ = {request.id(), now + kShortest * (1 << std::min(request.conflicts() - 1, kDoublings))};
  }
  // The id that a colleague has given a turn, or 0.
  void OnColleague(Time now, uint64_t id) {
    if (id != 0 && id >= colleagues_.IdAt(now)) colleagues_ = {id, now + kHeardFor};
  }
  // The change with this id is stored or rejected.
  void End(uint64_t id) {
    for (Turn* turn : {&own_, &colleagues_}) {
      if (turn->id == id) *turn = {};
    }
  }

  // These are ids, or 0. Of two coordinators' turns, that of the higher id comes first.
  uint64_t Given(Time now) const { return own_.IdAt(now); }
  uint64_t Next(Time now) const { return std::max(own_.IdAt(now), colleagues_.IdAt(now)); }

 private:
  // The longest, 4 s, covers a command's nine round trips from anywhere on earth.
  static constexpr Duration kShortest = FromMillis(1000);
  static constexpr uint32_t kDoublings = 2;
  // Colleagues speak at least twice a second.
  static constexpr Duration kHeardFor = FromMillis(700);

  struct Turn {
    uint64_t id = 0;
    Time until = kLongAgo;

    uint64_t IdAt(Time now) const { return now < until ? id : 0; }
  };

  Turn own_;
  Turn colleagues_;
};

}  // namespace tariff
