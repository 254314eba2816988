#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/commands.h"
#include "cli/fleet_flags.h"
#include "cli/scenario_flags.h"
#include "lab/real/run.h"
#include "lab/real/try.h"
#include "lab/rivals/allocators.h"
#include "tariff/disk/files.h"

namespace tariff::cli {
namespace {

struct RunFlags {
  ScenarioFlags scenario;
  std::filesystem::path machines;
  int64_t start_at = 0;
  lab::RunOptions options;
};

absl::Status JoinMachines(const lab::Scenario& scenario, RunFlags& flags) {
  const absl::StatusOr<std::string> text = ReadFile(flags.machines);
  if (!text.ok()) return text.status();
  absl::StatusOr<std::vector<lab::Machine>> machines =
      lab::ParseMachines(scenario, *text, flags.machines.string());
  if (!machines.ok()) return machines.status();
  if (flags.options.machine >= std::ssize(*machines)) {
    return absl::InvalidArgumentError("--machine counts from 0, and the list has " +
                                      std::to_string(machines->size()));
  }
  flags.options.machines = *std::move(machines);
  flags.options.start = std::chrono::system_clock::from_time_t(flags.start_at);
  return absl::OkStatus();
}

absl::Status Run(RunFlags& flags) {
  const absl::StatusOr<lab::Scenario> scenario = flags.scenario.Read();
  if (!scenario.ok()) return scenario.status();
  std::string& allocator = flags.options.fleet.allocator;
  const absl::StatusOr<lab::Parts> parts = lab::MakeParts(allocator.empty() ? lab::kOwnAllocator : allocator);
  if (!parts.ok()) return parts.status();
  flags.options.fleet.list_cells = parts->needs_cells;
  LAB_TRY(lab::CheckPlayable(*scenario, parts->abilities));
  for (const std::string& feature : lab::UnusedFeatures(*scenario, parts->abilities))
    std::cerr << "This allocator does without " << feature << ", which the optimum uses.\n";
  if (allocator == lab::kOwnAllocator) allocator.clear();
  if (!flags.machines.empty()) LAB_TRY(JoinMachines(*scenario, flags));
  return lab::RunScenario(*scenario, flags.options, std::cerr);
}

}  // namespace

void AddLabRun(CLI::App& lab) {
  const auto flags = std::make_shared<RunFlags>();
  lab::RunOptions& options = flags->options;
  CLI::App& run = *lab.add_subcommand("run", "Play a scenario on real processes, and write what happened");
  flags->scenario.AddTo(run);
  run.add_option("--out", options.out, "The folder for the run's files")->required();
  run.add_option("--dir", options.fleet.folder, "For logs, disks and ledgers, in place of OUT/fleet");
  run.add_option("--allocator", options.fleet.allocator, lab::DescribeAllocators());
  run.add_flag("--routers", options.routers,
               "Run each gateway with a matcher as one router; a fault of either hits both");
  AddFleetFlags(run, options.fleet, options.first_port);

  const std::string group = "On several machines, each with the same flags but --machine";
  CLI::Option* list =
      run.add_option("--machines", flags->machines, "A file with lines of address,cores,region")
          ->check(CLI::ExistingFile)
          ->group(group);
  for (CLI::Option* needed : {
           run.add_option("--machine", options.machine, "This machine's place in that list, from 0")
               ->check(CLI::NonNegativeNumber),
           run.add_option("--start-at", flags->start_at, "When the scenario starts, in Unix seconds")
               ->check(CLI::Range(int64_t{0}, int64_t{1} << 32)),
           run.add_option("--certs", options.fleet.certs,
                          "From `tariff certs DIR --hosts` with every machine's IP address")
               ->check(CLI::ExistingDirectory),
       }) {
    list->needs(needed->needs(list)->group(group));
  }
  OnRun(run, [flags] { return Run(*flags); });
}

}  // namespace tariff::cli
