#include "cli/scenario_flags.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <cstdlib>

#include "lab/random_faults.h"
#include "lab/scaling.h"

namespace tariff::cli {

absl::StatusOr<std::filesystem::path> ScenarioFlags::Pick() const {
  std::error_code error;
  std::vector<std::filesystem::path> files;
  for (const auto& entry : std::filesystem::directory_iterator(file, error)) {
    if (entry.path().extension() == ".toml") files.push_back(entry.path());
  }
  if (error) return file;
  if (files.empty()) return absl::NotFoundError(file.string() + " is a folder with no .toml file");
  std::ranges::sort(files);
  return files[seed.value_or(0) % files.size()];
}

void AddCellHostsFlag(CLI::App& command, std::optional<int>& cell_hosts) {
  command.add_option("--cell-hosts", cell_hosts, "The most hosts in a cell")->check(CLI::Range(1, 10'000));
}

void ScenarioFlags::AddTo(CLI::App& command) {
  // CLI11's ranges let NaN through.
  const CLI::Validator number(
      [](const std::string& text) {
        return std::isnan(std::strtod(text.c_str(), nullptr)) ? "not a number" : "";
      },
      "");
  const CLI::Validator factor = number & CLI::Range(0.001, 1000.0);
  const CLI::Range seeds(int64_t{0}, INT64_MAX);
  command.add_option("scenario", file, "A scenario file, or a folder of them from which the seed picks one")
      ->required();
  command.add_option("--seed", seed, "Replace the scenario's seed")->check(seeds);
  command.add_option("--random-faults", random_faults, "Add faults and changes drawn from this seed")
      ->check(seeds);
  command.add_option("--random-pressure", random_pressure, "Add stalls and squeezes drawn from this seed")
      ->check(seeds);
  command
      .add_option("--random-churn", random_churn,
                  "Add replaced nodes, unexpected hosts and spells without a planner, drawn from this seed")
      ->check(seeds);
  command
      .add_option("--lasting-faults", lasting_faults,
                  "For one such seed in four, leave some faults in place to the end")
      ->check(seeds);
  command.add_option("--gateways", gateways, "At least this many in the fleet")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--gateway-rate", gateway_rate, "A gateway for each so many requests a second")
      ->check(CLI::Range(1000, 1'000'000));
  AddCellHostsFlag(command, cell_hosts);
  command.add_option("--traffic", traffic, "Multiply the traffic")->check(factor);
  command.add_option("--budget", budget, "Multiply the budgets")->check(factor);
  command.add_option("--hosts", hosts, "Multiply the hosts")->check(factor);
  command.add_option("--duration", duration, "End after this many seconds")
      ->check(number & CLI::Range(1.0, 86'400.0));
  command
      .add_option("--squeeze", squeeze,
                  "CORES,FROM,TO: leave each machine so many cores between those seconds")
      ->delimiter(',')
      ->expected(3)
      ->allow_extra_args(false)
      ->check(number & CLI::Range(0.0, 86'400.0));
}

absl::StatusOr<lab::Scenario> ScenarioFlags::Read() const {
  const absl::StatusOr<std::filesystem::path> path = Pick();
  if (!path.ok()) return path.status();
  absl::StatusOr<lab::Scenario> read = lab::ReadScenario(*path);
  if (!read.ok()) return read;
  lab::Scenario& scenario = *read;
  scenario.seed = seed.value_or(scenario.seed);
  scenario.gateway_rate = gateway_rate.value_or(scenario.gateway_rate);
  scenario.cell_hosts = cell_hosts.value_or(scenario.cell_hosts);
  lab::ScaleTraffic(scenario, traffic);
  lab::ScaleBudgets(scenario, budget);
  lab::ScaleHosts(scenario, hosts);
  if (duration) lab::SetDuration(scenario, FromSeconds(*duration));
  if (gateways) scenario.min_entry_routers = (*gateways - 1) / scenario.region_count() + 1;
  if (!squeeze.empty()) {
    if (squeeze[0] == 0 || squeeze[1] >= squeeze[2] || FromSeconds(squeeze[1]) >= scenario.duration) {
      return absl::InvalidArgumentError("--squeeze needs CORES above 0, and FROM before both TO and the end");
    }
    lab::Event& event = scenario.events.emplace_back();
    event.kind = lab::Event::Kind::kSqueeze;
    event.cores = squeeze[0];
    event.at = FromSeconds(squeeze[1]);
    event.end = FromSeconds(squeeze[2]);
  }
  if (random_faults) lab::AddRandomFaults(scenario, *random_faults);
  if (random_pressure) lab::AddRandomPressure(scenario, *random_pressure);
  if (random_churn) lab::AddRandomChurn(scenario, *random_churn);
  if (lasting_faults) lab::LeaveFaultsInPlace(scenario, *lasting_faults);
  // Scaling can leave what no file may say.
  return lab::ParseScenario(lab::FormatScenario(scenario), "the adjusted scenario");
}

}  // namespace tariff::cli
