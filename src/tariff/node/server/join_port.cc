#include "tariff/node/server/join_port.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "absl/strings/str_cat.h"
#include "tariff/join/refusal.h"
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

// A host of release 0.6.0 neither merges later fields nor reads them back, so its digest is of this much.
Registry WithoutLaterFields(Registry part) {
  for (Machine& machine : *part.mutable_machines()) {
    machine.clear_secrets_replaced();
    machine.clear_replaces();
    machine.clear_secret();
    machine.clear_accepts_loss();
    machine.clear_settled();
  }
  return part;
}

}  // namespace

JoinPort::JoinPort(Loop& loop, join::MachineFolder& folder, const Authority& authority,
                   StandingKeeper& standing, Hooks hooks)
    : loop_(loop),
      folder_(folder),
      authority_(authority),
      standing_(standing),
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
  if (request.has_sync()) return OnSync(number, request);
  if (absl::Status known = CheckSender(request, folder_.registry()); !known.ok()) return Send(number, known);
  if (request.has_waits()) return Send(number, Waits());
  int& pending =
      request.has_join() && request.join().machine().kind() == Machine::HOST ? host_joins_ : other_changes_;
  if (pending == kMostChanges) return Send(number, absl::UnavailableError("other machines are joining"));
  ++pending;
  hooks_.on_change(std::move(request),
                   [this, number, &pending, post = loop_.Poster()](absl::StatusOr<Answer> answer) {
                     post([this, number, &pending, answer = std::move(answer)] {
                       --pending;
                       Send(number, answer);
                     });
                   });
}

void JoinPort::OnSync(uint64_t number, const Request& request) {
  const int setbacks = standing_.setbacks();
  // The seal is enough, since a folder that lacks the part may not know the sender either.
  const join::SealedPart& part = request.sync().part();
  if (Registry news; !part.seal().empty() && join::SameKey(part.seal(), authority_.SealOf(part.registry())) &&
                     news.ParseFromString(part.registry())) {
    Learn(news);
  }
  const absl::StatusOr<Answer> answer = Sync(request);
  if (standing_.setbacks() == setbacks) return Send(number, answer);
  // A host that starts asks the coordinator for its version next.
  hooks_.on_setback([=, this, post = loop_.Poster()] { post([=, this] { Send(number, answer); }); });
}

void JoinPort::Learn(const Registry& news) {
  if (const absl::Status kept = standing_.Learn(news); !kept.ok()) WarnRarely(std::string(kept.message()));
}

Answer JoinPort::Waits() const {
  std::map<std::string, Report> reports = standing_.heard();
  reports[identity_.machine().address()] = standing_.report();
  Answer answer;
  for (const auto& [address, report] : reports) {
    if (!report.wait().empty()) answer.add_notes(report.wait());
  }
  return answer;
}

void JoinPort::Send(uint64_t number, const absl::StatusOr<Answer>& answer) {
  if (const auto found = exchanges_.find(number); found != exchanges_.end()) found->second->Reply(answer);
}

absl::StatusOr<Answer> JoinPort::Sync(const Request& request) {
  if (absl::Status known = CheckSender(request, folder_.registry()); !known.ok()) return known;
  if (request.sync().has_registry()) Learn(request.sync().registry());
  const bool from_server = join::SameKey(request.server_proof(), authority_.ServerProof());
  const std::string sender = join::Sha256(request.password());
  Registry registry = from_server ? folder_.registry() : join::PartFor(folder_.registry(), sender);
  bool same = join::DigestOf(registry) == request.sync().digest();
  if (!same && !from_server && !request.sync().has_part()) {
    registry = WithoutLaterFields(std::move(registry));
    same = join::DigestOf(registry) == request.sync().digest();
  }
  Answer answer;
  if (!same || request.sync().wants_seal()) *answer.mutable_registry() = registry;
  if (from_server) {
    *answer.mutable_report() = standing_.report();
    return answer;
  }
  if (same) standing_.OnHost(sender);
  if (answer.has_registry()) answer.set_seal(authority_.SealOf(registry.SerializeAsString()));
  return answer;
}

void JoinPort::AskAll(Time now) {
  ask_.Set(now + kAskPeriod);
  const std::vector<Machine> servers = join::Servers(folder_.registry());
  for (const auto& [address, report] : standing_.heard()) {
    if (std::ranges::count(servers, address, &Machine::address) == 0)
      standing_.OnServer(address, std::nullopt);
  }
  for (const Machine& server : servers) {
    if (server.address() != identity_.machine().address() && !calls_.contains(server.address()))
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
  calls_[server.address()] = join::Call(loop_, server.address(), trust_, request, kAskTimeout,
                                        std::bind_front(&JoinPort::OnAnswer, this, server, with_registry));
}

void JoinPort::OnAnswer(const Machine& server, bool had_registry, const absl::StatusOr<Answer>& answer) {
  calls_.erase(server.address());
  // First, since its report vouches for no less than it knows.
  if (answer.ok() && answer->has_registry()) Learn(answer->registry());
  if (standing_.OnServer(server.address(), answer.ok() ? std::optional(answer->report()) : std::nullopt)) {
    answer.ok() ? spdlog::info("{} runs", join::Describe(server))
                : spdlog::warn("{} does not answer: {}", join::Describe(server),
                               std::string(answer.status().message()));
  }
  if (join::IsRevocation(answer.status())) return hooks_.on_revoked(answer.status());
  if (join::IsOfAnotherFleet(answer.status())) {
    WarnRarely("another fleet's server has the address of " + join::Describe(server) +
               ". If its folder was lost, start it on an empty one with --join and --replace, not --new");
  }
  if (!answer.ok() || !answer->has_registry()) return;
  if (!had_registry && join::DigestOf(folder_.registry()) != join::DigestOf(answer->registry()))
    Ask(server, /*with_registry=*/true);
}

}  // namespace tariff::server
