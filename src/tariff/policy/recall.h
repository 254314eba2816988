#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "tariff/economy/units.h"
#include "tariff/policy/snapshot.h"

namespace tariff {

// Counts a cell's turnout: the requests of its own region's users that the plan's shares kept at home.
class TurnoutMeter {
 public:
  static constexpr double kSeconds = 0.12;

  void Add(Time now) {
    count_ = 1 + CountAt(now);
    at_ = now;
  }
  // A second, over about the last `kSeconds`.
  double Rate(Time now) const { return CountAt(now) / kSeconds; }

 private:
  double CountAt(Time now) const { return count_ * std::max(0.0, 1 - Seconds(now - at_) / kSeconds); }

  Time at_ = kLongAgo;
  double count_ = 0;
};

// Sums over the cells of one region that a gateway hears.
struct Turnout {
  double rate = 0;
  // As in `CellLoad`; 0 if it hears none.
  double capacity = 0;
};

// Some of what the plan sends `to` one region goes to another `instead`, which is most often its own.
struct Recall {
  int to = 0;
  int instead = 0;
  double part = 0;
};

// What `home` should take back from regions whose turnout has outgrown the plan. That leaves them as full as
// the regions that relieve them, if every sender does likewise.
//
// Recalled work counts in no turnout, so gateways never act on the effects of their own acts, however many
// they are. The measure is the plan in hand, whatever its age, so a new plan never corrects a second time.
std::vector<Recall> Recalls(const Snapshot& snapshot, int home, std::span<const Turnout> turnouts);

}  // namespace tariff
