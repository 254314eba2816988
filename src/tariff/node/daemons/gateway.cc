#include "tariff/node/daemons/gateway.h"

#include <spdlog/spdlog.h>

namespace tariff {
namespace {

// Whether callers on other machines would find this one at the address that it listens on.
bool NamesOneMachine(const std::string& address) {
  return !IsLoopback(address) && !address.starts_with("0.0.0.0:") && !address.starts_with("[::]:");
}

}  // namespace

absl::Status RunGateway(Node& node, GatewayOptions options, ValueModel* model) {
  const bool tls = options.tls || !IsLoopback(options.listen);
  const auto opened =
      GrpcFront::Open(node.network(), options.listen, tls ? node.tls() : nullptr, options.memory_mb);
  if (!opened.ok()) return opened.status();
  GrpcFront& front = **opened;
  spdlog::info("serving gRPC on {}, {}", front.address(), tls ? "with mutual TLS" : "in plaintext");
  node.on_drain = [&] { front.Drain(); };
  node.collect = [&](MetricSink& sink) { front.Collect(sink); };
  if (options.role.advertise.empty() && NamesOneMachine(front.address()))
    options.role.advertise = front.address();
  options.role.seed = node.seed();
  node.Run(*options.make(std::move(options.role), node.network(), model));
  return absl::OkStatus();
}

}  // namespace tariff
