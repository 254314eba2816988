#include "tariff/node/daemons/gateway.h"

#include <spdlog/spdlog.h>

namespace tariff {

absl::Status RunGateway(Node& node, GatewayOptions options, ValueModel* model) {
  const bool tls = options.tls || !IsLoopback(options.listen);
  const auto opened =
      GrpcFront::Open(node.network(), options.listen, tls ? node.tls() : nullptr, options.memory_mb);
  if (!opened.ok()) return opened.status();
  GrpcFront& front = **opened;
  spdlog::info("serving gRPC on {}, {}", front.address(), tls ? "with mutual TLS" : "in plaintext");
  node.on_drain = [&] { front.Drain(); };
  node.collect = [&](MetricSink& sink) { front.Collect(sink); };
  options.role.seed = node.seed();
  node.Run(*options.make(std::move(options.role), node.network(), model));
  return absl::OkStatus();
}

}  // namespace tariff
