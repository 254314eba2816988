#pragma once

#include <optional>
#include <vector>

#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/budgets.h"

namespace tariff {

// What a region needs to begin a waiting cap while it hears no coordinator: their last time of day, and their
// last count of working and silent lanes. Every node keeps these, for a neighbour that restarts meanwhile.
class CapClock {
 public:
  explicit CapClock(const MeshRole& mesh) : mesh_(mesh) {}

  // The last `Beat.fleet_ms`, plus the time since. 0 if it has heard none, or no cap waits.
  int64_t FleetMs(Time now);
  // The census lacks hosts that have joined since the store last took a write.
  LaneTotals WorkingLanes() const;
  const wire::Absence& absence() const { return absence_; }
  void FillBeat(Time now, const Peer& to, wire::Beat& beat);

 private:
  void Listen(Time now);

  const MeshRole& mesh_;
  // When the fleet's time was 0, by this node's steady clock.
  std::optional<Time> epoch_;
  std::vector<float> lanes_;
  wire::Absence absence_;
  Time listened_at_ = kLongAgo;
};

}  // namespace tariff
