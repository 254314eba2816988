#pragma once

#include <string>

#include "tariff/net/grpc_front.h"
#include "tariff/node/client.h"
#include "tariff/node/node.h"

namespace tariff {

struct ProxyOptions {
  ClientOptions client;
  // HOST:PORT of the public API, on loopback.
  std::string listen = "127.0.0.1:7401";
  size_t memory_mb = kDefaultCallerMemoryMb;
};

// Serves the public API through the client library, until it has drained. So a plain gRPC client on the same
// machine gets the library's promises.
absl::Status RunProxy(Node& node, ProxyOptions options);

}  // namespace tariff
