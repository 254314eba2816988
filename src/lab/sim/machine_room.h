#pragma once

#include <deque>
#include <optional>

#include "lab/layout.h"
#include "lab/sim/machine.h"

namespace tariff::lab::sim {

// What a fleet's processes run on. Callers and coordinators always have cores of their own.
enum class Machines {
  // As in the lab's runs on several machines: each has a cell's hosts and owner, another cell's standby and
  // its
  // share of the gateways.
  kSeparate,
  // As in a run on one machine.
  kOne,
  // Work takes no processor time, and nothing is batched.
  kFree,
};

// Gives each process its machine, its cores and its rack.
class MachineRoom {
 public:
  // Sets each node's `machine`.
  MachineRoom(const Scenario& scenario, Layout& layout, Machines machines);

  Noise Adjust(Noise noise) const;
  // What distance adds to a round trip, for the whole to be `round_trip`.
  Duration BetweenSites(Duration round_trip) const;
  void Equip(const Node& node, MachineSpec& spec);
  // When a hypervisor keeps the node's machine waiting.
  std::optional<Stalls> StolenFrom(const Node& node, uint64_t seed) const;
  // Null if processors are free.
  Cpu* OwnCore();
  // For a process that stands where `place` does.
  int RackFor(const Node& place, const MachineSpec& spec);
  // See Cpu::Limit.
  void Limit(int machine, std::optional<double> cores);

 private:
  Machines machines_;
  int64_t lanes_;
  int count_ = 0;
  int cells_;
  int racked_ = 0;
  std::deque<Cpu> cpus_;  // by machine, and then single cores
};

}  // namespace tariff::lab::sim
