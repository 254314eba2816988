#pragma once

#include <string>

#include "tariff/gateway/gateway.h"
#include "tariff/net/grpc_front.h"
#include "tariff/node/node.h"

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
};

// Runs a gateway until it has drained. `node` has a router's credential. If `model` is null, callers send
// the estimates.
absl::Status RunGateway(Node& node, GatewayOptions options, ValueModel* model);

}  // namespace tariff
