#include "tariff/net/listener.h"

#include <poll.h>

#include "absl/strings/str_cat.h"
#include "tariff/net/endpoint.h"
#include "tariff/net/log.h"

namespace tariff {
namespace {

// So that handshakes that have begun get most of the turns.
constexpr int kAcceptsPerTurn = 4;
constexpr int kTriesPerTurn = 256;
constexpr size_t kMostRefused = 16;
constexpr Duration kPauseOnError = std::chrono::milliseconds(50);

size_t Holders(const Stream::Ticket& ticket) { return ticket.use_count() - 1; }

bool HasHungUp(int socket) {
  pollfd question{socket, POLLRDHUP, 0};
  return poll(&question, 1, 0) > 0;
}

// Fills in the port, if it was 0.
absl::StatusOr<Descriptor> Bind(Endpoint& endpoint) {
  Descriptor port(socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (port) {
    SetSocketOption(port.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    // So that [::] takes both families, whatever the system's default.
    if (endpoint.address().is_v6()) SetSocketOption(port.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
    auto size = static_cast<socklen_t>(endpoint.size());
    if (bind(port.get(), endpoint.data(), size) == 0 && listen(port.get(), SOMAXCONN) == 0 &&
        getsockname(port.get(), endpoint.data(), &size) == 0) {
      return port;
    }
  }
  const bool elsewhere = errno == EADDRNOTAVAIL || errno == EAFNOSUPPORT;
  return absl::Status(elsewhere ? absl::StatusCode::kNotFound : absl::StatusCode::kUnavailable, LastError());
}

}  // namespace

Listener::Listener(Loop& loop, StreamOptions options, Accept accept, ListenLimits limits)
    : loop_(loop),
      options_(std::move(options)),
      accept_(std::move(accept)),
      limits_(std::move(limits)),
      resume_(loop, [this](Time) {
        for (const auto& port : ports_) port->Await(EPOLLIN);
      }) {}

absl::StatusOr<std::unique_ptr<Listener>> Listener::Open(Loop& loop, const std::string& address,
                                                         StreamOptions options, Accept accept,
                                                         ListenLimits limits) {
  const auto failure = [&](absl::string_view why) {
    return absl::InvalidArgumentError(absl::StrCat("cannot listen on ", address, ": ", why));
  };
  const Endpoints endpoints = Resolve(address);
  if (!endpoints.ok()) return failure(endpoints.status().message());
  std::unique_ptr<Listener> listener(
      new Listener(loop, std::move(options), std::move(accept), std::move(limits)));
  const bool only_local = listener->IsOnlyLocal();
  uint16_t number = endpoints->front().port();
  absl::Status first_failure;
  for (Endpoint endpoint : *endpoints) {
    if (only_local && !endpoint.address().is_loopback())
      return failure("beyond loopback, it requires mutual TLS");
    endpoint.port(number);
    absl::StatusOr<Descriptor> port = Bind(endpoint);
    first_failure.Update(port.status());
    if (absl::IsNotFound(port.status())) continue;
    if (!port.ok()) return failure(port.status().message());
    number = endpoint.port();
    auto& ports = listener->ports_;
    if (ports.empty()) listener->address_ = FormatAddress({endpoint.address().to_string(), number});
    const auto on_ready = [self = listener.get(), index = ports.size()](uint32_t /*events*/) {
      self->AcceptSome(*self->ports_[index]);
    };
    // So that it accepts no faster than handshakes advance.
    ports.emplace_back(std::make_unique<Watch>(loop, *std::move(port), on_ready))->SetRank(Rank::kSlow);
  }
  if (listener->ports_.empty()) return failure(first_failure.message());
  return listener;
}

void Listener::PauseUntil(Time until) {
  for (const auto& port : ports_) port->Await(0);
  resume_.Set(until);
}

void Listener::AcceptSome(Watch& port) {
  for (int tries = 0, accepted = 0; tries < kTriesPerTurn && accepted < kAcceptsPerTurn; ++tries) {
    Endpoint peer;
    auto size = static_cast<socklen_t>(peer.capacity());
    Descriptor socket(accept4(port.number(), peer.data(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket && (errno == EAGAIN || errno == ECONNABORTED)) return;
    if (!socket) {
      WarnRarely(absl::StrCat("cannot accept on ", address_, ": ", LastError()));
      return PauseUntil(Now() + kPauseOnError);
    }
    // After a pause the queue is full of attempts that were given up, and the live ones are behind them.
    if (options_.tls && HasHungUp(socket.get())) continue;
    if (Holders(open_) >= limits_.connections) {
      WarnRarely(absl::StrCat(address_, " refuses connections past its limit of ", limits_.connections));
      continue;
    }
    Arrival arrival{std::move(socket), peer.address().to_string(), open_};
    if (limits_.admits && !limits_.admits(arrival.peer)) {
      TurnAway(std::move(arrival.socket),
               arrival.peer + " is in none of the networks that may use plaintext");
    } else {
      IsOnlyLocal() ? CheckUser(std::move(arrival)) : Admit(std::move(arrival));
    }
    ++accepted;
  }
}

void Listener::CheckUser(Arrival arrival) {
  const auto held = std::make_shared<Arrival>(std::move(arrival));
  gate_.Check(held->socket.get(), [this, held](const absl::Status& allowed) {
    if (allowed.ok()) return Admit(std::move(*held));
    if (!absl::IsNotFound(allowed)) TurnAway(std::move(held->socket), std::string(allowed.message()));
  });
}

void Listener::TurnAway(Descriptor socket, const std::string& why) {
  WarnRarely(absl::StrCat(address_, " refuses a connection: ", why));
  const std::string refusal = limits_.refusal ? limits_.refusal(why) : "";
  send(socket.get(), refusal.data(), refusal.size(), MSG_NOSIGNAL);
  shutdown(socket.get(), SHUT_WR);
  if (refused_.size() == kMostRefused) refused_.pop_front();
  refused_.push_back(std::move(socket));
}

void Listener::Take(Arrival arrival) {
  Stream::Ticket unverified = AwaitHandshake(arrival.socket.get());
  accept_(Stream::Adopt(loop_, std::move(arrival.socket), arrival.peer, options_, std::move(arrival.open),
                        std::move(unverified)));
}

Stream::Ticket Listener::AwaitHandshake(int socket) {
  if (unverified_.size() >= limits_.handshakes)
    std::erase_if(unverified_, [](auto& one) { return one.expired(); });
  if (unverified_.size() >= limits_.handshakes) {
    WarnRarely(
        absl::StrCat(address_, " closes the oldest of ", limits_.handshakes, " unfinished handshakes"));
    shutdown(*unverified_.front().lock(), SHUT_RDWR);
    unverified_.pop_front();
  }
  auto ticket = std::make_shared<int>(socket);
  unverified_.push_back(ticket);
  return ticket;
}

}  // namespace tariff
