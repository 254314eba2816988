#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <optional>
#include <vector>

#include "lab/scenario.h"

namespace tariff::cli {

// A scenario file, and what the command line changes in it.
struct ScenarioFlags {
  std::filesystem::path file;
  std::optional<uint64_t> seed;
  std::optional<uint64_t> random_faults;
  std::optional<uint64_t> random_pressure;
  std::optional<uint64_t> random_churn;
  std::optional<uint64_t> lasting_faults;
  std::optional<int> gateways;
  std::optional<int> gateway_rate;
  std::optional<int> cell_hosts;
  double traffic = 1;
  double budget = 1;
  double hosts = 1;
  std::optional<double> duration;
  std::vector<double> squeeze;  // cores, from and to, or empty

  void AddTo(CLI::App& command);
  // `file`, or one in that folder.
  absl::StatusOr<std::filesystem::path> Pick() const;
  // The file's scenario with the changes, if that is still a valid one.
  absl::StatusOr<lab::Scenario> Read() const;
};

void AddCellHostsFlag(CLI::App& command, std::optional<int>& cell_hosts);

}  // namespace tariff::cli
