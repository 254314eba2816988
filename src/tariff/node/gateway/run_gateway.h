#pragma once

#include <CLI/App.hpp>
#include <string>
#include <vector>

#include "tariff/gateway/gateway.h"
#include "tariff/net/grpc_front.h"
#include "tariff/node/node.h"

// The gateway library: all that a program needs to estimate requests with a value model of its own.
namespace tariff {

struct GatewayOptions {
  GatewayConfig role;
  // HOST:PORT of the public API.
  std::string listen = "127.0.0.1:7400";
  // Requires mutual TLS of callers on loopback too. Elsewhere it is always required.
  bool tls = false;
  // The most memory that callers can take.
  size_t memory_mb = kDefaultCallerMemoryMb;
  std::function<decltype(MakeGateway)> make = MakeGateway;
  // If 0, they start under load, up to one for each core that it may use.
  int threads = 0;
  // In place of `role.number`, it takes one that follows from its machine and address.
  bool any_number = false;
  // HOST:PORT for HTTP callers; none if empty.
  std::string listen_http = {};
  // The networks from which that takes plain HTTP. Without any, it has the rules of `listen`.
  std::vector<std::string> plain_networks = {};
};

// Runs a gateway until it has drained. `node` has a router's credential. `model` may be null.
absl::Status RunGateway(Node& node, GatewayOptions options, ValueModel* model);

// For a gateway program with flags of its own. AddNodeFlags comes first.
void AddGatewayFlags(CLI::App& command, GatewayOptions& options);

// A whole main(), with the flags of `tariff gateway`. Returns the exit code.
int GatewayMain(int argc, char** argv, ValueModel& model);

}  // namespace tariff
