#include "tariff/net/connector.h"

#include <fcntl.h>
#include <sys/un.h>

#include "absl/strings/str_cat.h"
#include "tariff/net/names.h"

namespace tariff {
namespace {

// The least that RFC 8305 recommends.
constexpr Duration kHeadStart = std::chrono::milliseconds(100);
// A way that is cut often comes back.
constexpr Duration kWayMayReturn = std::chrono::milliseconds(1250);

Descriptor NewSocket(int family) {
  return Descriptor(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

Connector::Connector(Loop& loop, const std::string& address, Options options, Done done)
    : loop_(loop), options_(std::move(options)), done_(std::move(done)) {
  if (const std::optional<std::string> path = SocketPath(address)) {
    failure_ = TryPath(*path);
    next_.Set(kLongAgo);
    return;
  }
  ResolveLater(loop_, address, alive_, [this, address](const Endpoints& found) {
    failure_ = found.status();
    if (found.ok()) targets_ = InTurn(address, *found);
    TryNext();
  });
}

Connector::Connector(Loop& loop, std::vector<Endpoint> targets, Options options, Done done)
    : loop_(loop), options_(std::move(options)), done_(std::move(done)), targets_(std::move(targets)) {
  next_.Set(kLongAgo);
}

void Connector::OnSilence() {
  if (tried_ == targets_.size()) tried_ = 0;
  TryNext();
}

void Connector::TryNext() {
  while (tried_ < targets_.size()) {
    const absl::Status started = Try(targets_[tried_++]);
    if (started.ok()) return next_.Set(Now() + (tried_ < targets_.size() ? kHeadStart : kRedialPeriod));
    failure_.Update(started);
  }
  const bool cut = unreachable_ && !refused_ && Now() < began_ + kWayMayReturn;
  if (!attempts_.empty() || cut) return next_.Set(Now() + kRedialPeriod);
  next_.Cancel();
  const Done done = done_;
  done(failure_);
}

absl::Status Connector::Try(const Endpoint& target) {
  if (options_.loopback_only && !target.address().is_loopback()) {
    return absl::UnavailableError("beyond loopback, mutual TLS is required");
  }
  Descriptor socket = NewSocket(target.protocol().family());
  if (socket && !options_.bind.empty()) {
    if (!IsIpAddress(options_.bind)) {
      return absl::UnavailableError(options_.bind + " is not an IP address to bind to");
    }
    // Leaves the port to connect(), so that outbound connections do not use up listeners' ports.
    SetSocketOption(socket.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    const Endpoint source(asio::ip::make_address(options_.bind), 0);
    if (bind(socket.get(), source.data(), source.size()) != 0) {
      return absl::UnavailableError(absl::StrCat("cannot bind to ", options_.bind, ": ", LastError()));
    }
  }
  return Connect(std::move(socket), target.data(), target.size());
}

absl::Status Connector::TryPath(const std::string& path) {
  sockaddr_un target{.sun_family = AF_UNIX};
  if (path.size() >= sizeof target.sun_path) return absl::UnavailableError("the socket's path is too long");
  path.copy(target.sun_path, path.size());
  return Connect(NewSocket(AF_UNIX), reinterpret_cast<const sockaddr*>(&target), sizeof target);
}

absl::Status Connector::Connect(Descriptor socket, const sockaddr* target, socklen_t size) {
  if (!socket || (connect(socket.get(), target, size) != 0 && errno != EINPROGRESS)) return Failed(errno);
  const auto attempt = attempts_.emplace(attempts_.end());
  *attempt = std::make_unique<Watch>(loop_, std::move(socket),
                                     [this, attempt](uint32_t /*events*/) { OnWritable(attempt); });
  (*attempt)->Await(EPOLLOUT);
  return absl::OkStatus();
}

absl::Status Connector::Failed(int error) {
  refused_ |= error == ECONNREFUSED;
  unreachable_ |= error == EHOSTUNREACH || error == ENETUNREACH || error == EHOSTDOWN || error == ENETDOWN;
  return absl::UnavailableError(std::generic_category().message(error));
}

void Connector::OnWritable(Attempt attempt) {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt((*attempt)->number(), SOL_SOCKET, SO_ERROR, &error, &size);
  Descriptor socket(error == 0 ? fcntl((*attempt)->number(), F_DUPFD_CLOEXEC, 0) : -1);
  if (!socket) {
    failure_.Update(Failed(error != 0 ? error : errno));
    attempts_.erase(attempt);
    return TryNext();
  }
  attempts_.clear();
  next_.Cancel();
  const Done done = done_;
  done(std::move(socket));
}

}  // namespace tariff
