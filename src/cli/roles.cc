#include <CLI/CLI.hpp>

#include "absl/strings/str_split.h"
#include "cli/commands.h"
#include "cli/roles.h"
#include "fennel/daemon/conditions.h"
#include "fennel/value_model.h"
#include "tariff/node/daemons/coordinator.h"
#include "tariff/node/daemons/matcher.h"
#include "tariff/node/daemons/proxy.h"
#include "tariff/node/daemons/relay.h"
#include "tariff/node/flags.h"
#include "tariff/node/gateway/run_gateway.h"

namespace tariff::cli {
namespace {

using Kind = Credential::Kind;

CLI::App& AddRole(CLI::App& app, const std::string& name, const std::string& help, Kind kind,
                  const std::function<absl::Status(Node&, const NodeOptions&)>& run) {
  CLI::App& command = *app.add_subcommand(name, help);
  const auto options = std::make_shared<NodeOptions>();
  AddNodeFlags(command, name, *options);
  if (kind == Kind::kRouter) AddBatchFlag(command, *options);
  OnRun(command, [=] {
    const absl::StatusOr<std::unique_ptr<Node>> node = Node::Make(*options, kind);
    return node.ok() ? run(**node, *options) : node.status();
  });
  return command;
}

void AddProxy(CLI::App& app) {
  struct Flags : ProxyOptions {
    std::vector<std::string> regions;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App& command =
      AddRole(app, "proxy", "Serve the public API on this machine, through the client library", Kind::kClient,
              [flags](Node& node, const NodeOptions& common) {
                for (const std::string& region : flags->regions) {
                  flags->client.gateways.push_back(absl::StrSplit(region, ','));
                }
                flags->client.certs = common.certs;
                flags->client.bind = common.bind;
                return RunProxy(node, *flags);
              });
  command.get_option("--certs")->required(false)->description(
      "Folder with client.crt; without it, gateways must be plaintext");
  command
      .add_option("--gateways", flags->regions, "One region's gateways; give it again for each other region")
      ->type_name("HOST:PORT,...")
      ->required();
  command.add_flag("--discover,!--no-discover", flags->client.discover,
                   "Go on to the gateways that those tell of, as it does by default");
  AddAddress(command, "--listen", flags->listen, "Where to serve gRPC, on loopback");
  AddMemoryFlag(command, flags->memory_mb);
}

void AddGateway(CLI::App& app, const lab::Parts& parts) {
  struct Flags : GatewayOptions {
    std::string model = "none";
    std::string world;
    double noise = 0;
  };
  const auto flags = std::make_shared<Flags>();
  flags->make = std::cref(parts.gateway);
  CLI::App& command =
      AddRole(app, "gateway", "Serve the public API, and route requests to matchers", Kind::kRouter,
              [flags](Node& node, const NodeOptions&) {
                if (flags->model == "none") return RunGateway(node, *flags, nullptr);
                fennel::ValueModel model(flags->noise);
                const auto watch = fennel::WatchConditions(node.loop(), flags->world,
                                                           [&](const auto& now) { model.SetBias(now.bias); });
                return watch.ok() ? RunGateway(node, *flags, &model) : watch.status();
              });
  AddGatewayFlags(command, *flags);
  command
      .add_option("--model", flags->model,
                  "The value model; with none, estimates are the callers' or learned")
      ->check(CLI::IsMember({"none", "fennel"}))
      ->capture_default_str();
  command
      .add_option("--world", flags->world, "File of errors for Fennel's model to make, read again on SIGHUP")
      ->type_name("FILE");
  command
      .add_option("--estimate-noise", flags->noise, "Sigma of a log-normal error for Fennel's model to make")
      ->check(CLI::Range(0.0, 10.0));
}

void AddMatcher(CLI::App& app, const lab::Parts& parts) {
  const auto flags = std::make_shared<MatcherOptions>();
  flags->make = std::cref(parts.matcher);
  CLI::App& command = AddRole(app, "matcher", "Feed some of a region's hosts", Kind::kRouter,
                              [flags](Node& node, const NodeOptions&) { return RunMatcher(node, *flags); });
  command.add_option("--region", flags->role.region, "Its region; by default its coordinators'")
      ->check(Utf8Text());
  command.add_option("--name", flags->role.name, "A name that no other matcher has; by default its address")
      ->check(Utf8Text());
  command.add_option("--cell", flags->role.cell, "A label to drain it by, or its cell in the policy")
      ->check(Utf8Text());
  command.add_option("--seat", flags->role.seat, "Which of that cell's two addresses is its own")
      ->check(CLI::Range(0, 1))
      ->needs("--cell")
      ->each([flags](const std::string&) { flags->seated = true; });
  AddAddress(command, "--listen", flags->listen, "Where to accept hosts and gateways")->required();
  AddAddress(command, "--advertise", flags->role.advertise, "Where they reach it; by default --listen");
  AddAddresses(command, "--coordinators", flags->role.coordinators, "Its region's coordinators")->required();
  command.add_option("--decisions", flags->decisions, "Where to write sampled decisions, as JSON lines")
      ->type_name("FILE");
  command.add_option("--decisions-mb", flags->decisions_mb, "The most to keep of them")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
}

void AddCoordinator(CLI::App& app, const lab::Parts& parts) {
  const auto flags = std::make_shared<CoordinatorOptions>();
  flags->make = std::cref(parts.coordinator);
  CLI::App& command = AddRole(app, "coordinator", "Pass versions down and reports up, and plan when elected",
                              Kind::kCoordinator, [flags](Node& node, const NodeOptions& common) {
                                flags->store.certs = common.certs;
                                flags->store.bind = common.bind;
                                return RunCoordinator(node, *flags);
                              });
  command.add_option("--name", flags->role.name, "A name that no other coordinator has")
      ->check(Utf8Text())
      ->required();
  command
      .add_option("--region", flags->role.region,
                  "Its region in the policy, or any other name at a third site")
      ->check(Utf8Text())
      ->required();
  AddAddress(command, "--listen", flags->listen, "Where routers, operators and coordinators reach it")
      ->required();
  AddAddresses(command, "--peers", flags->role.peers, "The fleet's other coordinators");
  AddAddresses(command, "--store", flags->store.members, "The store's members")->required();
  command
      .add_option("--store-prefix", flags->store.prefix,
                  "Makes --store an etcd of your own, in which all of the fleet's keys start with this")
      ->check(Utf8Text());
  command.add_option("--policy", flags->policy, "Becomes version 1 if the store is empty")->type_name("FILE");
  command
      .add_option("--data", flags->data,
                  "Where it saves each version; by default systemd's or the user's state folder")
      ->type_name("DIR");
}

void AddRelay(CLI::App& app) {
  const auto flags = std::make_shared<RelayOptions>();
  CLI::App& command =
      AddRole(app, "relay", "Stand in for the coordinators towards part of a large region",
              Kind::kCoordinator, [flags](Node& node, const NodeOptions&) { return RunRelay(node, *flags); });
  command.add_option("--name", flags->role.name, "A name that no other node has")
      ->check(Utf8Text())
      ->required();
  command.add_option("--region", flags->role.region, "Its region in the policy")
      ->check(Utf8Text())
      ->required();
  AddAddress(command, "--listen", flags->listen, "Where routers reach it")->required();
  AddAddresses(command, "--coordinators", flags->role.coordinators, "Its region's coordinators")->required();
}

}  // namespace

void AddRoles(CLI::App& app) {
  static const lab::Parts kOwn;
  AddRoles(app, kOwn);
  AddProxy(app);
}

void AddRoles(CLI::App& app, const lab::Parts& parts) {
  AddGateway(app, parts);
  AddMatcher(app, parts);
  AddCoordinator(app, parts);
  AddRelay(app);
}

}  // namespace tariff::cli
