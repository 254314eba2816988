#include "tariff/net/stream.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <array>

#include "absl/strings/str_cat.h"
#include "tariff/net/endpoint.h"
#include "tariff/net/tls_session.h"

namespace tariff {
namespace {

constexpr Duration kHandshakeTimeout = std::chrono::seconds(5);
constexpr std::string_view kReno = "reno";
constexpr size_t kReadBytes = 64 << 10;
// From one stream, before the others have their turn.
constexpr int kMaxReads = 16;
constexpr size_t kTlsRecordBytes = 16 << 10;
constexpr size_t kKeptBufferBytes = 256 << 10;

void Empty(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kKeptBufferBytes) buffer.shrink_to_fit();
}

class TcpStream final : public Stream {
 public:
  TcpStream(Loop& loop, std::string address, StreamOptions options, Descriptor accepted = Descriptor(),
            Ticket open = {}, Ticket unverified = {})
      : loop_(loop),
        options_(std::move(options)),
        address_(std::move(address)),
        dialled_(!accepted),
        accepted_(std::move(accepted)),
        open_(std::move(open)),
        unverified_(std::move(unverified)) {}

  ~TcpStream() override {
    if (socket_ && ready_ && Seal().ok()) Write();
  }

  void Start(Handler& handler) override {
    handler_ = &handler;
    timeout_.Set(Now() + kHandshakeTimeout);
    if (accepted_) return Attend(std::move(accepted_));
    ResolveLater(loop_, address_, alive_, [this](const absl::StatusOr<Endpoint>& target) {
      target.ok() ? Connect(*target) : End(std::string(target.status().message()));
    });
  }

  std::string& Output() override {
    FlushSoon();
    return tls_ ? plaintext_ : wire_;
  }

  size_t Unsent() const override { return plaintext_.size() + wire_.size() - written_; }

  void Finish() override {
    finishing_ = true;
    FlushSoon();
  }

  const std::string& address() const override { return address_; }
  bool secure() const override { return options_.tls != nullptr; }

 private:
  // A socket is writable as soon as it is connected.
  void Attend(Descriptor socket) {
    socket_.emplace(loop_, std::move(socket), [this](uint32_t events) { OnEvents(events); }).Await(EPOLLOUT);
    socket_->SetSlow(secure());
  }

  void Connect(const Endpoint& target) {
    if (!secure() && !target.address().is_loopback()) return End("beyond loopback, mutual TLS is required");
    const int number = socket(target.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (number < 0) return End(LastError());
    Attend(Descriptor(number));
    if (!options_.bind.empty()) {
      if (!IsIpAddress(options_.bind)) return End(options_.bind + " is not an IP address to bind to");
      // Leaves the port to connect(), so that outbound connections do not use up listeners' ports.
      SetSocketOption(number, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
      const Endpoint source(asio::ip::make_address(options_.bind), 0);
      if (bind(number, source.data(), source.size()) != 0) {
        return End(absl::StrCat("cannot bind to ", options_.bind, ": ", LastError()));
      }
    }
    if (connect(number, target.data(), target.size()) != 0 && errno != EINPROGRESS) End(LastError());
  }

  void OnEvents(uint32_t events) {
    if (!connected_) return OnConnected();
    if ((events & EPOLLOUT) != 0) FlushSoon();
    if (events == EPOLLOUT) return;
    const std::weak_ptr alive = alive_;
    std::array<char, kReadBytes> buffer;  // left uninitialised, as it is written before it is read
    for (int reads = 0; reads < kMaxReads && !alive.expired(); ++reads) {
      const ssize_t size = recv(socket_->number(), buffer.data(), buffer.size(), 0);
      if (size < 0 && errno == EAGAIN) return;
      if (size <= 0) return End(size == 0 ? "" : LastError());
      OnInput({buffer.data(), static_cast<size_t>(size)}, alive);
      if (size < std::ssize(buffer) || alive.expired()) return;
      loop_.KeepDeadlines();
    }
  }

  void OnConnected() {
    const int number = socket_->number();
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(number, SOL_SOCKET, SO_ERROR, &error, &size);
    if (error != 0) return End(std::generic_category().message(error));
    connected_ = true;
    socket_->Await(EPOLLIN);
    SetSocketOption(number, IPPROTO_TCP, TCP_NODELAY, 1);
    // BBR paces a link at the rate that it has seen, and all but stops it every ten seconds. On a long link
    // either costs a request a round trip. Reno does neither, and any user may choose it.
    setsockopt(number, IPPROTO_TCP, TCP_CONGESTION, kReno.data(), kReno.size());
    // Callers' connections have no beats, and one whose machine died must not be kept for ever.
    SetSocketOption(number, SOL_SOCKET, SO_KEEPALIVE, 1);
    SetSocketOption(number, IPPROTO_TCP, TCP_KEEPIDLE, 30);
    SetSocketOption(number, IPPROTO_TCP, TCP_KEEPINTVL, 5);
    const auto end = dialled_ ? TlsSession::End::kDialler : TlsSession::End::kListener;
    if (secure()) tls_.emplace(*options_.tls, end, options_.protocol, wire_);
    Greet(loop_.Tick());
  }

  void OnInput(std::string_view bytes, const std::weak_ptr<bool>& alive) {
    const Time now = loop_.Tick();
    if (!tls_) return handler_->OnBytes(now, bytes);
    tls_->Feed(bytes);
    if (!ready_) Greet(now);
    std::array<char, kTlsRecordBytes> buffer;
    while (!alive.expired() && ready_) {
      const absl::StatusOr<std::string_view> plaintext = tls_->Decrypt(buffer);
      if (!plaintext.ok()) return End(std::string(plaintext.status().message()));
      if (plaintext->empty()) return;
      handler_->OnBytes(now, *plaintext);
    }
  }

  void Greet(Time now) {
    std::optional<Credential> peer = Credential{};
    if (tls_) {
      const absl::StatusOr<bool> done = tls_->Handshake();
      Write();  // also the alert that tells the peer why it failed
      if (!done.ok()) return End(std::string(done.status().message()));
      if (!*done) return;
      peer = tls_->Peer();
      if (!peer) return End("bad certificate: it names no kind");
      if (std::ranges::count(options_.peers, peer->kind) == 0) {
        return End(
            absl::StrCat("bad certificate: kind ", std::string(KindName(peer->kind)), " is refused here"));
      }
    }
    ready_ = true;
    socket_->SetSlow(false);
    timeout_.Cancel();
    unverified_.reset();
    handler_->OnReady(now, *peer);
  }

  void FlushSoon() {
    if (std::exchange(flush_due_, true)) return;
    loop_.Defer([this, alive = std::weak_ptr(alive_)] {
      if (!alive.expired()) Flush(alive);
    });
  }

  void Flush(const std::weak_ptr<bool>& alive) {
    if (ready_) handler_->OnFlush(loop_.Tick());
    if (alive.expired()) return;
    flush_due_ = false;
    if (const absl::Status sealed = Seal(); !sealed.ok()) return End(std::string(sealed.message()));
    if (!Write()) return End(LastError());
    if (Unsent() > kMaxUnsentBytes) return End("the peer has stopped reading");
    if (finishing_ && Unsent() == 0) End("");
  }

  absl::Status Seal() {
    if (!tls_ || plaintext_.empty()) return absl::OkStatus();
    absl::Status status = tls_->Encrypt(plaintext_);
    Empty(plaintext_);
    return status;
  }

  // Gives the socket as much as it takes. False, with errno, if it is broken.
  bool Write() {
    if (wire_.empty()) return true;
    const ssize_t sent = send(socket_->number(), &wire_[written_], wire_.size() - written_, MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN) return false;
    written_ += std::max<ssize_t>(sent, 0);
    if (written_ > wire_.size() / 2) wire_.erase(0, std::exchange(written_, 0));
    if (wire_.empty()) Empty(wire_);
    socket_->Await(wire_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
    return true;
  }

  void End(const std::string& why) {
    alive_.reset();
    timeout_.Cancel();
    socket_.reset();
    handler_->OnEnd(loop_.Tick(), why);
  }

  Loop& loop_;
  const StreamOptions options_;
  const std::string address_;
  const bool dialled_;
  Descriptor accepted_;  // until Start
  const Ticket open_;
  Ticket unverified_;
  Handler* handler_ = nullptr;
  std::optional<Watch> socket_;
  std::string plaintext_;
  std::string wire_;
  size_t written_ = 0;
  std::optional<TlsSession> tls_;
  bool connected_ = false;
  bool ready_ = false;
  bool flush_due_ = false;
  bool finishing_ = false;
  Timer timeout_{loop_, [this](Time) { End("no handshake within 5 s"); }};
  // Expires when the stream ends or is dropped, which any call to the handler may cause.
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace

std::unique_ptr<Stream> Stream::Dial(Loop& loop, const std::string& address, const StreamOptions& options) {
  return std::make_unique<TcpStream>(loop, address, options);
}

std::unique_ptr<Stream> Stream::Adopt(Loop& loop, Descriptor socket, const std::string& address,
                                      const StreamOptions& options, Ticket open, Ticket unverified) {
  return std::make_unique<TcpStream>(loop, address, options, std::move(socket), std::move(open),
                                     std::move(unverified));
}

}  // namespace tariff
