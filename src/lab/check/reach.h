#pragma once

#include <vector>

#include "lab/check/fleet.h"

namespace tariff::lab::check {

// The hosts that requests can get to, through each stretch of a run in which no fault starts or ends. A way
// leads from the users through a gateway and a matcher to a host, over nodes that run and links that pass
// packets in both directions. Where outages are excused, a restarted host counts only from when it could have
// learned the current version.
class Reach {
 public:
  struct Pool {
    int hosts = 0;
    // Their sum and their highest, against the normal speed.
    double speed = 0;
    double fastest = 0;
    // By origin: the shortest way there and back, or Duration::max().
    std::vector<Duration> round_trip;
  };
  struct Stretch {
    Duration from{};
    std::vector<Pool> pools;
    // By crowd: whether no host can give its users a baseline in time.
    std::vector<bool> stranded;
  };

  explicit Reach(const Fleet& fleet);

  const Stretch& At(Duration time) const { return *Find(time); }
  // Whether the crowd's users were stranded at any moment between the two.
  bool Stranded(int crowd, Duration from, Duration to) const;

 private:
  std::vector<Stretch>::const_iterator Find(Duration time) const;

  std::vector<Stretch> stretches_;
};

}  // namespace tariff::lab::check
