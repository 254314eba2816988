#include "tariff/join/enrol.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <thread>

#include "absl/strings/str_cat.h"
#include "tariff/disk/files.h"
#include "tariff/join/call.h"
#include "tariff/join/refusal.h"
#include "tariff/join/secret.h"

namespace tariff::join {
namespace {

using namespace std::chrono_literals;

// No attempt begins after this.
constexpr Duration kKeepTrying = 15s;
// A server that was started just before, on the same machine, has yet to write the file.
constexpr Duration kAwaitSecret = 5s;
constexpr Duration kPause = 250ms;
constexpr Duration kCallTimeout = 20s;

// Returns what verifies that fleet's servers.
absl::StatusOr<TlsPtr> FetchAuthority(const MachineFolder& folder, const std::string& server,
                                      const Secret& secret) {
  const absl::StatusOr<TlsPtr> nobody = Tls::Anonymous({}, "");
  if (!nobody.ok()) return nobody.status();
  Request request;
  request.mutable_authority();
  absl::StatusOr<Answer> answer = CallAndWait(server, *nobody, request, kCallTimeout);
  if (!answer.ok()) return absl::UnavailableError(answer.status().message());
  const std::string& authority = (*answer->mutable_files())[kAuthorityFile];
  if (Sha256(authority) != secret.authority) {
    return Refusal(server + " is not of the fleet that this secret is for, so the secret was not sent");
  }
  if (absl::Status kept = KeepPrivate(folder.certs() / kAuthorityFile, authority); !kept.ok()) return kept;
  return Tls::Anonymous(folder.certs(), "authority");
}

absl::StatusOr<Answer> Apply(const MachineFolder& folder, const std::string& server, const Secret& secret,
                             const JoinOptions& options) {
  const absl::StatusOr<TlsPtr> trust = FetchAuthority(folder, server, secret);
  if (!trust.ok()) return trust.status();
  Request request;
  request.set_password(folder.identity().password());
  request.mutable_join()->set_secret(secret.key);
  request.mutable_join()->set_replace(options.replace);
  request.mutable_join()->set_accept_loss(options.accept_loss);
  *request.mutable_join()->mutable_machine() = folder.identity().machine();
  return CallAndWait(server, *trust, request, kCallTimeout);
}

absl::Status Keep(const Answer& answer, MachineFolder& folder) {
  Identity identity = folder.identity();
  const Machine* own = FindById(answer.registry(), identity.machine().id());
  if (own == nullptr) return absl::InternalError("the server's answer does not list this machine");
  identity.mutable_machine()->set_hardware(own->hardware());
  identity.set_joined(true);
  absl::Status kept;
  for (const auto& [name, text] : answer.files())
    kept.Update(KeepPrivate(folder.certs() / std::filesystem::path(name).filename(), text));
  if (kept.ok()) kept = folder.Merge(answer.registry());
  if (kept.ok() && !answer.seal().empty()) kept = folder.SavePart(SealedPartIn(answer));
  if (kept.ok()) kept = SyncTree(folder.path());
  return kept.ok() ? folder.Save(identity) : kept;
}

}  // namespace

absl::Status Enrol(MachineFolder& folder, const Machine& machine, const JoinOptions& options) {
  const absl::StatusOr<std::string> server = ServerAddress(options.server);
  if (!server.ok()) return server.status();
  absl::StatusOr<Secret> secret = Secret::Read(options.secret_file);
  for (const Time limit = Now() + kAwaitSecret; absl::IsNotFound(secret.status()) && Now() < limit;) {
    std::this_thread::sleep_for(kPause);
    secret = Secret::Read(options.secret_file);
  }
  if (!secret.ok()) return secret.status();
  if (const std::string kind = WordFor(machine.kind()); secret->kind != machine.kind()) {
    return absl::InvalidArgumentError(absl::StrCat("that secret is for a ", WordFor(secret->kind), "; a ",
                                                   kind, " joins with ", kind, ".secret"));
  }
  if (absl::Status begun = folder.Begin(machine); !begun.ok()) return begun;
  std::string said;
  for (const Time limit = Now() + kKeepTrying;; std::this_thread::sleep_for(kPause)) {
    const absl::StatusOr<Answer> answer = Apply(folder, *server, *secret, options);
    if (answer.ok()) {
      spdlog::info("joined as {}, whose folder is {}", Describe(machine), folder.path().string());
      for (const std::string& note : answer->notes()) spdlog::warn("{}", note);
      return Keep(*answer, folder);
    }
    const std::string why(answer.status().message());
    if (absl::IsPermissionDenied(DeniedOnlyIfRefused(answer.status()))) return Refusal("cannot join: " + why);
    if (!absl::IsUnavailable(answer.status()) || Now() > limit)
      return {answer.status().code(), "cannot join: " + why};
    if (std::exchange(said, why) != why) spdlog::warn("waiting to join: {}", why);
  }
}

absl::Status CheckSameFleet(const MachineFolder& folder, const JoinOptions& options) {
  const absl::StatusOr<Secret> secret = Secret::Read(options.secret_file);
  const absl::StatusOr<std::string> authority = ReadFile(folder.certs() / kAuthorityFile);
  if (!secret.ok() || !authority.ok() || Sha256(*authority) == secret->authority) return authority.status();
  return absl::FailedPreconditionError(
      folder.path().string() + " has joined another fleet than the secret's; give --data an empty folder");
}

}  // namespace tariff::join
