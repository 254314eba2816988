#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/commands.h"
#include "cli/scenario_flags.h"
#include "tariff/node/exit_code.h"
#include "tariff/node/shortage.h"

namespace tariff::cli {

namespace {

// CLI11 also reads the environment for commands that were not called. That would fail this one, or overwrite
// its flags.
void ReadVariablesOnlyIfCalled(CLI::App& command) {
  std::vector<std::pair<CLI::Option*, std::string>> variables;
  for (CLI::Option* option : command.get_options()) {
    variables.emplace_back(option, option->get_envname());
    option->envname("");
  }
  command.preparse_callback([variables](size_t /*words*/) {
    for (const auto& [option, name] : variables) option->envname(name);
  });
  for (CLI::App* subcommand : command.get_subcommands(nullptr)) ReadVariablesOnlyIfCalled(*subcommand);
}

}  // namespace

void OnRun(CLI::App& command, std::function<absl::Status()> action) {
  command.callback([action = std::move(action)] {
    const absl::Status status = CatchThreadShortage(action);
    if (status.ok()) return;
    std::cerr << "tariff: " << status.message() << '\n';
    throw CLI::RuntimeError(ExitCode(status));
  });
}

}  // namespace tariff::cli

int main(int argc, char** argv) {
  CLI::App app("Decides how much ranking compute each request gets.", "tariff");
  app.set_version_flag("--version", "tariff " TARIFF_VERSION);
  app.require_subcommand(1);
  tariff::cli::AddStatus(app);
  tariff::cli::AddUsage(app);
  tariff::cli::AddRankAndExplain(app);
  tariff::cli::AddPolicy(app);
  tariff::cli::AddStage(app);
  tariff::cli::AddOverrides(app);
  tariff::cli::AddCaps(app);
  tariff::cli::AddModel(app);
  tariff::cli::AddCerts(app);
  tariff::cli::AddServer(app);
  tariff::cli::AddMachines(app);
  tariff::cli::AddHost(app);
  tariff::cli::AddStore(app);
  tariff::cli::AddRoles(app);
  tariff::cli::AddWhatIf(app);
  CLI::App& lab = *app.add_subcommand("lab", "Run, simulate and check scenarios");
  lab.require_subcommand(1);
  tariff::cli::AddLabRun(lab);
  tariff::cli::AddDemo(app, lab);
  tariff::cli::AddFit(lab);
  tariff::cli::AddCheck(lab);
  tariff::cli::AddSimulate(lab);
  tariff::cli::AddRival(lab);
  tariff::cli::AddLabRanker(lab);
  tariff::cli::ReadVariablesOnlyIfCalled(app);

  // Last, because subcommands inherit a footer.
  app.footer(tariff::kExitCodes);
  return tariff::ExitCodeAfterOutput(app, tariff::ParseOrExitCode(app, argc, argv).value_or(0));
}
