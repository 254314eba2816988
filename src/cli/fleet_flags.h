#pragma once

#include <CLI/CLI.hpp>

#include "lab/real/launch.h"

namespace tariff::cli {

// The flags of every command that starts a scenario's fleet.
inline void AddFleetFlags(CLI::App& command, lab::FleetOptions& fleet, int& first_port) {
  CLI::Option* real_cpu =
      command.add_flag("--real-cpu", fleet.real_cpu, "Lanes are threads that burn processor time");
  command
      .add_option("--grpc-ranker", fleet.grpc_ranker,
                  "Each host calls a ranker in another process, in this way")
      ->check(CLI::IsMember({"stream", "unary"}))
      ->excludes(real_cpu);
  command.add_option("--first-port", first_port, "Nodes listen on ports from this one up")
      ->check(CLI::Range(1024, lab::kPortLimit))
      ->capture_default_str();
  command.add_option("--log-level", fleet.log_level, "For the nodes' logs")->capture_default_str();
}

}  // namespace tariff::cli
