#include "lab/real/demo.h"
#include "lab/abilities.h"

#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/commands.h"
#include "cli/fleet_flags.h"
#include "cli/scenario_flags.h"

namespace tariff::cli {
namespace {

struct DemoFlags {
  std::filesystem::path scenario;
  lab::DemoOptions options;
  std::filesystem::path out;
  uint64_t seed = 0;
  std::optional<int> cell_hosts;

  absl::StatusOr<lab::Scenario> Scenario() const {
    absl::StatusOr<lab::Scenario> read = scenario.empty() ? lab::DemoScenario() : lab::ReadScenario(scenario);
    if (!read.ok()) return read;
    if (absl::Status playable = lab::CheckPlayable(*read, {}); !playable.ok()) return playable;
    read->cell_hosts = cell_hosts.value_or(read->cell_hosts);
    return read;
  }
};

std::shared_ptr<DemoFlags> AddDemoFlags(CLI::App& command) {
  auto flags = std::make_shared<DemoFlags>();
  command.add_option("--scenario", flags->scenario, "Take the fleet and its traffic from this file");
  command.add_option("--address", flags->options.address, "The loopback address that the nodes listen on")
      ->check(CLI::ValidIPV4)
      ->capture_default_str();
  AddCellHostsFlag(command, flags->cell_hosts);
  AddFleetFlags(command, flags->options.fleet, flags->options.first_port);
  return flags;
}

}  // namespace

void AddDemo(CLI::App& app, CLI::App& lab) {
  CLI::App& demo =
      *app.add_subcommand("demo", "Run a small fleet with traffic on this machine, until Ctrl-C");
  auto flags = AddDemoFlags(demo);
  demo.add_option("--dir", flags->options.fleet.folder,
                  "Keep certificates and logs here, not in a temporary folder");
  demo.add_flag("--traffic,!--no-traffic", flags->options.traffic, "Whether to send requests");
  demo.add_option("--describe", flags->options.describe,
                  "Write the nodes' addresses, process ids and commands here, as JSON");
  OnRun(demo, [flags] {
    const absl::StatusOr<lab::Scenario> scenario = flags->Scenario();
    return scenario.ok() ? lab::RunDemo(*scenario, flags->options, std::cout) : scenario.status();
  });

  CLI::App& load = *lab.add_subcommand(
      "load", "Send traffic to a demo that has the same flags, and record it until Ctrl-C");
  flags = AddDemoFlags(load);
  load.add_option("--out", flags->out, "The folder for record.csv")->required();
  load.add_option("--seed", flags->seed, "Added to the scenario's")->check(CLI::Range(0, INT32_MAX));
  OnRun(load, [flags] {
    absl::StatusOr<lab::Scenario> scenario = flags->Scenario();
    if (!scenario.ok()) return scenario.status();
    scenario->seed += flags->seed;
    return lab::LoadDemo(*scenario, flags->options, flags->out, std::cout);
  });
}

}  // namespace tariff::cli
