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
#include "tariff/node/daemons/router.h"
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

struct GatewayFlags : GatewayOptions {
  std::string model = "none";
  std::string world;
  double noise = 0;

  void AddTo(CLI::App& command, const lab::Parts& parts) {
    make = std::cref(parts.gateway);
    AddGatewayFlags(command, *this);
    command.add_option("--model", model, "The value model; with none, estimates are the callers' or learned")
        ->check(CLI::IsMember({"none", "fennel"}))
        ->capture_default_str();
    command.add_option("--world", world, "File of errors for Fennel's model to make, read again on SIGHUP")
        ->type_name("FILE");
    command.add_option("--estimate-noise", noise, "Sigma of a log-normal error for Fennel's model to make")
        ->check(CLI::Range(0.0, 10.0));
  }

  absl::Status WithModel(Node& node, absl::FunctionRef<absl::Status(ValueModel*)> run) const {
    if (model == "none") return run(nullptr);
    fennel::ValueModel fennel(noise);
    const auto watch =
        fennel::WatchConditions(node.loop(), world, [&](const auto& now) { fennel.SetBias(now.bias); });
    return watch.ok() ? run(&fennel) : watch.status();
  }
};

void AddGateway(CLI::App& app, const lab::Parts& parts) {
  const auto flags = std::make_shared<GatewayFlags>();
  const auto run = [flags](Node& node, const NodeOptions&) {
    return flags->WithModel(node, [&](ValueModel* model) { return RunGateway(node, *flags, model); });
  };
  flags->AddTo(
      AddRole(app, "gateway", "Serve the public API, and route requests to matchers", Kind::kRouter, run),
      parts);
}

// Those that a gateway's leave out. Where it has the same ones, these start with `prefix`.
void AddMatcherFlags(CLI::App& command, const std::string& prefix, MatcherOptions& flags) {
  command.add_option("--name", flags.role.name, "A name that no other matcher has; by default its address")
      ->check(Utf8Text());
  command.add_option("--cell", flags.role.cell, "A label to drain it by, or its cell in the policy")
      ->check(Utf8Text());
  command.add_option("--seat", flags.role.seat, "Which of that cell's two addresses is its own")
      ->check(CLI::Range(0, 1))
      ->needs("--cell")
      ->each([&flags](const std::string&) { flags.seated = true; });
  AddAddress(command, prefix + "listen", flags.listen, "Where to accept hosts and gateways")->required();
  AddAddress(command, prefix + "advertise", flags.role.advertise,
             "Where they reach it; by default " + prefix + "listen");
  command.add_option("--decisions", flags.decisions, "Where to write sampled decisions, as JSON lines")
      ->type_name("FILE");
  command.add_option("--decisions-mb", flags.decisions_mb, "The most to keep of them")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
}

void AddMatcher(CLI::App& app, const lab::Parts& parts) {
  const auto flags = std::make_shared<MatcherOptions>();
  flags->make = std::cref(parts.matcher);
  CLI::App& command = AddRole(app, "matcher", "Feed some of a region's hosts", Kind::kRouter,
                              [flags](Node& node, const NodeOptions&) { return RunMatcher(node, *flags); });
  command.add_option("--region", flags->role.region, "Its region; by default its coordinators'")
      ->check(Utf8Text());
  AddAddresses(command, "--coordinators", flags->role.coordinators, "Its region's coordinators")->required();
  AddMatcherFlags(command, "--", *flags);
}

void AddRouter(CLI::App& app, const lab::Parts& parts) {
  const auto gateway = std::make_shared<GatewayFlags>();
  const auto matcher = std::make_shared<MatcherOptions>();
  matcher->make = std::cref(parts.matcher);
  const auto run = [gateway, matcher](Node& node, const NodeOptions&) {
    matcher->role.region = gateway->role.region;
    matcher->role.coordinators = gateway->role.coordinators;
    return gateway->WithModel(node,
                              [&](ValueModel* model) { return RunRouter(node, *gateway, *matcher, model); });
  };
  CLI::App& command =
      AddRole(app, "router", "Be a gateway and a matcher in one, which saves a hop", Kind::kRouter, run);
  gateway->AddTo(command, parts);
  AddMatcherFlags(command, "--matcher-", *matcher);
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
  command.add_flag("--accept-loss", flags->role.accepts_loss,
                   "If its folder is empty, gives up any change that only that held");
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
  AddRouter(app, parts);
  AddCoordinator(app, parts);
  AddRelay(app);
}

}  // namespace tariff::cli
