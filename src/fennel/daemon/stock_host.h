#pragma once

#include <CLI/App.hpp>
#include <functional>

#include "absl/status/status.h"
#include "tariff/host/host.h"
#include "tariff/models/run_models.h"

namespace fennel {

inline constexpr const char* kStockHostSummary =
    "Run a host, with a folder of models, a ranker beside it or Fennel's stand-in";

using HostMaker = std::function<decltype(tariff::MakeHost)>;

// Adds the flags of `tariff host` and `tariff-host`. The result runs the host, once they are parsed.
std::function<absl::Status()> AddStockHost(CLI::App& command, HostMaker make_emulated = tariff::MakeHost,
                                           tariff::models::FileOpener open_file = nullptr);

}  // namespace fennel
