#include "tariff/node/gateway/run_gateway.h"

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "tariff/economy/random.h"
#include "tariff/gateway/process.h"
#include "tariff/net/http_front.h"
#include "tariff/net/log.h"
#include "tariff/node/cores.h"
#include "tariff/node/exit_code.h"
#include "tariff/node/flags.h"
#include "tariff/node/machine.h"
#include "tariff/node/threads.h"

namespace tariff {
namespace {

constexpr int kMostJsonThreads = 4;

// Whether callers on other machines would find this one at the address that it listens on.
bool NamesOneMachine(const std::string& address) { return !IsLoopback(address) && !IsWildcard(address); }

// What serves callers on one thread.
struct Fronts {
  void Collect(MetricSink& sink) const {
    grpc->Collect(sink);
    if (http) http->Collect(sink);
  }
  void SendAway() const {
    grpc->SendAway();
    if (http) http->SendAway();
  }
  void Drain() const {
    grpc->Drain();
    if (http) http->Drain();
  }
  bool WindUp() const {
    const bool http_sent = !http || http->WindUp();
    return grpc->WindUp() && http_sent;
  }

  std::unique_ptr<GrpcFront> grpc;
  // May be null.
  std::unique_ptr<HttpFront> http;
};
using ListenerOf = Listener& (*)(const Fronts&);

// The gateway on a further thread.
class GatewayThread final : public Threads::Part {
 public:
  GatewayThread(Fronts fronts, std::unique_ptr<Role> role)
      : fronts_(std::move(fronts)), role_(std::move(role)) {}

  static const Fronts& FrontsOf(Part& part) { return static_cast<GatewayThread&>(part).fronts_; }

  Role& role() override { return *role_; }
  void Collect(MetricSink& sink) const override { fronts_.Collect(sink); }
  void OnDrain() override { fronts_.Drain(); }
  bool WindUp() override { return fronts_.WindUp(); }

 private:
  Fronts fronts_;
  std::unique_ptr<Role> role_;
};

Threads::Maker PrepareThread(int number, GatewayOptions options, const Fronts& first, ValueModel* model) {
  const std::shared_ptr<ValueModel> own = model != nullptr ? model->ForThread() : nullptr;
  if (model != nullptr && !own) {
    WarnRarely("this gateway is busy, and would use more cores if its value model had ForThread");
    return nullptr;
  }
  options.role.thread = number;
  options.role.own_matcher.clear();
  options.role.seed = Random::Mix(options.role.seed + number);
  return [options = std::move(options), own, &first](Switchboard& board) {
    Fronts fronts{std::make_unique<GrpcFront>(board, first.grpc->shared()),
                  first.http ? std::make_unique<HttpFront>(board, first.http->options()) : nullptr};
    return std::make_unique<GatewayThread>(std::move(fronts), options.make(options.role, board, own.get()));
  };
}

// Has the first thread's listener hand its connections to each thread in turn.
void Deal(ListenerOf listener_of, const Fronts& first, Threads& threads) {
  listener_of(first).deal = [listener_of, &first, &threads, turn = 0](Listener::Arrival arrival) mutable {
    turn = (turn + 1) % threads.serving();
    if (turn == 0) return listener_of(first).Take(std::move(arrival));
    // A thread hears of the drain after the last of these, so it still has its listener.
    const auto moved = std::make_shared<Listener::Arrival>(std::move(arrival));
    threads.Post(turn, [listener_of, moved](Threads::Part& part) {
      listener_of(GatewayThread::FrontsOf(part)).Take(std::move(*moved));
    });
  };
}

// A connection stays with its thread, so callers reach the new ones by connecting again.
void DealAgain(const Fronts& first, Threads& threads) {
  first.SendAway();
  for (int number = 1; number < threads.serving(); ++number)
    threads.Post(number, [](Threads::Part& part) { GatewayThread::FrontsOf(part).SendAway(); });
}

absl::StatusOr<std::unique_ptr<HttpFront>> OpenHttp(Node& node, const GatewayOptions& options) {
  if (options.listen_http.empty()) return nullptr;
  const bool tls = options.plain_networks.empty() && (options.tls || !IsLoopback(options.listen_http));
  auto front = HttpFront::Open(node.network(), options.listen_http,
                               {.tls = tls ? node.tls() : nullptr,
                                .networks = options.plain_networks,
                                .local_users = node.local_users(),
                                .memory_mb = options.memory_mb,
                                .json_threads = std::clamp(AllowedCores() / 2, 1, kMostJsonThreads)});
  if (front.ok()) {
    spdlog::info("serving HTTP on {}, {}", (*front)->listener()->address(),
                 tls ? "with mutual TLS; --plain-networks would allow plain HTTP" : "in plaintext");
  }
  return front;
}

}  // namespace

absl::Status RunGateway(Node& node, GatewayOptions options, ValueModel* model) {
  const bool tls = options.tls || !IsLoopback(options.listen);
  auto opened = GrpcFront::Open(node.network(), options.listen, tls ? node.tls() : nullptr, options.memory_mb,
                                node.local_users());
  if (!opened.ok()) return opened.status();
  auto http = OpenHttp(node, options);
  if (!http.ok()) return http.status();
  const Fronts fronts{*std::move(opened), *std::move(http)};
  GrpcFront& front = *fronts.grpc;
  spdlog::info("serving gRPC on {}, {}", front.address(), tls ? "with mutual TLS" : "in plaintext");
  front.AwaitRole();
  node.on_drain = [&] { fronts.Drain(); };
  node.wind_up = [&] { return fronts.WindUp(); };
  node.collect = [&](MetricSink& sink) { fronts.Collect(sink); };
  if (options.role.advertise.empty() && NamesOneMachine(front.address()))
    options.role.advertise = front.address();
  if (options.any_number)
    options.role.number =
        static_cast<uint32_t>(std::hash<std::string>()(MachineName() + " " + front.address()));
  options.role.seed = node.seed();
  options.role.process = std::make_shared<GatewayProcess>();
  Threads threads(node, {.count = options.threads,
                         .prepare = [&](int number) { return PrepareThread(number, options, fronts, model); },
                         .on_grown =
                             [&] {
                               options.role.process->set_threads(threads.serving());
                               DealAgain(fronts, threads);
                             }});
  Deal([](const Fronts& own) -> Listener& { return *own.grpc->listener(); }, fronts, threads);
  if (fronts.http)
    Deal([](const Fronts& own) -> Listener& { return *own.http->listener(); }, fronts, threads);
  node.Run(*options.make(options.role, node.network(), model));
  return absl::OkStatus();
}

void AddGatewayFlags(CLI::App& command, GatewayOptions& options) {
  GatewayConfig& role = options.role;
  command.add_option("--region", role.region, "Its region in the policy")->required();
  options.any_number = true;
  command
      .add_option("--number", role.number,
                  "A number that no other gateway of its region has; by default it draws one")
      ->each([&options](const std::string&) { options.any_number = false; });
  AddAddress(command, "--listen", options.listen, "Where to serve gRPC; beyond loopback, with mutual TLS");
  CLI::Option* http = AddAddress(command, "--listen-http", options.listen_http,
                                 "Where to serve HTTP callers; beyond loopback, with mutual TLS");
  command
      .add_option("--plain-networks", options.plain_networks,
                  "In place of TLS there: the networks from which it takes plain HTTP")
      ->type_name("ADDRESS/BITS,...")
      ->delimiter(',')
      ->needs(http);
  AddAddress(command, "--advertise", role.advertise,
             "Where other gateways send callers to reach it; by default --listen, if that names one machine");
  command.add_flag("--tls", options.tls, "Require mutual TLS on loopback too");
  AddAddresses(command, "--coordinators", role.coordinators, "Its region's coordinators")->required();
  AddAddresses(command, "--seeds", role.seeds,
               "Matchers to learn a first version from if no coordinator answers");
  command
      .add_option("--max-in-flight", role.max_in_flight, "Requests past this many on a thread are refused")
      ->check(CLI::Range(1, 10'000'000))
      ->capture_default_str();
  command
      .add_option("--threads", options.threads, "By default they start under load, up to one for each core")
      ->check(CLI::Range(1, 1024));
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
