#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "tariff/economy/units.h"
#include "tariff/wire/admin.pb.h"
#include "tariff/wire/control.pb.h"

namespace tariff {

// The time of day by which caps begin and end. Each coordinator's wall clock has a vote, so that no minority
// of them moves it. A clock that is no longer heard keeps its vote: its last reading runs on by the steady
// clock, and is passed to those that start later.
class FleetClock {
 public:
  // `unix_ms` reads this coordinator's wall clock. Without one, no time ever comes.
  FleetClock(std::string name, std::function<int64_t()> unix_ms)
      : name_(std::move(name)), unix_ms_(std::move(unix_ms)) {}

  void Hear(Time now, const wire::Control& control);
  // `others` is how many more coordinators the fleet has.
  void Tell(Time now, size_t others, wire::Control& control) const;
  // All zero while it knows under half of the clocks.
  wire::FleetTime Read(Time now, size_t others) const;

 private:
  struct Reading {
    std::string coordinator;
    Time at = kLongAgo;
    int64_t unix_ms = 0;

    int64_t AgeMs(Time now) const { return (now - at) / FromMillis(1); }
  };

  // The latest, since a coordinator that was replaced leaves its reading behind.
  std::vector<const Reading*> Votes(size_t others) const;

  std::string name_;
  std::function<int64_t()> unix_ms_;
  std::map<std::string, Reading> readings_;
};

}  // namespace tariff
