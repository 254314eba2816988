#include "tariff/node/gateway/run_gateway.h"

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "tariff/node/exit_code.h"
#include "tariff/node/flags.h"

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
  front.AwaitRole();
  node.on_drain = [&] { front.Drain(); };
  node.wind_up = [&] { return front.WindUp(); };
  node.collect = [&](MetricSink& sink) { front.Collect(sink); };
  if (options.role.advertise.empty() && NamesOneMachine(front.address()))
    options.role.advertise = front.address();
  options.role.seed = node.seed();
  node.Run(*options.make(std::move(options.role), node.network(), model));
  return absl::OkStatus();
}

void AddGatewayFlags(CLI::App& command, GatewayOptions& options) {
  GatewayConfig& role = options.role;
  command.add_option("--region", role.region, "Its region in the policy")->required();
  command.add_option("--number", role.number, "Its number among the region's gateways")
      ->capture_default_str();
  AddAddress(command, "--listen", options.listen, "Where to serve gRPC; beyond loopback, with mutual TLS");
  AddAddress(command, "--advertise", role.advertise,
             "Where other gateways send callers to reach it; by default --listen, if that names one machine");
  command.add_flag("--tls", options.tls, "Require mutual TLS on loopback too");
  AddAddresses(command, "--coordinators", role.coordinators, "Its region's coordinators")->required();
  AddAddresses(command, "--seeds", role.seeds,
               "Matchers to learn a first version from if no coordinator answers");
  command.add_option("--max-in-flight", role.max_in_flight, "Requests past this many are refused")
      ->check(CLI::Range(1, 10'000'000))
      ->capture_default_str();
  AddMemoryFlag(command, options.memory_mb);
}

int GatewayMain(int argc, char** argv, ValueModel& model) {
  CLI::App app("Serves as a gateway of a Tariff fleet, with a value model of its own.");
  NodeOptions common;
  GatewayOptions options;
  AddNodeFlags(app, "gateway", common);
  AddBatchFlag(app, common);
  AddGatewayFlags(app, options);
  return ParseAndRun(app, argc, argv, [&] {
    const absl::StatusOr<std::unique_ptr<Node>> node = Node::Make(common, Credential::Kind::kRouter);
    return node.ok() ? RunGateway(**node, options, &model) : node.status();
  });
}

}  // namespace tariff
