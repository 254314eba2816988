#pragma once

#include <CLI/App.hpp>
#include <functional>

#include "absl/status/status.h"

namespace tariff::cli {

// Makes `action` what `command` does. A failure is printed and becomes the exit code.
void OnRun(CLI::App& command, std::function<absl::Status()> action);

// Each of these adds one family of subcommands, and has a file of its own.
void AddCerts(CLI::App& app);
void AddDemo(CLI::App& app, CLI::App& lab);
void AddLabRun(CLI::App& lab);
void AddLabRanker(CLI::App& lab);
void AddServer(CLI::App& app);
void AddMachines(CLI::App& app);
void AddStore(CLI::App& app);
void AddStatus(CLI::App& app);
void AddRankAndExplain(CLI::App& app);
void AddPolicy(CLI::App& app);
void AddOverrides(CLI::App& app);
void AddCaps(CLI::App& app);
void AddUsage(CLI::App& app);
void AddModel(CLI::App& app);
void AddStage(CLI::App& app);
void AddFit(CLI::App& lab);
void AddHost(CLI::App& app);
void AddRoles(CLI::App& app);
void AddCheck(CLI::App& lab);
void AddRival(CLI::App& lab);
void AddSimulate(CLI::App& lab);
void AddWhatIf(CLI::App& app);

}  // namespace tariff::cli
