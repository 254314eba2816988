#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "lab/sim/users.h"
#include "lab/whatif/request_log.h"

namespace tariff::lab::whatif {

// The fleet and traffic that questions are asked about, cut down to a size that simulates quickly.
struct Subject {
  Scenario scenario;
  // If set, these are replayed in a loop of `period` instead of the scenario's traffic.
  std::shared_ptr<const std::vector<Request>> requests;
  Duration period{};
  // The share of the real hosts and requests that is simulated.
  double sample = 1;
  // By region and class, if that is under 1: that share of the hosts, before it was rounded.
  std::vector<std::vector<double>> exact_hosts;
  std::vector<std::string> assumptions;

  sim::Users::Source Replay(int region, int shard, int shards) const;
};

// Faults and operators' changes are left out. Runs last at most `longest`.
Subject FromScenario(Scenario scenario, Duration longest);
// Without a `fleet`, it is one like Fennel's that is sized for the log.
absl::StatusOr<Subject> FromLog(RequestLog log, std::optional<Scenario> fleet, Duration longest);

}  // namespace tariff::lab::whatif
