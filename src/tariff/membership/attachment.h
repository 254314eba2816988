#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "tariff/budget/place.h"
#include "tariff/economy/random.h"
#include "tariff/economy/units.h"

namespace tariff::membership {

// A host leaves a matcher that still answers only after this long. Matchers lose and regain the planner up to
// half a second apart, and the last to have it, or the first, would otherwise draw every host.
inline constexpr Duration kMoveHold = std::chrono::seconds(1);
// A host idles for a moment when it moves, so such moves are also spread over this long.
inline constexpr Duration kMoveSpread = std::chrono::seconds(2);

using budget::Place;
using budget::Shelter;

// Which matcher feeds a host. It is the best that can, but a host never gives one up for another that cannot.
class Attachment {
 public:
  struct Candidate {
    std::string name;
    // It is linked, and has not fallen silent.
    bool answers = false;
    // It can give a new host work. Under a divided budget, that takes a planner.
    bool takes_hosts = false;
    Shelter shelter = Shelter::kNone;
  };

  // `key` is the host's in the Placement, so that a shard moves together.
  explicit Attachment(uint64_t key) { SetKey(key); }
  void SetKey(uint64_t key) {
    wait_ = kMoveHold + FromSeconds(Seconds(kMoveSpread) * Random::ToUnit(Random::Mix(key)));
  }

  // `candidates` are in the Placement's order. Call it when one changes, and at NextWake. A host that is not
  // `settled` loses nothing by a move, and makes it at once. Returns whether it has moved.
  bool Update(Time now, std::span<const Candidate> candidates, bool settled = true);
  // Empty until one has answered.
  const std::string& matcher() const { return place_.matcher; }
  const Place& place() const { return place_; }
  void Resume(const Place& place) { place_ = place; }
  Time NextWake() const { return move_at_; }

 private:
  Duration wait_;
  Place place_;
  Time move_at_ = kNever;
};

}  // namespace tariff::membership
