#include "tariff/node/gateway/run_gateway.h"

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "tariff/economy/random.h"
#include "tariff/gateway/process.h"
#include "tariff/net/log.h"
#include "tariff/node/exit_code.h"
#include "tariff/node/flags.h"
#include "tariff/node/machine.h"
#include "tariff/node/threads.h"

namespace tariff {
namespace {

// Whether callers on other machines would find this one at the address that it listens on.
bool NamesOneMachine(const std::string& address) { return !IsLoopback(address) && !IsWildcard(address); }

// The gateway on a further thread.
class GatewayThread final : public Threads::Part {
 public:
  GatewayThread(Switchboard& board, std::shared_ptr<GrpcFront::Shared> shared, std::unique_ptr<Role> role)
      : front_(board, std::move(shared)), role_(std::move(role)) {}

  static GrpcFront& FrontOf(Part& part) { return static_cast<GatewayThread&>(part).front_; }

  Role& role() override { return *role_; }
  void Collect(MetricSink& sink) const override { front_.Collect(sink); }
  void OnDrain() override { front_.Drain(); }
  bool WindUp() override { return front_.WindUp(); }

 private:
  GrpcFront front_;
  std::unique_ptr<Role> role_;
};

Threads::Maker PrepareThread(int number, GatewayOptions options, const GrpcFront& first, ValueModel* model) {
  const std::shared_ptr<ValueModel> own = model != nullptr ? model->ForThread() : nullptr;
  if (model != nullptr && !own) {
    WarnRarely("this gateway is busy, and would use more cores if its value model had ForThread");
    return nullptr;
  }
  options.role.thread = number;
  options.role.seed = Random::Mix(options.role.seed + number);
  return [options = std::move(options), own, shared = first.shared()](Switchboard& board) {
    return std::make_unique<GatewayThread>(board, shared, options.make(options.role, board, own.get()));
  };
}

void Deal(Listener::Arrival arrival, int number, GrpcFront& first, Threads& threads) {
  if (number == 0) return first.listener()->Take(std::move(arrival));
  // A thread hears of the drain after the last of these, so it still has its listener.
  threads.Post(number,
               [moved = std::make_shared<Listener::Arrival>(std::move(arrival))](Threads::Part& part) {
                 GatewayThread::FrontOf(part).listener()->Take(std::move(*moved));
               });
}

// A connection stays with its thread, so callers reach the new ones by connecting again.
void DealAgain(GrpcFront& first, Threads& threads) {
  first.SendAway();
  for (int number = 1; number < threads.serving(); ++number)
    threads.Post(number, [](Threads::Part& part) { GatewayThread::FrontOf(part).SendAway(); });
}

}  // namespace

absl::Status RunGateway(Node& node, GatewayOptions options, ValueModel* model) {
  const bool tls = options.tls || !IsLoopback(options.listen);
  const auto opened = GrpcFront::Open(node.network(), options.listen, tls ? node.tls() : nullptr,
                                      options.memory_mb, node.local_users());
  if (!opened.ok()) return opened.status();
  GrpcFront& front = **opened;
  spdlog::info("serving gRPC on {}, {}", front.address(), tls ? "with mutual TLS" : "in plaintext");
  front.AwaitRole();
  node.on_drain = [&] { front.Drain(); };
  node.wind_up = [&] { return front.WindUp(); };
  node.collect = [&](MetricSink& sink) { front.Collect(sink); };
  if (options.role.advertise.empty() && NamesOneMachine(front.address()))
    options.role.advertise = front.address();
  if (options.any_number)
    options.role.number =
        static_cast<uint32_t>(std::hash<std::string>()(MachineName() + " " + front.address()));
  options.role.seed = node.seed();
  options.role.process = std::make_shared<GatewayProcess>();
  Threads threads(node, {.count = options.threads,
                         .prepare = [&](int number) { return PrepareThread(number, options, front, model); },
                         .on_grown =
                             [&] {
                               options.role.process->set_threads(threads.serving());
                               DealAgain(front, threads);
                             }});
  front.listener()->deal = [&, turn = 0](Listener::Arrival arrival) mutable {
    turn = (turn + 1) % threads.serving();
    Deal(std::move(arrival), turn, front, threads);
  };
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
