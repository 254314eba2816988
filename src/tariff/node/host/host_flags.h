#pragma once

#include <CLI/App.hpp>

#include "tariff/node/exit_code.h"
#include "tariff/node/host/run_host.h"

namespace tariff {

// For a host program with flags of its own.
void AddHostFlags(CLI::App& command, HostOptions& options);

}  // namespace tariff
