#pragma once

#include <optional>
#include <span>
#include <vector>

#include "tariff/economy/units.h"

namespace tariff::lab::check {

// An unbroken run of work on some lane.
struct Run {
  Duration start;
  Duration end;
};

// The exact lane time that a set of runs puts into any interval.
class SpendCurve {
 public:
  explicit SpendCurve(std::span<const Run> runs);

  Duration Between(Duration from, Duration to) const { return Before(to) - Before(from); }
  // The first time by which `amount` was spent, if it ever is.
  std::optional<Duration> Reaches(Duration amount) const;

 private:
  struct Edge {
    Duration at;
    Duration total;  // up to here
    int busy;        // lanes, from here on
  };

  Duration Before(Duration time) const;

  std::vector<Edge> edges_;
};

}  // namespace tariff::lab::check
