#pragma once

#include <string>

#include "tariff/policy/snapshot.h"

namespace tariff {

// Decides when a coordinator should try to become the planner. Safety needs none of this: every plan is a
// compare-and-swap on a state that names its planner. This only keeps takeovers quick and rare.
class Election {
 public:
  // What the coordinator hears now.
  struct Hearing {
    // It has a link to the planner, which serves and reaches the store, or to a coordinator that has one.
    bool planner = false;
    // Other coordinators: those that it hears, and all that there are. The routers count as one more,
    // since a planner that hears none of them can lease nothing.
    int peers = 0;
    int all_peers = 0;
    // How many of those that it hears are able to plan and come before it.
    int ahead = 0;
  };

  // A planner that misses a coordinator writes at least this often, which tells it that the planner lives.
  static constexpr Duration kSignOfLife = std::chrono::seconds(20);

  void OnVersion(Time now, const Snapshot& snapshot);
  // A planner that is known only through the store is first *challenged*, by a version that it must answer
  // with a plan.
  enum class Move { kWait, kChallenge, kStand };
  // Called several times a second by a coordinator that is not the planner.
  Move Decide(Time now, const Hearing& hearing);
  bool challenged() const { return challenged_at_ != kNever; }
  // The coordinator has just started, was stalled or is cut off: silence so far proves nothing.
  void Restart(Time now);
  // It cannot reach the store, so the planner probably cannot either.
  void AwaitStore(Time now);

 private:
  std::string planner_;
  int planner_peers_ = 0;
  Time heard_at_ = kLongAgo;
  Time excused_until_ = kLongAgo;
  Time planned_at_ = kLongAgo;
  // When the first challenge came that no plan has followed.
  Time challenged_at_ = kNever;
  bool seen_version_ = false;
};

}  // namespace tariff
