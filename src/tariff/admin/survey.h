#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tariff/admin/status.h"
#include "tariff/admin/traffic_sum.h"

namespace tariff {

// The most laggards that one region names.
inline constexpr size_t kNamedLaggards = 50;

// One region's reports, summed. Lists run parallel to the policy's; compute is in lanes and rates are a
// second.
struct RegionSurvey {
  struct Class {
    uint32_t hosts = 0;
    uint32_t live_hosts = 0;
    uint32_t resting_hosts = 0;
    // No matcher reports on them.
    uint32_t unknown_hosts = 0;
    // Of the live hosts.
    double allowance = 0;
    double spend = 0;
    // Of those that do not rest. Nobody pays the price of a class at rest, so it drifts anywhere.
    double price_sum = 0;
    double backlog_ms_sum = 0;
  };

  // Some matcher has reported lately.
  bool heard = false;
  int live_matchers = 0;
  int silent_matchers = 0;
  bool had_standby = false;
  // Of the live hosts.
  double drained_lanes = 0;
  std::vector<Class> classes;

  // Gateways that have reported lately, and the others that the region is known to have.
  int live_gateways = 0;
  int silent_gateways = 0;
  // Of the live ones, those that reach no serving matcher in any region.
  int gateways_without_hosts = 0;
  TrafficSum traffic;
  std::vector<double> routed;
  // The highest that any region's gateways report for this one.
  double pressure = 0;

  // The newest version that every node that may be doing work is known to have applied.
  uint64_t in_force = 0;
  // As `version_last_heard` in status.
  std::optional<uint64_t> last_heard;
  // As `version_with_model` in status.
  uint64_t with_model = 0;
  // Hosts come last.
  std::vector<wire::FleetStatus::Laggard> laggards;
  uint32_t laggard_count = 0;
};

std::vector<RegionSurvey> Survey(const Snapshot& snapshot, const FleetView& view);

// Requests a second by the region that they enter at, where some gateway has reported lately.
std::map<std::string, double> Arriving(const FleetView& view);

}  // namespace tariff
