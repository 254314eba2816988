#include "tariff/node/server/join_port.h"

#include <spdlog/spdlog.h>

#include <chrono>

#include "absl/strings/str_cat.h"
#include "tariff/net/log.h"
#include "tariff/node/server/registrar.h"

namespace tariff::server {
namespace {

using join::Answer;
using join::Request;

constexpr Duration kAskPeriod = JoinPort::kHearsWithin / 3;
constexpr Duration kAskTimeout = JoinPort::kHearsWithin - kAskPeriod;
constexpr Duration kExchangeTimeout = std::chrono::seconds(20);
constexpr size_t kMostConnections = 256;
constexpr int kMostChanges = 8;
// A secret may be newer than this server's registry. The registrar checks it again.
constexpr uint32_t kSecretsAhead = 4;

}  // namespace

JoinPort::JoinPort(Loop& loop, join::MachineFolder& folder, const Authority& authority, Hooks hooks)
    : loop_(loop),
      folder_(folder),
      authority_(authority),
      hooks_(std::move(hooks)),
      identity_(folder.identity()) {}

absl::Status JoinPort::Listen() {
  const absl::StatusOr<TlsPtr> own = Tls::Load(folder_.certs(), "coordinator");
  const absl::StatusOr<TlsPtr> trust = own.ok() ? Tls::Anonymous(folder_.certs(), "ca") : own;
  if (!trust.ok()) return trust.status();
  trust_ = *trust;
  const auto accept = [this](std::unique_ptr<Stream> stream) {
    const uint64_t number = ++accepted_;
    exchanges_[number] = std::make_unique<join::Exchange>(
        loop_, std::move(stream), "", kExchangeTimeout, std::bind_front(&JoinPort::OnRequest, this, number));
  };
  ListenLimits limits;
  limits.connections = kMostConnections;
  limits.handshakes = kMostConnections / 2;
  auto listener =
      Listener::Open(loop_, identity_.machine().address(), {.tls = *own, .any_peer = true}, accept, limits);
  if (!listener.ok()) {
    return absl::FailedPreconditionError(
        absl::StrCat(listener.status().message(), ". ", folder_.path().string(), " is the folder of ",
                     join::Describe(identity_.machine()),
                     "; another machine must join from an empty one, not from a copy"));
  }
  listener_ = *std::move(listener);
  ask_.Set(Now());
  return absl::OkStatus();
}

std::set<std::string> JoinPort::Running() const {
  const std::lock_guard lock(mutex_);
  return running_;
}

absl::Status JoinPort::CheckSender(const Request& request, const Registry& registry) const {
  if (request.has_join()) {
    const Machine::Kind kind = request.join().machine().kind();
    const uint32_t first = SecretNumber(registry, kind);
    for (uint32_t number = first; number <= first + kSecretsAhead; ++number) {
      if (join::SameKey(request.join().secret(), authority_.SecretFor(kind, number).key))
        return absl::OkStatus();
    }
    WarnRarely("refused a machine whose secret is wrong");
    return WrongSecret(kind);
  }
  const Machine* sender = join::FindById(registry, join::Sha256(request.password()));
  if (sender != nullptr && sender->revoked()) return join::Revoked(*sender);
  if (join::SameKey(request.server_proof(), authority_.ServerProof())) return absl::OkStatus();
  if (sender != nullptr && request.has_sync() && !request.sync().has_registry()) return absl::OkStatus();
  return absl::UnavailableError(join::Describe(identity_.machine()) + " does not know this machine");
}

void JoinPort::OnRequest(uint64_t number, const absl::StatusOr<std::string>& body) {
  Request request;
  if (!body.ok() || !request.ParseFromString(*body) || request.kind_case() == Request::KIND_NOT_SET) {
    exchanges_.erase(number);
    return;
  }
  if (request.has_authority()) {
    Answer answer;
    (*answer.mutable_files())[join::kAuthorityFile] = authority_.certificate();
    return Send(number, answer);
  }
  // A folder that is old enough to lack the proof may not know the sender either.
  if (!ProvesGrowth(request)) {
    if (absl::Status known = CheckSender(request, folder_.registry()); !known.ok())
      return Send(number, known);
    if (request.has_sync()) return Send(number, Sync(request));
  }
  if (changes_ == kMostChanges) return Send(number, absl::UnavailableError("other machines are joining"));
  ++changes_;
  hooks_.on_change(std::move(request), [this, number, post = loop_.Poster()](absl::StatusOr<Answer> answer) {
    post([this, number, answer = std::move(answer)] {
      --changes_;
      Send(number, answer);
    });
  });
}

bool JoinPort::ProvesGrowth(const Request& request) const {
  return join::SameKey(request.sync().growth_proof(), authority_.GrowthProof()) &&
         folder_.registry().growth_proof().empty();
}

void JoinPort::Send(uint64_t number, const absl::StatusOr<Answer>& answer) {
  if (const auto found = exchanges_.find(number); found != exchanges_.end()) found->second->Reply(answer);
}

absl::StatusOr<Answer> JoinPort::Sync(const Request& request) {
  if (request.sync().has_registry()) {
    if (const absl::Status kept = folder_.Merge(request.sync().registry()); !kept.ok())
      return absl::UnavailableError(kept.message());
  }
  Registry registry = folder_.registry();
  if (!join::SameKey(request.server_proof(), authority_.ServerProof()))
    registry = join::PartFor(registry, join::Sha256(request.password()));
  Answer answer;
  if (join::DigestOf(registry) != request.sync().digest()) *answer.mutable_registry() = std::move(registry);
  return answer;
}

void JoinPort::AskAll(Time now) {
  ask_.Set(now + kAskPeriod);
  if (const absl::Status kept = folder_.Merge({}); !kept.ok()) WarnRarely(std::string(kept.message()));
  for (const Machine& server : join::Servers(folder_.registry())) {
    if (server.id() != identity_.machine().id() && !calls_.contains(server.id()))
      Ask(server, /*with_registry=*/false);
  }
}

void JoinPort::Ask(const Machine& server, bool with_registry) {
  Request request;
  request.set_password(identity_.password());
  request.set_server_proof(authority_.ServerProof());
  const Registry registry = folder_.registry();
  request.mutable_sync()->set_digest(join::DigestOf(registry));
  if (with_registry) *request.mutable_sync()->mutable_registry() = registry;
  calls_[server.id()] = join::Call(loop_, server.address(), trust_, request, kAskTimeout,
                                   std::bind_front(&JoinPort::OnAnswer, this, server, with_registry));
}

void JoinPort::OnAnswer(const Machine& server, bool had_registry, const absl::StatusOr<Answer>& answer) {
  calls_.erase(server.id());
  {
    const std::lock_guard lock(mutex_);
    if (answer.ok() && running_.insert(server.id()).second) spdlog::info("{} runs", join::Describe(server));
    if (!answer.ok() && running_.erase(server.id()) > 0)
      spdlog::warn("{} does not answer: {}", join::Describe(server), std::string(answer.status().message()));
  }
  if (absl::IsPermissionDenied(answer.status())) return hooks_.on_revoked(answer.status());
  if (join::IsOfAnotherFleet(answer.status())) {
    WarnRarely("another fleet's server has the address of " + join::Describe(server) +
               ". If its folder was lost, start it on an empty one with --join and --replace, not --new");
  }
  if (!answer.ok() || !answer->has_registry()) return;
  if (const absl::Status kept = folder_.Merge(answer->registry()); !kept.ok())
    return WarnRarely(std::string(kept.message()));
  if (!had_registry && join::DigestOf(folder_.registry()) != join::DigestOf(answer->registry()))
    Ask(server, /*with_registry=*/true);
}

}  // namespace tariff::server
