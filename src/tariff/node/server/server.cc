#include "tariff/node/server/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <set>
#include <thread>
#include <vector>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_replace.h"
#include "tariff/net/log.h"
#include "tariff/net/signal_watch.h"
#include "tariff/node/server/departure.h"
#include "tariff/node/server/join_port.h"
#include "tariff/node/server/registrar.h"
#include "tariff/node/server/renewals.h"
#include "tariff/node/server/server_roles.h"
#include "tariff/node/server/standing_keeper.h"
#include "tariff/store/guard/disk.h"

namespace tariff::server {
namespace {

using join::Port;

constexpr Duration kFollowPeriod = std::chrono::milliseconds(200);
constexpr Duration kStorePeriod = std::chrono::seconds(1);
constexpr Duration kPassTimeout = std::chrono::seconds(15);

void WarnUnless(const absl::Status& done) {
  if (!done.ok()) WarnRarely(std::string(done.message()));
}

// For a shell, so that the operator's commands need no flags.
std::string EnvironmentOf(const join::MachineFolder& folder, const Registry& registry, bool tls) {
  const auto line = [](const char* name, const std::string& value) {
    return absl::StrCat("export TARIFF_", name, "='", absl::StrReplaceAll(value, {{"'", "'\\''"}}), "'\n");
  };
  const auto list = [](const std::vector<Machine>& servers, Port port) {
    return absl::StrJoin(join::AddressesOf(servers, port), ",");
  };
  return absl::StrCat(line("DATA", folder.path()), line("CERTS", folder.certs()),
                      line("COORDINATORS", list(join::Voters(registry), Port::kCoordinator)),
                      line("MEMBERS", list(join::Voters(registry), Port::kStore)),
                      line("GATEWAYS", list(join::Servers(registry), Port::kGrpc)),
                      line("TLS", tls ? "true" : "false"));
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
        port_(port_loop_, folder, authority, standing_,
              {std::bind_front(&Server::OnChange, this), std::bind_front(&Server::OnSetback, this),
               std::bind_front(&Server::Fail, this)}) {}

  absl::Status Run() {
    if (absl::Status listening = port_.Listen(); !listening.ok()) return listening;
    WarnUnless(folder_.Merge(KeysIn(folder_)));
    WarnUnless(WriteFiles(folder_.registry()));
    const Machine& own = folder_.identity().machine();
    spdlog::info("this is {}{}. A host joins with --join {} --secret-file {}", join::Describe(own),
                 IsLoopback(own.address()) ? ", which only this machine can reach" : "", own.address(),
                 (folder_.path() / "host.secret").string());
    const SignalWatch terminate(port_loop_, SIGTERM, [this] { OnSignal(); });
    const SignalWatch interrupt(port_loop_, SIGINT, [this] { OnSignal(); });
    Timer listened(port_loop_, [this](Time) { standing_.OnListened(); });
    listened.Set(Now() + JoinPort::kHearsWithin);
    const std::jthread port([this](const std::stop_token& stop) {
      const std::stop_callback on_stop(stop, [this] { port_loop_.Stop(); });
      port_loop_.Run();
    });
    follow_.Set(Now());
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
      const absl::StatusOr<join::Answer> answer = Handle(request);
      // Whoever revoked may read the new secrets at once.
      WriteFiles(folder_.registry()).IgnoreError();
      reply(answer);
    });
  }

  void OnSetback(std::function<void()> done) {
    loop_.Post([this, done = std::move(done)] {
      Obey(standing_.Judge());
      done();
    });
  }

  absl::StatusOr<join::Answer> Handle(const join::Request& request) {
    if (request.has_join()) return registrar_.Join(request);
    if (request.has_recover()) return Recover();
    // To revoke the server that it waits to hear would end the wait without a word about the loss.
    absl::Status done =
        request.revoke().kind() == Machine::SERVER ? CheckMayRevokeServer() : absl::OkStatus();
    if (done.ok()) done = IsForVoters(request) ? PassToVoter(request) : registrar_.Revoke(request.revoke());
    if (!done.ok()) return done;
    join::Answer answer;
    *answer.mutable_registry() = folder_.registry();
    return answer;
  }

  // A voter must be the first to save a change of voters. If all of them heard of it only after a restart,
  // they would take their folders for old ones. No request is passed on twice.
  bool IsForVoters(const join::Request& request) const {
    if (request.revoke().kind() != Machine::SERVER || request.password() != folder_.identity().password())
      return false;
    const std::vector<Machine> voters = join::Voters(folder_.registry());
    const auto votes = [&](const std::string& name) {
      return std::ranges::count(voters, name, &Machine::name) > 0;
    };
    return voters.size() > 1 && votes(request.revoke().name()) && !votes(folder_.identity().machine().name());
  }

  // Each of the other voters must run for this, so any will do.
  absl::Status PassToVoter(const join::Request& request) {
    const std::vector<Machine> voters = join::Voters(folder_.registry());
    const Machine& voter = voters.front().name() == request.revoke().name() ? voters.back() : voters.front();
    const absl::StatusOr<TlsPtr> trust = Tls::Anonymous(folder_.certs(), "ca");
    const absl::StatusOr<join::Answer> answer =
        trust.ok() ? join::CallAndWait(voter.address(), *trust, request, kPassTimeout) : trust.status();
    if (!answer.ok()) return answer.status();
    WarnUnless(standing_.Learn(answer->registry()));
    WarnUnless(folder_.Flush());
    return absl::OkStatus();
  }

  absl::Status CheckMayRevokeServer() const {
    const std::string wait = standing_.report().wait();
    return wait.empty() ? absl::OkStatus() : absl::UnavailableError(wait);
  }

  absl::StatusOr<join::Answer> Recover() {
    if (absl::Status overruled = standing_.Overrule(); !overruled.ok()) return overruled;
    const std::vector<Machine> unseated = Unseated(folder_.registry());
    if (absl::Status recovered = registrar_.Recover(unseated); !recovered.ok()) return recovered;
    const Registry registry = folder_.registry();
    const Machine* own = join::FindById(registry, folder_.identity().machine().id());
    if (unseated.empty() && own != nullptr && own->votes() &&
        (!roles_ || roles_->store_report().phase() == store::Report::STARTING))
      return absl::UnavailableError("the store's member is starting");
    if (roles_) roles_->AcceptLoss();
    join::Answer answer;
    for (const Machine& voter : unseated) answer.add_notes(join::Describe(voter) + " is revoked");
    return answer;
  }

  std::vector<Machine> Unseated(const Registry& registry) const {
    if (!roles_) return {};
    std::set<std::string> heard;
    for (const auto& [address, report] : standing_.heard()) heard.insert(address);
    return NeverSeated(roles_->store_report(), registry, heard);
  }

  absl::Status WriteFiles(const Registry& registry) {
    const bool tls = options_.gateway.tls || !IsLoopback(folder_.identity().machine().address());
    absl::Status kept = join::KeepPrivate(folder_.path() / "env", EnvironmentOf(folder_, registry, tls));
    for (const Machine::Kind kind : {Machine::HOST, Machine::SERVER}) {
      kept.Update(join::KeepPrivate(folder_.path() / (join::WordFor(kind) + ".secret"),
                                    authority_.SecretFor(kind, registry).Text() + "\n"));
    }
    return kept;
  }

  // Stops the roles if they may not go on.
  void Obey(const Standing::Verdict& verdict) {
    if (std::exchange(setbacks_, verdict.setbacks) == verdict.setbacks && verdict.runs_roles) return;
    // First, since the router takes a while to drain.
    if (roles_) roles_->StopCoordinator();
    roles_.reset();
  }

  void Follow(Time now) {
    WarnUnless(registrar_.EndDrains());
    WarnUnless(folder_.Flush());
    // The verdict is on a registry that has at least this much.
    const Registry registry = folder_.registry();
    const Standing::Verdict verdict = standing_.Judge();
    Obey(verdict);
    if (verdict.runs_roles && join::VoterHistory(registry) == join::VoterHistory(folder_.registry()))
      RunRoles(registry, verdict.may_recover);
    if (now >= use_store_at_) {
      WarnUnless(WriteFiles(registry));
      WarnUnless(TakeNotedKeys(folder_));
      if (roles_) UseStore(registry);
      use_store_at_ = Now() + kStorePeriod;
    }
    Publish(registry, verdict);
    follow_.Set(Now() + kFollowPeriod);
  }

  void RunRoles(const Registry& registry, bool may_recover) {
    if (!roles_) {
      roles_ = std::make_unique<ServerRoles>(folder_, options_,
                                             std::bind_front(&StandingKeeper::CheckAnswers, &standing_),
                                             std::bind_front(&Server::Fail, this));
    }
    roles_->Follow(registry, may_recover);
    if (roles_->store_report().quorum()) standing_.OnQuorum(registry);
    if (roles_->ready() && on_ready_) std::exchange(on_ready_, nullptr)();
  }

  void UseStore(const Registry& registry) {
    const Machine* own = join::FindById(registry, folder_.identity().machine().id());
    if (own == nullptr || !own->votes()) return;
    registrar_.Sync(join::AddressOf(own->address(), Port::kStore));
    if (own->revoked() || !standing_.CheckAnswers().ok()) return;
    const std::map<std::string, Report> heard = standing_.heard();
    std::set<std::string> fit;
    for (const Machine& server : join::Servers(registry)) {
      if (heard.contains(server.address()) && !heard.at(server.address()).unfit()) fit.insert(server.id());
    }
    registrar_.FillVotes(fit);
  }

  std::string StoresWait(const Registry& registry, const Standing::Verdict& verdict) const {
    if (const std::vector<Machine> unseated = Unseated(registry); !unseated.empty()) {
      return absl::StrCat("the store waits for ", join::Describe(unseated),
                          ", which got a vote but may never have used it. Start each, or run ",
                          kRecoverCommand, " on a server, which revokes them");
    }
    if (roles_ && roles_->AwaitsEmptyFolder()) {
      return absl::StrCat(join::Describe(folder_.identity().machine()),
                          " waits, since a voter's folder was lost while the others were down, and may have "
                          "held a change that they lack. If no newer folder is left, run ",
                          kRecoverCommand, " on a server");
    }
    const std::string note = roles_ && !verdict.may_recover ? roles_->store_report().note() : "";
    return absl::StrContains(note, "tariff store recover") ? "the store waits: " + note : "";
  }

  // Tells the other servers and the log how this one stands.
  void Publish(const Registry& registry, const Standing::Verdict& verdict) {
    standing_.SetState(roles_ && roles_->ready() && store::CheckRoom(0, folder_.path()).ok(),
                       StoresWait(registry, verdict));
    const std::string wait = standing_.report().wait();
    if (std::exchange(logged_wait_, wait) != wait && !wait.empty()) spdlog::warn("{}", wait);
  }

  join::MachineFolder& folder_;
  const Authority& authority_;
  const ServerOptions& options_;
  std::function<void()> on_ready_;
  Loop loop_;
  Timer follow_{loop_, [this](Time now) { Follow(now); }};
  Time use_store_at_ = kLongAgo;
  StandingKeeper standing_{folder_};
  int setbacks_ = 0;
  std::string logged_wait_;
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
