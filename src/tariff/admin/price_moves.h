#pragma once

#include <deque>
#include <map>
#include <string>

#include "tariff/economy/units.h"
#include "tariff/wire/status.pb.h"

namespace tariff {

// Remembers ten minutes of status, to say which prices have moved, and what changed so as to move them.
class PriceMoves {
 public:
  bool Due(Time now) const { return now >= due_; }
  void Add(Time now, const wire::FleetStatus& status);
  // Fills in `price_moves`, from the rest of the status.
  void Describe(Time now, wire::FleetStatus& status) const;

  // Something on which prices depend.
  struct Factor {
    double level = 0;
    // Its share of its kind in the fleet. Negative if more of it lowers prices.
    double weight = 0;
    // Empty if it is the whole fleet's.
    std::string region;
  };
  // Both maps go by names for operators.
  struct Sample {
    Time at;
    std::map<std::string, Factor> prices;
    std::map<std::string, Factor> factors;
    std::string change;
  };

 private:
  std::deque<Sample> samples_;
  Time due_ = kLongAgo;
};

}  // namespace tariff
