#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "lab/sim/scheduler.h"
#include "tariff/policy/routing.h"

namespace tariff::lab::sim {

// The network between nodes: addresses, distances, and where packets vanish. It changes only between the
// scheduler's runs, so every thread may read it.
class Paths {
 public:
  using LossRule = std::function<double(MachineId from, MachineId to)>;

  using DelayRule = std::function<Duration(MachineId from, MachineId to, Instant now, const Packet& packet)>;

  Paths(Duration in_rack, Duration between_racks) : in_rack_(in_rack), between_racks_(between_racks) {}

  // `address` is empty for a node that listens on nothing.
  void Place(MachineId node, int site, int rack, const std::string& address);
  // Nothing listens on the old one any more.
  void Readdress(const std::string& old, const std::string& address);
  void SetRoundTrip(int site, int other_site, Duration round_trip);

  // The share of packets that vanish on each path. None do if it is empty.
  void SetLoss(LossRule rule) { loss_ = std::move(rule); }
  // What each packet waits on top of its path's delay. A rule that keeps state needs a run on one thread.
  void SetDelay(DelayRule rule) { delay_ = std::move(rule); }

  std::optional<MachineId> Find(const std::string& address) const;
  Duration OneWay(MachineId from, MachineId to) const {
    const Spot a = spots_[from];
    const Spot b = spots_[to];
    return (a.rack == b.rack ? in_rack_ : between_racks_) + one_way_[a.site][b.site];
  }
  Duration Delay(MachineId from, MachineId to, Instant now, const Packet& packet) const {
    return delay_ ? delay_(from, to, now, packet) : Duration{};
  }
  double Loss(MachineId from, MachineId to) const { return loss_ ? loss_(from, to) : 0; }
  bool IsCut(MachineId from, MachineId to) const { return Loss(from, to) >= 1; }
  bool Connects(MachineId a, MachineId b) const { return !IsCut(a, b) && !IsCut(b, a); }

 private:
  struct Spot {
    int site = 0;
    int rack = 0;
  };

  Duration in_rack_;
  Duration between_racks_;
  std::vector<Spot> spots_;
  // One more site than regions, for the tiebreaker.
  std::array<std::array<Duration, kMaxRegions + 1>, kMaxRegions + 1> one_way_{};
  absl::flat_hash_map<std::string, MachineId> addresses_;
  LossRule loss_;
  DelayRule delay_;
};

}  // namespace tariff::lab::sim
