#include <CLI/CLI.hpp>
#include <cmath>
#include <fstream>
#include <iostream>

#include "absl/strings/match.h"
#include "absl/strings/strip.h"
#include "cli/commands.h"
#include "lab/sim/parallel.h"
#include "lab/whatif/forecast.h"
#include "lab/whatif/report.h"
#include "tariff/disk/files.h"
#include "tariff/policy/file/policy_file.h"

namespace tariff::cli {
namespace {

namespace whatif = lab::whatif;

struct Flags {
  std::string input;
  std::string fleet;
  std::string out = "whatif.html";
  whatif::Questions questions;
  double duration = 60;
  int threads = lab::sim::Cores();
  bool json = false;
  bool quiet = false;
};

absl::StatusOr<whatif::Subject> ReadSubject(const Flags& flags) {
  const bool is_scenario = absl::EndsWithIgnoreCase(flags.input, ".toml");
  if (is_scenario && !flags.fleet.empty())
    return absl::InvalidArgumentError("--fleet goes with a log; a scenario has its own");
  std::optional<lab::Scenario> scenario;
  if (const std::string& path = is_scenario ? flags.input : flags.fleet; !path.empty()) {
    absl::StatusOr<lab::Scenario> read = lab::ReadScenario(path);
    if (!read.ok()) return read.status();
    const auto lacks_models = [](const lab::HardwareClass& it) {
      return !it.held.empty() || std::ranges::min(it.speed) == 0;
    };
    if (read->NamesProducts() || read->handoffs || read->cache ||
        std::ranges::any_of(read->classes, lacks_models))
      return absl::InvalidArgumentError(path +
                                        ": a study cannot have products, placement, handoffs or a cache");
    scenario = *std::move(read);
  }
  if (is_scenario) return whatif::FromScenario(*std::move(scenario), FromSeconds(flags.duration));

  const absl::StatusOr<std::string> text = ReadFile(flags.input);
  if (!text.ok()) return text.status();
  absl::StatusOr<whatif::RequestLog> log = whatif::ParseRequestLog(*text, flags.input);
  if (!log.ok()) return log.status();
  return whatif::FromLog(*std::move(log), std::move(scenario), FromSeconds(flags.duration));
}

// A policy goes only with a decision log, so then a faulty log is not taken for another kind of input.
bool IsDecisionLog(const Flags& flags) {
  if (std::filesystem::is_regular_file(flags.fleet) && LoadPolicyFile(flags.fleet).ok()) return true;
  if (!std::filesystem::is_regular_file(flags.input)) return false;
  std::string line;
  std::getline(std::ifstream(flags.input) >> std::ws, line);
  return absl::StartsWith(absl::StripPrefix(line, "\xEF\xBB\xBF"), "{");
}

absl::Status RunOnDecisions(const Flags& flags) {
  if (flags.fleet.empty())
    return absl::InvalidArgumentError("a decision log needs --fleet, with what `tariff policy show` prints");
  const absl::StatusOr<wire::Policy> policy = LoadPolicyFile(flags.fleet);
  const absl::StatusOr<std::string> text = policy.ok() ? ReadFile(flags.input) : policy.status();
  if (!text.ok()) return text.status();
  const absl::StatusOr<whatif::Decisions> decisions = whatif::ParseDecisions(*text, flags.input, *policy);
  if (!decisions.ok()) return decisions.status();
  const absl::StatusOr<whatif::Forecast> forecast = MakeForecast(*decisions, flags.questions);
  if (forecast.ok()) std::cout << (flags.json ? ToJson(*forecast) : ToText(*forecast));
  return forecast.status();
}

absl::Status Run(const Flags& flags) {
  if (IsDecisionLog(flags)) return RunOnDecisions(flags);
  if (!flags.questions.traffic.empty())
    return absl::InvalidArgumentError("--traffic goes with a decision log; a scenario states its own rates");
  // CLI11's ranges let NaN through.
  if (std::isnan(flags.duration)) return absl::InvalidArgumentError("--duration takes a number");
  for (const std::string& input : {flags.input, flags.fleet}) {
    if (std::error_code absent; std::filesystem::equivalent(input, flags.out, absent)) {
      return absl::InvalidArgumentError("--out would overwrite " + input);
    }
  }
  if (!std::filesystem::is_directory(std::filesystem::absolute(flags.out).parent_path())) {
    return absl::InvalidArgumentError("the folder for " + flags.out + " does not exist");
  }
  const absl::StatusOr<whatif::Subject> subject = ReadSubject(flags);
  if (!subject.ok()) return subject.status();
  const absl::StatusOr<whatif::Study> study =
      whatif::Conduct(*subject, flags.questions, flags.threads, flags.quiet);
  if (!study.ok()) return study.status();
  std::cout << (flags.json ? ToJson(*study) : ToText(*study));

  absl::Status written = WriteFile(flags.out, ToHtml(*study, std::filesystem::path(flags.input).filename()));
  if (!written.ok()) return written;
  if (!flags.quiet) std::cerr << "The report is in " << flags.out << '\n';
  return absl::OkStatus();
}

}  // namespace

void AddWhatIf(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "whatif", "Simulate a bigger model, fewer hosts or a lost region, and say what to buy");
  const auto flags = std::make_shared<Flags>();
  const auto ask = [&](const char* name, std::vector<std::string>& questions, const char* help) {
    command.add_option(name, questions, help)->delimiter(',')->allow_extra_args(false);
  };
  command
      .add_option("input", flags->input,
                  "Your matchers' decision log, a scenario (.toml), or a CSV log of requests")
      ->required()
      ->check(CLI::ExistingFile);
  command.add_option("--fleet", flags->fleet,
                     "For a decision log, your policy; for a CSV log, a scenario that serves it");
  ask("--bigger-model", flags->questions.bigger_models,
      "SCORER:COST[:GAIN], factors on its time and on what it adds");
  ask("--hosts", flags->questions.hosts, "[CLASS:]FACTOR on the number of hosts");
  ask("--lose", flags->questions.lost_regions, "A region");
  ask("--traffic", flags->questions.traffic, "For a decision log, a FACTOR on the requests: how many hosts?");
  ask("--host-cost", flags->questions.host_costs, "CLASS:AMOUNT for each class, to weigh purchases by");
  command.add_option("--duration", flags->duration, "The most seconds to simulate for each case")
      ->check(CLI::Range(4.0, 3600.0))
      ->capture_default_str();
  command.add_option("--out", flags->out, "The report")->capture_default_str();
  command.add_option("--threads", flags->threads, "Cases to simulate at once")->check(CLI::Range(1, 1024));
  command.add_flag("--json", flags->json, "Print the figures as JSON");
  command.add_flag("--quiet", flags->quiet, "Show no progress");
  command.footer(
      "Without a question, it asks --bigger-model large:2:1.2, --hosts 0.8, and --lose of the busiest "
      "region.");
  OnRun(command, [flags] { return Run(*flags); });
}

}  // namespace tariff::cli
