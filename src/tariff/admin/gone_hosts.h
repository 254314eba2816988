#pragma once

#include <chrono>
#include <set>
#include <string>
#include <vector>

#include "tariff/economy/units.h"
#include "tariff/wire/state.pb.h"
#include "tariff/wire/status.pb.h"

namespace tariff {

// Finds the drained hosts that have left the fleet. One status cannot tell, since a host is in no report
// while it changes matcher, or just after a coordinator's start. So a host has left only if no status lists
// it for kWatch, and each of those hears every matcher of its region.
class GoneHosts {
 public:
  // Longer than a host takes to dial again, shake hands and be reported.
  static constexpr Duration kWatch = std::chrono::seconds(8);

  explicit GoneHosts(const wire::State& state);

  // `status` lists the nodes.
  void See(const wire::FleetStatus& status);
  // The drains that no status has spoken for so far.
  const std::vector<std::string>& drains() const { return drains_; }
  // The regions whose drains stay because a matcher was not heard.
  const std::set<std::string>& unheard() const { return unheard_; }

 private:
  const wire::State& state_;
  std::vector<std::string> drains_;
  std::set<std::string> unheard_;
};

}  // namespace tariff
