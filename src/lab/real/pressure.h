#pragma once

#include <sched.h>

#include <deque>
#include <thread>

#include "lab/real/fleet.h"

namespace tariff::lab {

// Plays this machine's part of stalls and squeezes.
class Pressure {
 public:
  // The references outlive it. `zero` is the scenario's start.
  Pressure(Fleet& fleet, const Faults& faults, Time zero);

  // After the fleet has carried out a moment's actions.
  void Follow(const Moment& moment, const std::vector<Action>& actions);
  // Ends all stalls, and returns a line for each event that says what they came to.
  std::string Finish();

 private:
  struct Staller {
    int event = 0;
    size_t victims = 0;
    int stalls = 0;
    Duration stalled{};
    std::jthread thread;
  };

  void Stall(const std::stop_token& stop, const std::vector<NodeId>& victims, Stalls stalls, Staller& tally);
  void ShareCores(std::optional<double> cores);

  Fleet& fleet_;
  const Faults& faults_;
  Time zero_;
  cpu_set_t allowed_{};
  bool squeezed_ = false;
  std::deque<Staller> stallers_;
};

}  // namespace tariff::lab
