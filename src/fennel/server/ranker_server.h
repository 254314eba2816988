#pragma once

#include <filesystem>
#include <string>

#include "absl/status/status.h"
#include "fennel/hardware.h"

namespace fennel {

struct ServerOptions {
  // HOST:PORT or unix:PATH.
  std::string address;
  Hardware hardware;
  std::filesystem::path world;
  // Serves only Score, reports no times and keeps no payloads, as the simplest ranker would.
  bool unary = false;
};

// Serves Fennel's ranker as tariff.v1.Ranker, on gRPC's own library, until SIGTERM or SIGINT. A call returns
// when the hardware would have finished it.
absl::Status ServeRanker(const ServerOptions& options);

}  // namespace fennel
