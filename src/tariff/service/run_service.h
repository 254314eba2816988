#pragma once

#include <CLI/App.hpp>

#include "tariff/node/host/run_host.h"
#include "tariff/service/service.h"

namespace tariff::service {

// Returns the flag --service.
CLI::Option* AddServiceFlags(CLI::App& command, ServiceOptions& options);

// Runs a host that stands for an HTTP service, until it has drained. `patience` is as in ServiceLanes.
absl::Status RunServiceHost(const HostOptions& host, const ServiceOptions& options, Duration patience);

}  // namespace tariff::service
