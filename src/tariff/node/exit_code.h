#pragma once

#include <CLI/App.hpp>
#include <functional>
#include <optional>

#include "absl/status/status.h"

// How `tariff`, `tariff-host` and users' own hosts end.
namespace tariff {

inline constexpr const char* kExitCodes = R"(Exit codes:
  0  success
  1  any other failure
  2  bad usage or input
  3  a condition does not hold, such as --if-version
  4  the fleet is out of reach; nothing changed
  5  the change may or may not be stored
  6  a wait ran out; a change is stored, but not yet in force everywhere
  7  the credential is not allowed to do this
  8  the request was refused)";

int ExitCode(const absl::Status& failure);

// `code`, unless that is 0 and some of the standard output could not be written. It then says so.
int ExitCodeAfterOutput(const CLI::App& app, int code);

// Parses the command line and runs its callbacks. Returns the exit code if that ends the program, as help
// and errors do.
std::optional<int> ParseOrExitCode(CLI::App& app, int argc, char** argv);

// Parses the command line, then calls `run`. Prints any error and returns the exit code.
int ParseAndRun(CLI::App& app, int argc, char** argv, const std::function<absl::Status()>& run);

}  // namespace tariff
