#include "cli/machines.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <iostream>
#include <memory>
#include <string>
#include <thread>
#include <tuple>
#include <vector>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "cli/commands.h"
#include "cli/operating.h"
#include "tariff/join/call.h"
#include "tariff/node/flags.h"
#include "tariff/node/server/authority.h"
#include "tariff/node/server/registrar.h"
#include "tariff/node/server/server.h"

namespace tariff::cli {
namespace {

using join::Machine;

constexpr Duration kCallTimeout = std::chrono::seconds(20);
constexpr Duration kWaitsTimeout = std::chrono::seconds(2);
constexpr Duration kPause = std::chrono::milliseconds(250);

struct Flags {
  std::filesystem::path data;
  std::string kind;
  std::string name;
  bool keep_secrets = false;
  bool accept_loss = false;
  double timeout_s = 10;
};

absl::StatusOr<std::shared_ptr<const join::MachineFolder>> OpenServer(const Flags& flags) {
  auto folder = join::MachineFolder::Inspect(server::ServerFolder(flags.data));
  if (!folder.ok()) return folder;
  const join::Identity& identity = (*folder)->identity();
  if (identity.joined() && identity.machine().kind() == Machine::SERVER) return folder;
  return absl::InvalidArgumentError((*folder)->path().string() +
                                    " holds no server; run this on a server, with its --data");
}

absl::Status List(const Flags& flags) {
  const auto folder = OpenServer(flags);
  if (!folder.ok()) return folder.status();
  const join::Registry registry = (*folder)->registry();
  std::vector<Machine> machines(registry.machines().begin(), registry.machines().end());
  std::ranges::sort(machines, {}, [](const Machine& machine) {
    return std::tuple(machine.revoked(), machine.kind() != Machine::SERVER, machine.name());
  });
  absl::PrintF("%-7s %-24s %-8s %s\n", "KIND", "NAME", "STATE", "ADDRESS OR CLASS");
  for (const Machine& machine : machines) {
    const char* state = machine.votes() ? "votes" : "joined";
    absl::PrintF("%-7s %-24s %-8s %s%s\n", join::WordFor(machine.kind()), machine.name(),
                 machine.revoked() ? "revoked" : state, machine.address(), machine.hardware());
  }
  return absl::OkStatus();
}

// Asks servers, in the name of the one whose folder it has.
class Caller {
 public:
  static absl::StatusOr<Caller> Open(const Flags& flags) {
    const auto folder = OpenServer(flags);
    if (!folder.ok()) return folder.status();
    const absl::StatusOr<server::Authority> authority = server::Authority::Load(**folder);
    const absl::StatusOr<TlsPtr> trust =
        authority.ok() ? Tls::Anonymous((*folder)->certs(), "ca") : authority.status();
    if (!trust.ok()) return trust.status();
    Caller caller;
    caller.folder_ = *folder;
    caller.trust_ = *trust;
    caller.proof_ = authority->ServerProof();
    return caller;
  }

  const join::MachineFolder& folder() const { return *folder_; }
  const std::string& own() const { return folder_->identity().machine().address(); }

  absl::StatusOr<join::Answer> Ask(const std::string& server, join::Request request, Duration timeout) const {
    request.set_password(folder_->identity().password());
    request.set_server_proof(proof_);
    return join::CallAndWait(server, trust_, request, timeout);
  }

  // An election, or a change of voters, may be under way.
  absl::StatusOr<join::Answer> KeepAsking(const std::string& server, const join::Request& request,
                                          Duration timeout) const {
    bool may_be_done = false;
    for (const Time limit = Now() + timeout;; std::this_thread::sleep_for(kPause)) {
      absl::StatusOr<join::Answer> answer = Ask(server, request, kCallTimeout);
      const absl::Status& status = answer.status();
      if (!absl::IsUnavailable(status) && !absl::IsUnknown(status)) return answer;
      may_be_done =
          may_be_done || absl::IsUnknown(status) || absl::StrContains(status.message(), join::kNoAnswer);
      if (Now() < limit) continue;
      if (!may_be_done) return answer;
      return absl::UnknownError(absl::StrCat("it may be done; run this again. ", status.message()));
    }
  }

  absl::StatusOr<std::vector<std::string>> Waits(const std::string& server) const {
    join::Request request;
    request.mutable_waits();
    const absl::StatusOr<join::Answer> answer = Ask(server, request, kWaitsTimeout);
    if (!answer.ok()) return answer.status();
    return std::vector<std::string>(answer->notes().begin(), answer->notes().end());
  }

 private:
  std::shared_ptr<const join::MachineFolder> folder_;
  TlsPtr trust_;
  std::string proof_;
};

absl::Status Recover(const Flags& flags) {
  const absl::StatusOr<Caller> caller = Caller::Open(flags);
  const auto waits = caller.ok() ? caller->Waits(caller->own()) : caller.status();
  if (!waits.ok()) return waits.status();
  for (const std::string& wait : *waits) std::cout << wait << '\n';
  if (!flags.accept_loss) {
    return absl::FailedPreconditionError(
        waits->empty() ? "no server waits for this"
                       : "going on gives up any acknowledged change that the running servers lack; add "
                         "--accept-loss to do so");
  }
  join::Request request;
  request.mutable_recover();
  absl::Status recovered;
  for (const std::string& server :
       join::AddressesOf(join::Servers(caller->folder().registry()), join::Port::kJoin)) {
    if (server != caller->own() && !caller->Waits(server).ok()) continue;
    const absl::StatusOr<join::Answer> answer =
        caller->KeepAsking(server, request, FromSeconds(flags.timeout_s));
    recovered.Update(answer.status());
    if (!answer.ok()) continue;
    for (const std::string& note : answer->notes()) std::cout << note << '\n';
  }
  if (recovered.ok()) std::cout << "the running servers go on from what they have\n";
  return recovered;
}

absl::Status Revoke(const Flags& flags) {
  const absl::StatusOr<Caller> caller = Caller::Open(flags);
  if (!caller.ok()) return caller.status();
  const bool is_server = flags.kind == join::WordFor(Machine::SERVER);
  join::Request request;
  request.mutable_revoke()->set_kind(is_server ? Machine::SERVER : Machine::HOST);
  request.mutable_revoke()->set_name(flags.name);
  request.mutable_revoke()->set_keep_secrets(flags.keep_secrets);
  absl::Status revoked = caller->KeepAsking(caller->own(), request, FromSeconds(flags.timeout_s)).status();
  if (!revoked.ok()) return revoked;
  std::cout << "the " << flags.kind << ' ' << flags.name << " is revoked\n";
  if (!flags.keep_secrets)
    std::cout << "machines that join from now on need the new host.secret"
              << (is_server ? " or server.secret\n" : "\n");
  if (is_server) {
    std::cout << "once it has stopped, run `tariff retire " << flags.name
              << "/matcher`; until then, its share of a cap can stay set aside for it\n"
              << server::kCallersNote << '\n';
  }
  return absl::OkStatus();
}

}  // namespace

std::vector<std::string> ServersWaits() {
  const char* data = secure_getenv("TARIFF_DATA");
  if (data == nullptr) return {};
  Flags flags;
  flags.data = data;
  const absl::StatusOr<Caller> caller = Caller::Open(flags);
  return (caller.ok() ? caller->Waits(caller->own()) : caller.status()).value_or(std::vector<std::string>());
}

void AddMachines(CLI::App& app) {
  CLI::App& family = *app.add_subcommand("machines", "On a server: list and revoke machines, and end a wait");
  family.require_subcommand(1);
  const auto flags = std::make_shared<Flags>();
  CLI::App& list = *family.add_subcommand("list", "Show the machines that this server knows of");
  OnRun(list, [flags] { return List(*flags); });
  CLI::App& revoke =
      *family.add_subcommand("revoke", "Shut a machine out, and replace the secrets that it knew");
  revoke.add_option("KIND", flags->kind)->check(CLI::IsMember({"host", "server"}))->required();
  revoke.add_option("NAME", flags->name)->check(NameText())->required();
  revoke.add_flag("--keep-secrets", flags->keep_secrets, "For a machine that is only retired");
  OnRun(revoke, [flags] { return Revoke(*flags); });
  CLI::App& recover =
      *family.add_subcommand("recover", "Go on from what the running servers have, when they wait for more");
  recover.add_flag("--accept-loss", flags->accept_loss, "Go on, though acknowledged changes may be lost");
  OnRun(recover, [flags] { return Recover(*flags); });
  for (CLI::App* command : {&revoke, &recover}) {
    command->add_option("--timeout", flags->timeout_s, "How long to keep trying")
        ->capture_default_str()
        ->check(SecondsRange());
  }
  for (CLI::App* command : {&list, &revoke, &recover})
    command->add_option("--data", flags->data, "The server's folder")
        ->envname("TARIFF_DATA")
        ->type_name("DIR");
}

}  // namespace tariff::cli
