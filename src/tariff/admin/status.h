#pragma once

#include <set>
#include <string>
#include <vector>

#include "tariff/policy/snapshot.h"
#include "tariff/wire/report.pb.h"
#include "tariff/wire/status.pb.h"

namespace tariff {

class ProductBook;

// A node that has not reported for this long is silent.
inline constexpr Duration kReportLife = std::chrono::milliseconds(2500);

// What one coordinator has heard from the whole fleet, however long ago. It borrows the reports.
struct FleetView {
  template <class Report>
  struct Heard {
    const Report* report = nullptr;
    Duration age{};
  };
  struct Coordinator {
    std::string name;
    std::string region;
    Version version{};
    Duration age{};
  };

  struct Host {
    const wire::HostReport* report = nullptr;
    const wire::CellReport* matcher = nullptr;
  };
  struct Router {
    std::string name;
    // May be empty for a matcher.
    std::string region;
    Version version{};
  };

  std::string coordinator;
  bool reaches_store = false;
  // How long the coordinator has known of the last operator's change.
  Duration change_age{};
  // How long matchers' reports have come without a break.
  Duration listened{};
  // The latest from each matcher, but for any that has left, or whose hosts have all gone to others.
  std::vector<Heard<wire::CellReport>> matchers;
  // The regions in which the coordinator has heard two matchers at once.
  std::set<std::string> had_standby;
  // What the matcher that had it last says of each host, in the order of their names.
  std::vector<Host> hosts;
  // The latest from each gateway.
  std::vector<Heard<wire::GatewayReport>> gateways;
  // The others.
  std::vector<Coordinator> coordinators;
  // Those that hold a version which the store has lost.
  std::vector<Router> ahead;
  // May be null. Its times are by the clock of `now`.
  const ProductBook* products = nullptr;
  Time now{};
  // The product to describe in full. Empty for `default`, or else the only one.
  std::string product;
};

// The region's entry in `State.gateway_counts`, or 0.
uint32_t CountedGateways(const wire::State& state, const std::string& region);

wire::FleetStatus MakeStatus(const Snapshot& snapshot, const FleetView& view);

}  // namespace tariff
