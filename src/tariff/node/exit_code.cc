#include "tariff/node/exit_code.h"

#include <CLI/CLI.hpp>
#include <cstdio>
#include <filesystem>
#include <iostream>

#include "tariff/net/signal_watch.h"
#include "tariff/node/shortage.h"

namespace tariff {
namespace {

constexpr int kBadInput = 2;

// CLI11 would say only that a subcommand is required.
void ListChoices(const CLI::App& app) {
  const CLI::App* command = &app;
  std::string words = app.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    words += " " + command->get_name();
  }
  if (command->get_require_subcommand_min() == 0) return;
  std::cerr << '`' << words << "` takes one of:";
  for (const CLI::App* choice : command->get_subcommands(nullptr)) std::cerr << ' ' << choice->get_name();
  std::cerr << '\n';
}

std::string ProgramName(const CLI::App& app) { return std::filesystem::path(app.get_name()).filename(); }

}  // namespace

int ExitCode(const absl::Status& failure) {
  switch (failure.code()) {
    case absl::StatusCode::kInvalidArgument:
    case absl::StatusCode::kNotFound:
      return kBadInput;
    case absl::StatusCode::kFailedPrecondition:
      return 3;
    case absl::StatusCode::kUnavailable:
      return 4;
    case absl::StatusCode::kUnknown:
      return 5;
    case absl::StatusCode::kDeadlineExceeded:
      return 6;
    case absl::StatusCode::kPermissionDenied:
    case absl::StatusCode::kUnauthenticated:
      return 7;
    case absl::StatusCode::kResourceExhausted:
      return 8;
    default:
      return 1;
  }
}

int ExitCodeAfterOutput(const CLI::App& app, int code) {
  if (std::cout.flush() && std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return code;
  std::cerr << ProgramName(app) << ": cannot write to standard output\n";
  return code == 0 ? 1 : code;
}

std::optional<int> ParseOrExitCode(CLI::App& app, int argc, char** argv) {
  HeedSignalsAsInit();
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& failure) {
    return failure.get_exit_code();
  } catch (const CLI::ParseError& error) {
    // CLI11 would say only that something required is missing, when a misspelt word is the cause.
    if (const auto unknown = app.remaining(/*recurse=*/true);
        error.get_exit_code() != 0 && !unknown.empty()) {
      std::cerr << app.get_name() << ": did not understand '" << unknown.front() << "'\n";
    }
    if (error.get_exit_code() != 0) ListChoices(app);
    return app.exit(error) == 0 ? 0 : kBadInput;
  }
  return std::nullopt;
}

int ParseAndRun(CLI::App& app, int argc, char** argv, const std::function<absl::Status()>& run) {
  if (const std::optional<int> code = ParseOrExitCode(app, argc, argv))
    return ExitCodeAfterOutput(app, *code);
  const absl::Status status = CatchThreadShortage(run);
  if (status.ok()) return 0;
  std::cerr << ProgramName(app) << ": " << status.message() << '\n';
  return ExitCode(status);
}

}  // namespace tariff
