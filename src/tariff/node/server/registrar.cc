#include "tariff/node/server/registrar.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "tariff/join/refusal.h"
#include "tariff/net/log.h"
#include "tariff/node/operator.h"
#include "tariff/node/server/admission.h"
#include "tariff/store/guard/operations.h"

namespace tariff::server {
namespace {

using join::Answer;
using join::Port;
using join::Request;

constexpr Duration kReadTimeout = std::chrono::seconds(3);
// Hosts that wait to join must leave this thread time for the servers that would bring a majority back.
constexpr Duration kOutageLasts = std::chrono::seconds(1);
// A revoked server that runs hands its hosts over first. With its links closed, it would only hold them back.
constexpr Duration kTimeToDrain = std::chrono::milliseconds(1500);

}  // namespace

absl::Status WrongSecret(Machine::Kind kind) {
  return join::Refusal(absl::StrCat("the secret is wrong, or a revocation has replaced it; copy ",
                                    join::WordFor(kind), ".secret from a server's folder again"));
}

// What each turn at the store does around its own edit.
absl::Status Registrar::Complete(const StoredRegistry::Edit& edit, Registry& registry) {
  Settle(registry);
  const absl::Status edited = edit ? edit(registry) : absl::OkStatus();
  return edited.ok() ? authority_.AddRevocations(registry, std::bind_front(&Registrar::HasDrained, this))
                     : edited;
}

bool Registrar::HasDrained(const Machine& revoked) {
  return revoked.kind() == Machine::HOST ||
         Now() >= drains_until_.try_emplace(revoked.id(), Now() + kTimeToDrain).first->second;
}

absl::Status Registrar::EndDrains() {
  Registry registry = folder_.registry();
  std::set<std::string> due;
  for (const Machine& machine : registry.machines()) {
    if (machine.revoked() && machine.kind() == Machine::SERVER && !ended_.contains(machine.id()) &&
        HasDrained(machine)) {
      due.insert(machine.id());
    }
  }
  if (due.empty()) return absl::OkStatus();
  absl::Status listed =
      authority_.AddRevocations(registry, [&](const Machine& machine) { return due.contains(machine.id()); });
  if (!listed.ok()) return listed;
  ended_.merge(due);
  return folder_.Merge(registry);
}

absl::Status Registrar::Change(const StoredRegistry::Edit& edit) {
  return stored_.Change([&](Registry& registry) { return Complete(edit, registry); });
}

void Registrar::Sync(const std::string& member) {
  stored_.Sync(member, [&](Registry& registry) { return Complete(nullptr, registry); });
}

absl::Status Registrar::FitHost(Machine& host) {
  if (Now() < outage_until_) return outage_;
  const Time began = Now();
  const absl::StatusOr<wire::Policy> policy = stored_.ReadPolicy();
  if (policy.ok()) return FitToPolicy(*policy, host);
  outage_until_ = Now() + std::min(Now() - began, kOutageLasts);
  return outage_ = policy.status();
}

absl::StatusOr<wire::State> Registrar::ReadVersion(const Registry& registry) const {
  const absl::StatusOr<TlsPtr> tls = Tls::Load(folder_.certs(), "operator");
  if (!tls.ok()) return absl::UnavailableError(tls.status().message());
  const std::vector<Machine> voters = join::Voters(registry);
  absl::StatusOr<wire::State> version =
      Operator({join::AddressesOf(voters, Port::kCoordinator), *tls, "", kReadTimeout}).Read();
  if (version.ok()) return version;
  return absl::UnavailableError(
      absl::StrCat(NoMajority(voters), ", so nothing changed (", version.status().message(), ")"));
}

absl::StatusOr<Answer> Registrar::Join(const Request& request) {
  Machine machine = request.join().machine();
  machine.set_id(join::Sha256(request.password()));
  if (absl::Status fits = machine.kind() == Machine::HOST ? FitHost(machine) : absl::OkStatus(); !fits.ok())
    return fits;
  Answer answer;
  const auto admit = [&](bool provisionally, Registry& registry) {
    if (!join::SameKey(request.join().secret(), authority_.SecretFor(machine.kind(), registry).key))
      return WrongSecret(machine.kind());
    const absl::StatusOr<Machine*> entry = provisionally ? AdmitProvisionally(machine, registry)
                                                         : Admit(machine, request.join().replace(), registry);
    const auto files = entry.ok() ? authority_.Issue(**entry, registry.region()) : entry.status();
    if (!files.ok()) return files.status();
    *answer.mutable_files() = {files->begin(), files->end()};
    return absl::OkStatus();
  };
  const Registry before = folder_.registry();
  absl::Status admitted = Change(std::bind_front(admit, /*provisionally=*/false));
  if (absl::IsUnknown(admitted)) admitted = absl::UnavailableError(admitted.message());
  // A replacement leaves the voters' names and addresses as they are, and may be what brings a majority back.
  // Whether it may then run is a matter of its Standing.
  Registry registry = folder_.registry();
  const Machine* holder = join::FindByName(before, machine.kind(), machine.name());
  if (absl::IsUnavailable(admitted) && request.join().replace() && holder != nullptr && holder->votes()) {
    admitted = admit(/*provisionally=*/true, registry);
    if (request.join().accept_loss()) AcceptLoss(registry);
    if (admitted.ok()) admitted = folder_.Merge(registry);
  }
  if (!admitted.ok()) return admitted;
  spdlog::info("admitted {}", join::Describe(machine));
  registry = folder_.registry();
  if (machine.kind() == Machine::HOST) {
    *answer.mutable_registry() = join::PartFor(registry, machine.id());
    answer.set_seal(authority_.SealOf(answer.registry().SerializeAsString()));
    return answer;
  }
  if (holder != nullptr) answer.add_notes(kCallersNote);
  *answer.mutable_registry() = registry;
  return answer;
}

absl::Status Registrar::Recover(const std::vector<Machine>& unseated) {
  Registry registry = folder_.registry();
  AcceptLoss(registry);
  WithdrawVotes(unseated, registry);
  return folder_.Merge(registry);
}

// The store stops until every member on its new list is there, and the coordinators take one step at a time.
absl::Status Registrar::CheckVotersMayChange(const Registry& registry, const std::string& leaving) const {
  const std::vector<Machine> voters = join::Voters(registry);
  const std::vector<std::string> members = join::AddressesOf(voters, Port::kStore);
  const auto reports = store::ReadStatus({.members = members, .certs = folder_.certs(), .bind = ""});
  if (!reports.ok()) return reports.status();
  for (size_t index = 0; index < voters.size(); ++index) {
    const absl::StatusOr<store::Report>& report = (*reports)[index].report;
    const bool votes = report.ok() && report->phase() == store::Report::VOTING && report->quorum() &&
                       std::ranges::is_permutation(report->members(), members);
    if (votes || voters[index].name() == leaving) continue;
    return absl::UnavailableError("the servers that vote cannot change until " +
                                  join::Describe(voters[index]) + " is in service");
  }
  const absl::StatusOr<wire::State> version = ReadVersion(registry);
  if (!version.ok()) return version.status();
  const auto is_member = [&](const Machine& voter) { return version->coordinators().contains(voter.name()); };
  // One that is leaving may have died before the coordinators took it in.
  const auto is_settled = [&](const Machine& voter) { return is_member(voter) || voter.name() == leaving; };
  if (std::cmp_equal(version->coordinators().size(), std::ranges::count_if(voters, is_member)) &&
      std::ranges::all_of(voters, is_settled))
    return absl::OkStatus();
  return absl::UnavailableError("the servers that vote are still changing");
}

absl::Status Registrar::Revoke(const Request::Revoke& request) {
  if (request.kind() == Machine::SERVER && request.name() == folder_.identity().machine().name())
    return absl::InvalidArgumentError("a server cannot revoke itself; run this on another");
  absl::Status revoked = Change([&](Registry& registry) {
    const Registry before = registry;
    absl::Status done = server::Revoke(request, registry);
    if (done.ok() && join::Voters(registry).size() != join::Voters(before).size())
      done = CheckVotersMayChange(before, request.name());
    return done;
  });
  if (revoked.ok()) spdlog::info("revoked the {} {}", join::WordFor(request.kind()), request.name());
  return revoked;
}

void Registrar::FillVotes(const std::set<std::string>& running) {
  if (Registry trial = folder_.registry(); !GiveVotes(running, trial)) return;
  const absl::Status given = Change([&](Registry& registry) {
    const Registry before = registry;
    if (!GiveVotes(running, registry)) return absl::OkStatus();
    return CheckVotersMayChange(before, "");
  });
  if (!given.ok()) WarnRarely(absl::StrCat("a server waits for its vote: ", given.message()));
}

}  // namespace tariff::server
