#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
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
#include "tariff/node/server/server.h"

namespace tariff::cli {
namespace {

using join::Machine;

constexpr Duration kCallTimeout = std::chrono::seconds(20);
constexpr Duration kPause = std::chrono::milliseconds(250);

struct Flags {
  std::filesystem::path data;
  std::string kind;
  std::string name;
  bool keep_secrets = false;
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

// An election, or a change of voters, may be under way.
absl::Status KeepAsking(const join::MachineFolder& folder, const TlsPtr& trust, const join::Request& request,
                        Duration timeout) {
  bool may_be_done = false;
  for (const Time limit = Now() + timeout;; std::this_thread::sleep_for(kPause)) {
    absl::Status status =
        join::CallAndWait(folder.identity().machine().address(), trust, request, kCallTimeout).status();
    if (!absl::IsUnavailable(status) && !absl::IsUnknown(status)) return status;
    may_be_done =
        may_be_done || absl::IsUnknown(status) || absl::StrContains(status.message(), join::kNoAnswer);
    if (Now() < limit) continue;
    if (!may_be_done) return status;
    return absl::UnknownError(absl::StrCat("it may be revoked; run this again. ", status.message()));
  }
}

absl::Status Revoke(const Flags& flags) {
  const auto folder = OpenServer(flags);
  if (!folder.ok()) return folder.status();
  const absl::StatusOr<server::Authority> authority = server::Authority::Load(**folder);
  const absl::StatusOr<TlsPtr> trust =
      authority.ok() ? Tls::Anonymous((*folder)->certs(), "ca") : authority.status();
  if (!trust.ok()) return trust.status();
  const bool is_server = flags.kind == join::WordFor(Machine::SERVER);
  join::Request request;
  request.set_password((*folder)->identity().password());
  request.set_server_proof(authority->ServerProof());
  request.mutable_revoke()->set_kind(is_server ? Machine::SERVER : Machine::HOST);
  request.mutable_revoke()->set_name(flags.name);
  request.mutable_revoke()->set_keep_secrets(flags.keep_secrets);
  absl::Status revoked = KeepAsking(**folder, *trust, request, FromSeconds(flags.timeout_s));
  if (!revoked.ok()) return revoked;
  std::cout << "the " << flags.kind << ' ' << flags.name << " is revoked\n";
  if (!flags.keep_secrets)
    std::cout << "machines that join from now on need the new host.secret"
              << (is_server ? " or server.secret\n" : "\n");
  if (is_server) {
    std::cout << "once it has stopped, run `tariff retire " << flags.name
              << "/matcher`; until then, its share of a cap can stay set aside for it\n";
  }
  return absl::OkStatus();
}

}  // namespace

void AddMachines(CLI::App& app) {
  CLI::App& family = *app.add_subcommand("machines", "On a server: list and revoke those that have joined");
  family.require_subcommand(1);
  const auto flags = std::make_shared<Flags>();
  CLI::App& list = *family.add_subcommand("list", "Show the machines that this server knows of");
  OnRun(list, [flags] { return List(*flags); });
  CLI::App& revoke =
      *family.add_subcommand("revoke", "Shut a machine out, and replace the secrets that it knew");
  revoke.add_option("KIND", flags->kind)->check(CLI::IsMember({"host", "server"}))->required();
  revoke.add_option("NAME", flags->name)->check(NameText())->required();
  revoke.add_flag("--keep-secrets", flags->keep_secrets, "For a machine that is only retired");
  revoke.add_option("--timeout", flags->timeout_s, "How long to keep trying")
      ->capture_default_str()
      ->check(SecondsRange());
  OnRun(revoke, [flags] { return Revoke(*flags); });
  for (CLI::App* command : {&list, &revoke})
    command->add_option("--data", flags->data, "The server's folder")
        ->envname("TARIFF_DATA")
        ->type_name("DIR");
}

}  // namespace tariff::cli
