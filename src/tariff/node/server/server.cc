#include "tariff/node/server/server.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <csignal>
#include <cstdlib>
#include <thread>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_replace.h"
#include "tariff/net/log.h"
#include "tariff/net/signal_watch.h"
#include "tariff/node/server/join_port.h"
#include "tariff/node/server/registrar.h"
#include "tariff/node/server/server_roles.h"
#include "tariff/node/server/sole_voter.h"

namespace tariff::server {
namespace {

using join::Port;

constexpr Duration kFollowPeriod = std::chrono::milliseconds(200);
constexpr Duration kStorePeriod = std::chrono::seconds(1);

// For a shell, so that the operator's commands need no flags.
std::string EnvironmentOf(const join::MachineFolder& folder, const Registry& registry) {
  const auto line = [](const char* name, const std::string& value) {
    return absl::StrCat("export TARIFF_", name, "='", absl::StrReplaceAll(value, {{"'", "'\\''"}}), "'\n");
  };
  const auto list = [](const std::vector<Machine>& servers, Port port) {
    return absl::StrJoin(join::AddressesOf(servers, port), ",");
  };
  return absl::StrCat(line("DATA", folder.path()), line("CERTS", folder.certs()),
                      line("COORDINATORS", list(join::Voters(registry), Port::kCoordinator)),
                      line("MEMBERS", list(join::Voters(registry), Port::kStore)),
                      line("GATEWAYS", list(join::Servers(registry), Port::kGrpc)));
}

// The thread that makes it does all that may block. The join port has another, which also takes signals.
class Server {
 public:
  Server(join::MachineFolder& folder, const Authority& authority, const ServerOptions& options,
         std::function<void()> on_ready)
      : folder_(folder),
        authority_(authority),
        options_(options),
        on_ready_(std::move(on_ready)),
        registrar_(folder, authority),
        port_(port_loop_, folder, authority,
              {std::bind_front(&Server::OnChange, this), std::bind_front(&Server::Fail, this)}) {}

  absl::Status Run() {
    if (absl::Status listening = port_.Listen(); !listening.ok()) return listening;
    if (absl::Status kept = WriteFiles(folder_.registry()); !kept.ok()) return kept;
    const Machine& own = folder_.identity().machine();
    spdlog::info("this is {}{}. A host joins with --join {} --secret-file {}", join::Describe(own),
                 IsLoopback(own.address()) ? ", which only this machine can reach" : "", own.address(),
                 (folder_.path() / "host.secret").string());
    const SignalWatch terminate(port_loop_, SIGTERM, [this] { OnSignal(); });
    const SignalWatch interrupt(port_loop_, SIGINT, [this] { OnSignal(); });
    const std::jthread port([this](const std::stop_token& stop) {
      const std::stop_callback on_stop(stop, [this] { port_loop_.Stop(); });
      port_loop_.Run();
    });
    // A snapshot of the disk from before the fleet grew shows no sign of being a copy (sole_voter.h).
    const bool may_be_old = join::Voters(folder_.registry()).size() == 1 && !folder_.identity().founds();
    follow_.Set(Now() + (may_be_old ? JoinPort::kHearsWithin : Duration::zero()));
    loop_.Run();
    roles_.reset();
    return outcome_;
  }

 private:
  void OnSignal() {
    if (!std::exchange(signalled_, true)) return loop_.Stop();
    FlushLog();
    std::_Exit(EXIT_SUCCESS);
  }

  // For any thread.
  void Fail(const absl::Status& why) {
    loop_.Post([this, why] { outcome_.Update(why); });
    loop_.Stop();
  }

  void OnChange(join::Request request, JoinPort::Reply reply) {
    loop_.Post([this, request = std::move(request), reply = std::move(reply)] {
      const absl::StatusOr<join::Answer> answer = registrar_.Handle(request);
      // Whoever revoked may read the new secrets at once.
      WriteFiles(folder_.registry()).IgnoreError();
      // A host that has proved the fleet's growth asks for its version next.
      if (roles_) MayRunRoles(folder_.registry());
      reply(answer);
    });
  }

  absl::Status WriteFiles(const Registry& registry) {
    absl::Status kept = join::KeepPrivate(folder_.path() / "env", EnvironmentOf(folder_, registry));
    for (const Machine::Kind kind : {Machine::HOST, Machine::SERVER}) {
      kept.Update(join::KeepPrivate(folder_.path() / (join::WordFor(kind) + ".secret"),
                                    authority_.SecretFor(kind, registry).Text() + "\n"));
    }
    return kept;
  }

  // Stops them if it may not.
  bool MayRunRoles(const Registry& registry) {
    const absl::Status allowed = sole_vote_.Check(registry, port_.Running());
    if (allowed.ok()) return true;
    // First, since the router takes a while to drain.
    if (roles_) roles_->StopCoordinator();
    WarnRarely(std::string(allowed.message()));
    roles_.reset();
    return false;
  }

  void Follow(Time now) {
    const Registry registry = folder_.registry();
    if (!MayRunRoles(registry)) return follow_.Set(Now() + kFollowPeriod);
    if (!roles_)
      roles_ = std::make_unique<ServerRoles>(folder_, options_, std::bind_front(&Server::Fail, this));
    roles_->Follow(registry);
    if (roles_->ready() && on_ready_) std::exchange(on_ready_, nullptr)();
    if (now >= use_store_at_) {
      UseStore(registry);
      use_store_at_ = Now() + kStorePeriod;
    }
    follow_.Set(Now() + kFollowPeriod);
  }

  void UseStore(const Registry& registry) {
    if (const absl::Status kept = WriteFiles(registry); !kept.ok()) WarnRarely(std::string(kept.message()));
    const Machine* own = join::FindById(registry, folder_.identity().machine().id());
    if (own == nullptr || !own->votes()) return;
    registrar_.Sync(join::AddressOf(own->address(), Port::kStore));
    if (!own->revoked()) registrar_.FillVotes(port_.Running());
  }

  join::MachineFolder& folder_;
  const Authority& authority_;
  const ServerOptions& options_;
  std::function<void()> on_ready_;
  Loop loop_;
  Timer follow_{loop_, [this](Time now) { Follow(now); }};
  Time use_store_at_ = kLongAgo;
  SoleVote sole_vote_{folder_.path(), folder_.identity().machine().id()};
  absl::Status outcome_;
  Registrar registrar_;
  Loop port_loop_;
  bool signalled_ = false;
  JoinPort port_;
  std::unique_ptr<ServerRoles> roles_;
};

}  // namespace

absl::Status Run(join::MachineFolder& folder, const ServerOptions& options,
                 const std::function<void()>& on_ready) {
  const absl::StatusOr<Authority> authority = Authority::Load(folder);
  return authority.ok() ? Server(folder, *authority, options, on_ready).Run() : authority.status();
}

}  // namespace tariff::server
