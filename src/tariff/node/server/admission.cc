#include "tariff/node/server/admission.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/join/refusal.h"
#include "tariff/net/address.h"
#include "tariff/policy/validate.h"

namespace tariff::server {
namespace {

using join::Describe;

// Each repeated request adds some.
constexpr int kMostSerials = 32;

bool AreNamesakes(const Machine& a, const Machine& b) { return a.kind() == b.kind() && a.name() == b.name(); }

Machine& EntryOf(const std::string& id, Registry& registry) {
  return *std::ranges::find(*registry.mutable_machines(), id, &Machine::id);
}

absl::Status CheckForm(const Machine& machine) {
  // A host's name that began with a digit would be taken for a number, and `any` for every host.
  const bool is_host = machine.kind() == Machine::HOST;
  if (!IsName(machine.name()) ||
      (is_host && (!absl::ascii_isalpha(machine.name().front()) || machine.name() == "any"))) {
    return absl::InvalidArgumentError("give it a --name that starts with a letter, and is not `any`");
  }
  const bool whole = is_host ? machine.address().empty() && IsName(machine.hardware())
                             : machine.kind() == Machine::SERVER && machine.hardware().empty() &&
                                   join::ServerAddress(machine.address()).value_or("?") == machine.address();
  return whole ? absl::OkStatus() : absl::InvalidArgumentError("the request is malformed");
}

absl::Status CheckAddress(const Machine& server, const Machine* replaced, const Registry& registry) {
  if (replaced != nullptr && replaced->address() == server.address()) return absl::OkStatus();
  if (replaced != nullptr) {
    return absl::FailedPreconditionError(
        "to replace " + Describe(*replaced) +
        " takes its address; or revoke it with `tariff machines revoke`, and then join");
  }
  for (const Machine& other : join::Servers(registry)) {
    if (other.address() == server.address()) {
      return absl::FailedPreconditionError(
          Describe(other) + " has that address. If its folder is lost, give its --name and --replace");
    }
    if (IsLoopback(other.address()) != IsLoopback(server.address())) {
      return absl::InvalidArgumentError(
          absl::StrCat(server.address(), " and ", Describe(other),
                       " could not reach each other, since one is on loopback"));
    }
  }
  return absl::OkStatus();
}

// Returns the machine's entry, which is provisional if it is new and takes another's name.
absl::StatusOr<Machine*> Enter(const Machine& machine, bool replace, Registry& registry) {
  if (const Machine* known = join::FindById(registry, machine.id())) {
    if (known->revoked()) return join::Revoked(*known);
    if (known->serials_size() < kMostSerials) return &EntryOf(machine.id(), registry);
    return absl::ResourceExhaustedError("it has asked too often; join from an empty folder with --replace");
  }
  if (registry.machines_size() >=
      kMostMachines + (machine.kind() == Machine::SERVER ? kMostMoreServers : 0)) {
    return absl::ResourceExhaustedError(
        absl::StrCat("a fleet of servers admits ", kMostMachines, " machines in its life, and this one has"));
  }
  if (absl::Status formed = CheckForm(machine); !formed.ok()) return formed;
  const Machine* holder = join::FindByName(registry, machine.kind(), machine.name());
  if (holder != nullptr && !replace) {
    return absl::FailedPreconditionError(
        Describe(*holder) +
        " has already joined. Start that one from its folder, or give this one another --name. If the folder "
        "is lost, add --replace");
  }
  if (machine.kind() == Machine::SERVER) {
    if (absl::Status fits = CheckAddress(machine, holder, registry); !fits.ok()) return fits;
  }
  // Field by field, since the joiner may state nothing else.
  Machine entry;
  entry.set_id(machine.id());
  entry.set_kind(machine.kind());
  entry.set_name(machine.name());
  entry.set_address(machine.address());
  entry.set_hardware(machine.hardware());
  entry.set_votes(holder != nullptr && holder->votes());
  if (entry.votes() && join::Voters(registry).size() == 1) {
    return absl::FailedPreconditionError(Describe(*holder) +
                                         " had the only copy of the store; restore its folder");
  }
  // A name can have two entries, as join::Voters explains.
  for (const Machine& other : registry.machines()) {
    if (AreNamesakes(other, entry) && !other.revoked()) entry.add_replaces(other.id());
  }
  if (holder != nullptr) entry.set_secret(registry.server_secret());
  return &(*registry.add_machines() = std::move(entry));
}

}  // namespace

absl::Status CheckServersCanRun(const wire::Policy& policy, const std::string& region) {
  if (policy.regions_size() != 1 || !policy.cells().empty())
    return absl::InvalidArgumentError(
        "servers run one region, without cells; for more, run the roles separately");
  if (region.empty() || policy.regions(0).name() == region) return absl::OkStatus();
  return absl::InvalidArgumentError("every machine has joined the region " + region +
                                    ", so it must keep that name");
}

absl::Status FitToPolicy(const wire::Policy& policy, Machine& host) {
  std::vector<std::string> classes;
  for (const auto& hardware : policy.classes()) classes.push_back(hardware.name());
  if (host.hardware().empty() && classes.size() == 1) host.set_hardware(classes.front());
  if (std::ranges::count(classes, host.hardware()) > 0) return absl::OkStatus();
  return absl::InvalidArgumentError("--class must be one of the policy's: " + absl::StrJoin(classes, ", "));
}

absl::StatusOr<Machine*> Admit(const Machine& machine, bool replace, Registry& registry) {
  const bool known = join::FindById(registry, machine.id()) != nullptr;
  absl::StatusOr<Machine*> entry = Enter(machine, replace, registry);
  if (!entry.ok() || known) return entry;
  for (const std::string& id : (*entry)->replaces()) EntryOf(id, registry).set_revoked(true);
  (*entry)->clear_replaces();
  (*entry)->clear_secret();
  return entry;
}

absl::StatusOr<Machine*> AdmitProvisionally(const Machine& machine, Registry& registry) {
  return Enter(machine, /*replace=*/true, registry);
}

void Settle(Registry& registry) {
  std::set<std::string> replaced;
  for (Machine& machine : *registry.mutable_machines()) {
    if (!join::IsProvisional(machine)) continue;
    machine.set_settled(true);
    replaced.insert(machine.replaces().begin(), machine.replaces().end());
  }
  for (Machine& machine : *registry.mutable_machines()) {
    if (replaced.contains(machine.id())) machine.set_revoked(true);
  }
}

void AcceptLoss(Registry& registry) {
  for (Machine& machine : *registry.mutable_machines()) {
    if (join::IsProvisional(machine)) machine.set_accepts_loss(true);
  }
}

absl::Status Revoke(const wire::joining::Request::Revoke& request, Registry& registry) {
  std::vector<Machine*> named;
  for (Machine& machine : *registry.mutable_machines()) {
    if (machine.kind() == request.kind() && machine.name() == request.name()) named.push_back(&machine);
  }
  if (named.empty()) {
    return absl::NotFoundError(absl::StrCat("no ", join::WordFor(request.kind()), " is named ",
                                            request.name(), "; see `tariff machines list`"));
  }
  const Machine* holder = join::FindByName(registry, request.kind(), request.name());
  if (holder != nullptr && holder->votes() && join::Voters(registry).size() < kVoters) {
    return absl::FailedPreconditionError("the fleet cannot spare the vote of " + Describe(*holder) +
                                         "; first join servers until three vote");
  }
  for (Machine* machine : named) machine->set_revoked(true);
  if (request.keep_secrets() || std::ranges::all_of(named, &Machine::secrets_replaced))
    return absl::OkStatus();
  for (Machine* machine : named) machine->set_secrets_replaced(true);
  registry.set_host_secret(registry.host_secret() + 1);
  if (request.kind() == Machine::SERVER) registry.set_server_secret(registry.server_secret() + 1);
  return absl::OkStatus();
}

void WithdrawVotes(const std::vector<Machine>& voters, Registry& registry) {
  for (Machine& machine : *registry.mutable_machines()) {
    if (std::ranges::any_of(voters, std::bind_front(AreNamesakes, std::cref(machine))))
      machine.set_revoked(true);
  }
}

bool GiveVotes(const std::set<std::string>& running, Registry& registry) {
  const size_t voters = join::Voters(registry).size();
  std::vector<Machine> spares = join::Servers(registry);
  std::erase_if(spares,
                [&](const Machine& server) { return server.votes() || !running.contains(server.id()); });
  if (voters >= kVoters || voters + spares.size() < kVoters) return false;
  spares.resize(kVoters - voters);
  for (const Machine& spare : spares) EntryOf(spare.id(), registry).set_votes(true);
  return true;
}

}  // namespace tariff::server
