#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "tariff/wire/budget.pb.h"

namespace tariff::budget {

// Rule 10: the most that a planner lets one region's matchers have of one cap. A host that changes its
// matcher changes none of this, so a failover waits for no other coordinator.
struct Roll {
  // Rolls are sent whole. In a larger region, the others have room for a lost matcher's baselines.
  static constexpr size_t kMostHosts = 512;
  // Lanes, by host process.
  using Hosts = std::map<uint64_t, uint32_t>;

  // The sum of their counts, and the largest of their other terms.
  double share = 0;
  double per_lane = 0;
  double spread = 0;
  // Absent if they may have others.
  std::optional<Hosts> hosts = Hosts();

  bool operator==(const Roll&) const = default;
};

// By region. One that is absent is not limited.
using Rolls = std::map<std::string, Roll>;

void WriteRolls(const wire::CapId& cap, const Rolls& rolls, wire::Rolls& message);
Rolls ReadRolls(const wire::CapId& cap, const wire::Rolls& message);

}  // namespace tariff::budget
