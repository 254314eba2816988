#include "tariff/node/server/registrar.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "absl/strings/str_cat.h"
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

}  // namespace

absl::Status WrongSecret(Machine::Kind kind) {
  return absl::PermissionDeniedError(
      absl::StrCat("the secret is wrong, or a revocation has replaced it; copy ", join::WordFor(kind),
                   ".secret from a server's folder again"));
}

absl::StatusOr<Answer> Registrar::Handle(const Request& request) {
  if (request.has_join()) return Join(request);
  Registry grown;
  grown.set_growth_proof(request.sync().growth_proof());
  const absl::Status done = request.has_sync() ? folder_.Merge(grown) : Revoke(request.revoke());
  if (!done.ok()) return done;
  return Answer();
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
  if (machine.kind() == Machine::HOST) {
    const absl::StatusOr<wire::State> version = ReadVersion(folder_.registry());
    absl::Status fits = version.ok() ? FitToPolicy(version->policy(), machine) : version.status();
    if (!fits.ok()) return fits;
  }
  Answer answer;
  const auto admit = [&](Registry& registry) {
    if (!join::SameKey(request.join().secret(), authority_.SecretFor(machine.kind(), registry).key))
      return WrongSecret(machine.kind());
    const Registry before = registry;
    const absl::StatusOr<Machine*> entry = Admit(machine, request.join().replace(), registry);
    const auto files = entry.ok() ? authority_.Issue(**entry, registry.region()) : entry.status();
    if (!files.ok()) return files.status();
    *answer.mutable_files() = {files->begin(), files->end()};
    return authority_.AddRevocations(before, registry);
  };
  absl::Status admitted = stored_.Change(admit);
  if (absl::IsUnknown(admitted)) admitted = absl::UnavailableError(admitted.message());
  // A replacement leaves the voters' names and addresses as they are, so it needs no majority. It may be what
  // brings one back.
  Registry registry = folder_.registry();
  const Machine* holder = join::FindByName(registry, machine.kind(), machine.name());
  if (absl::IsUnavailable(admitted) && request.join().replace() && holder != nullptr && holder->votes()) {
    admitted = admit(registry);
    if (admitted.ok()) admitted = folder_.Merge(registry);
  }
  if (!admitted.ok()) return admitted;
  spdlog::info("admitted {}", join::Describe(machine));
  registry = folder_.registry();
  *answer.mutable_registry() =
      machine.kind() == Machine::HOST ? join::PartFor(registry, machine.id()) : registry;
  return answer;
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
  if (version->coordinators().size() == voters.size() && std::ranges::all_of(voters, is_member))
    return absl::OkStatus();
  return absl::UnavailableError("the servers that vote are still changing");
}

absl::Status Registrar::Revoke(const Request::Revoke& request) {
  if (request.kind() == Machine::SERVER && request.name() == folder_.identity().machine().name())
    return absl::InvalidArgumentError("a server cannot revoke itself; run this on another");
  absl::Status revoked = stored_.Change([&](Registry& registry) {
    const Registry before = registry;
    absl::Status done = server::Revoke(request, registry);
    if (done.ok() && join::Voters(registry).size() != join::Voters(before).size())
      done = CheckVotersMayChange(before, request.name());
    return done.ok() ? authority_.AddRevocations(before, registry) : done;
  });
  if (revoked.ok()) spdlog::info("revoked the {} {}", join::WordFor(request.kind()), request.name());
  return revoked;
}

void Registrar::FillVotes(const std::set<std::string>& running) {
  if (Registry trial = folder_.registry(); !GiveVotes(running, trial)) return;
  const absl::Status given = stored_.Change([&](Registry& registry) {
    const Registry before = registry;
    if (!GiveVotes(running, registry)) return absl::OkStatus();
    registry.set_growth_proof(authority_.GrowthProof());
    return CheckVotersMayChange(before, "");
  });
  if (!given.ok()) WarnRarely(absl::StrCat("a server waits for its vote: ", given.message()));
}

}  // namespace tariff::server
