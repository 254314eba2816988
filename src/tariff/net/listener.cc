#include "tariff/net/listener.h"

#include <poll.h>

#include "absl/strings/str_cat.h"
#include "tariff/net/endpoint.h"
#include "tariff/net/log.h"

namespace tariff {
namespace {

// Each starts a handshake of about a millisecond, and requests must not wait behind many of those.
constexpr int kAcceptsPerTurn = 4;
constexpr int kTriesPerTurn = 256;
constexpr Duration kPauseOnError = std::chrono::milliseconds(50);

size_t Holders(const Stream::Ticket& ticket) { return ticket.use_count() - 1; }

bool HasHungUp(int socket) {
  pollfd question{socket, POLLRDHUP, 0};
  return poll(&question, 1, 0) > 0;
}

}  // namespace

Listener::Listener(Loop& loop, Descriptor socket, StreamOptions options, Accept accept, ListenLimits limits)
    : loop_(loop),
      options_(std::move(options)),
      accept_(std::move(accept)),
      limits_(limits),
      socket_(loop, std::move(socket), [this](uint32_t /*events*/) { AcceptSome(); }),
      resume_(loop, [this](Time) { socket_.Await(EPOLLIN); }) {
  // So that it accepts no faster than handshakes advance.
  socket_.SetSlow(options_.tls != nullptr);
}

absl::StatusOr<std::unique_ptr<Listener>> Listener::Open(Loop& loop, const std::string& address,
                                                         StreamOptions options, Accept accept,
                                                         ListenLimits limits) {
  const auto failure = [&](const std::string& why) {
    return absl::InvalidArgumentError(absl::StrCat("cannot listen on ", address, ": ", why));
  };
  absl::StatusOr<Endpoint> endpoint = Resolve(address);
  if (!endpoint.ok()) return failure(std::string(endpoint.status().message()));
  if (!options.tls && !endpoint->address().is_loopback())
    return failure("beyond loopback, it requires mutual TLS");
  const int number = socket(endpoint->protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (number < 0) return failure(LastError());
  std::unique_ptr<Listener> listener(
      new Listener(loop, Descriptor(number), std::move(options), std::move(accept), limits));
  SetSocketOption(number, SOL_SOCKET, SO_REUSEADDR, 1);
  auto size = static_cast<socklen_t>(endpoint->size());
  if (bind(number, endpoint->data(), size) != 0 || listen(number, SOMAXCONN) != 0 ||
      getsockname(number, endpoint->data(), &size) != 0) {
    return failure(LastError());
  }
  listener->address_ = FormatAddress({endpoint->address().to_string(), endpoint->port()});
  return listener;
}

void Listener::AcceptSome() {
  for (int tries = 0, accepted = 0; tries < kTriesPerTurn && accepted < kAcceptsPerTurn; ++tries) {
    Endpoint peer;
    auto size = static_cast<socklen_t>(peer.capacity());
    Descriptor socket(accept4(socket_.number(), peer.data(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket && (errno == EAGAIN || errno == ECONNABORTED)) return;
    if (!socket) {
      WarnRarely(absl::StrCat("cannot accept on ", address_, ": ", LastError()));
      socket_.Await(0);
      return resume_.Set(Now() + kPauseOnError);
    }
    // After a pause the queue is full of attempts that were given up, and the live ones are behind them.
    if (options_.tls && HasHungUp(socket.get())) continue;
    if (Holders(open_) < limits_.connections && Holders(unverified_) < limits_.handshakes) {
      accept_(
          Stream::Adopt(loop_, std::move(socket), peer.address().to_string(), options_, open_, unverified_));
      ++accepted;
      continue;
    }
    WarnRarely(absl::StrCat(address_, " refuses connections past its limit of ", limits_.connections,
                            ", or of ", limits_.handshakes, " handshakes"));
  }
}

}  // namespace tariff
