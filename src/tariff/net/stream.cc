#include "tariff/net/stream.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>

#include "absl/hash/hash.h"
#include "absl/strings/str_cat.h"
#include "tariff/net/arrival_marks.h"
#include "tariff/net/connector.h"
#include "tariff/net/loss_recovery.h"
#include "tariff/net/names.h"
#include "tariff/net/tls_session.h"

namespace tariff {
namespace {

constexpr Duration kHandshakeTimeout = std::chrono::seconds(5);
// Links look again at whom they trust after one to three of these, so that they do not all end together.
constexpr Duration kTrustPeriod = std::chrono::seconds(1);
// Every node wakes this often anyway.
constexpr Duration kTrustSlack = std::chrono::milliseconds(500);
constexpr std::string_view kReno = "reno";
constexpr uint32_t kInput = EPOLLIN | EPOLLRDHUP;
constexpr size_t kReadBytes = 64 << 10;
constexpr size_t kRecordBytes = TlsSession::kRecordBytes;
constexpr size_t kNearlyARecord = kRecordBytes - (1 << 10);
// The least that is sure to complete a record. A flood gets no more before the loop looks at the time.
constexpr size_t kFirstReadBytes = kRecordBytes + 256;
constexpr Duration kQuickRead{125};
constexpr size_t kFirstSliceBytes = 1 << 10;
// This much is sent at once, while it is still in the processor's cache.
constexpr size_t kSendEarlyBytes = 128 << 10;
// A peer that reads as fast as this end writes never fills the socket, and deadlines must not wait for it to.
constexpr size_t kFlushBytes = 2 << 20;
constexpr size_t kKeptBufferBytes = 4 << 10;

// One step of a handshake. It takes milliseconds, which is all that a request has to spare at its deadline,
// so it runs aside, and holds all that it touches.
struct HandshakeStep {
  std::string input;
  ByteQueue output{};
  std::unique_ptr<TlsSession> tls{};
  absl::StatusOr<bool> done{};
};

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
    if (!socket_ || !ready_) return;
    Seal();
    blocked_ = false;
    Send();
  }

  void Start(Handler& handler) override {
    handler_ = &handler;
    timeout_.Set(Now() + kHandshakeTimeout);
    if (accepted_) return Attend(std::move(accepted_));
    connector_.emplace(loop_, address_, HowToDial(), [this](absl::StatusOr<Descriptor> socket) {
      connector_.reset();
      socket.ok() ? Attend(*std::move(socket)) : End(std::string(socket.status().message()));
    });
  }

  std::string& Output() override {
    FlushSoon();
    // A record is sealed while it is still in the processor's cache.
    if (plaintext_.size() >= kNearlyARecord) Seal();
    return plaintext_;
  }

  void Write(std::string_view bytes) override {
    FlushSoon();
    written_ += bytes.size();
    if (plaintext_.size() + bytes.size() >= kRecordBytes) {
      // Only what does not fill a record is copied.
      const size_t lacking = (kRecordBytes - plaintext_.size() % kRecordBytes) % kRecordBytes;
      plaintext_.append(bytes.substr(0, lacking));
      bytes.remove_prefix(std::min(lacking, bytes.size()));
      Seal();
      const size_t whole = bytes.size() - bytes.size() % kRecordBytes;
      Seal(bytes.substr(0, whole));
      bytes.remove_prefix(whole);
      if (wire_.size() >= kSendEarlyBytes) Send();
    }
    plaintext_.append(bytes);
  }

  void WriteBeside(std::string_view bytes) override {
    FlushSoon();
    Seal();
    wire_.Append(bytes);
    if (wire_.size() >= kSendEarlyBytes) Send();
  }

  void ReadBeside(size_t size, std::string& into) override {
    into.reserve(size);
    beside_left_ = size;
    beside_ = &into;
  }

  size_t Unsent() const override { return plaintext_.size() + wire_.size(); }
  bool Delivered() const override {
    int unacknowledged = 0;
    if (socket_ && ready_) ioctl(socket_->number(), SIOCOUTQ, &unacknowledged);
    return Unsent() == 0 && unacknowledged == 0;
  }
  float Loss() const override { return recovery_ ? recovery_->loss() : 0; }
  bool Blocked() const override { return blocked_; }
  bool Sated() const override { return blocked_ || written_ >= kFlushBytes; }

  void Finish() override {
    finishing_ = true;
    FlushSoon();
  }

  Time arrived() const override { return empty_at_; }
  const std::string& address() const override { return address_; }
  bool secure() const override { return options_.tls != nullptr; }

 private:
  Connector::Options HowToDial() const { return {options_.bind, !secure()}; }

  // A socket is writable as soon as it is connected.
  void Attend(Descriptor socket) {
    socket_.emplace(loop_, std::move(socket), [this](uint32_t events) { OnEvents(events); }).Await(EPOLLOUT);
    if (secure()) socket_->SetRank(Rank::kSlow);
  }

  void OnEvents(uint32_t events) {
    if (!connected_) return OnConnected();
    if (Stepping()) return;
    // Thousands of callers may leave at once, and tearing each down takes longer than a request.
    const bool gone = (events & EPOLLRDHUP) != 0;
    if (gone && options_.caller && socket_->rank() != Rank::kSlow) return socket_->SetRank(Rank::kSlow);
    if ((events & EPOLLOUT) != 0 && Sated()) {
      blocked_ = false;
      Send();
      FlushSoon();
    }
    if (events == EPOLLOUT && undelivered_.empty()) return;
    if (input_ended_ && undelivered_.empty()) return End("");
    const std::weak_ptr alive = alive_;
    const Time start = Now();
    read_until_ = start + loop_.quantum();
    slice_ = 0;
    const bool resumed = !undelivered_.empty();
    if (resumed) Deliver(loop_.Tick(), std::exchange(undelivered_, {}), alive);
    if (!alive.expired() && resumed && input_ended_) return EndInput();
    if (!alive.expired() && (!resumed || Now() < read_until_)) Read(resumed ? Now() : start, alive);
    if (alive.expired() || !options_.caller || !ready_) return;
    if (!gone) socket_->SetRank(Now() >= read_until_ ? Rank::kHeavy : Rank::kLight);
    Await();
  }

  void Read(Time start, const std::weak_ptr<bool>& alive) {
    std::array<char, kReadBytes> buffer;  // left uninitialised, as it is written before it is read
    if (options_.caller && emptied_at_ && !marks_.OnEmpty(tls_ && tls_->mid_record())) emptied_at_.reset();
    if (options_.caller && !emptied_at_) marks_.Mark(Now(), socket_->number());
    for (size_t most = kFirstReadBytes; !alive.expired(); start = Now()) {
      if (options_.caller) {
        if (emptied_at_) empty_at_ = std::max(*emptied_at_, socket_->ready_since());
        emptied_at_ = start;
      }
      const ssize_t size = recv(socket_->number(), buffer.data(), most, 0);
      if (size == static_cast<ssize_t>(most)) emptied_at_.reset();
      if (size < 0 && errno == EAGAIN) return;
      // A write may have taken the error that a reset left.
      if (size == 0 && options_.reads_after_failed_write && !failure_.empty())
        return End(std::string(failure_));
      if (size <= 0) return size == 0 ? EndInput() : End(LastError());
      empty_at_ = std::max(empty_at_, marks_.OnRead(size));
      OnInput({buffer.data(), static_cast<size_t>(size)}, alive);
      if (size < static_cast<ssize_t>(most) || alive.expired() || Stepping() || input_ended_) return;
      const Time now = Now();
      if (now >= read_until_) {
        // If that was all, a quiet spell may follow, which is no backlog.
        if (options_.caller && recv(socket_->number(), buffer.data(), 1, MSG_PEEK) < 0) emptied_at_ = Now();
        return loop_.Hurry();
      }
      // Small messages take a hundred times as long as a payload of their size, so reads grow only if quick.
      if (now - start < kQuickRead) most = buffer.size();
      loop_.KeepDeadlines();
    }
  }

  // One record may hold a thousand requests. So a caller's bytes go in growing slices, and once its time is
  // up the rest wait.
  void Deliver(Time now, std::string_view bytes, const std::weak_ptr<bool>& alive) {
    if (!options_.caller) return handler_->OnBytes(now, bytes);
    while (!bytes.empty() && undelivered_.empty()) {
      const Duration left = slice_ > 0 ? read_until_ - Now() : Duration::zero();
      if (slice_ > 0 && left <= Duration::zero()) break;
      slice_ = std::clamp(left > loop_.quantum() * 3 / 4 ? 2 * slice_ : slice_, kFirstSliceBytes, kReadBytes);
      const std::string_view slice = bytes.substr(0, slice_);
      bytes.remove_prefix(slice.size());
      handler_->OnBytes(now, slice);
      if (alive.expired()) return;
    }
    undelivered_.append(bytes);
  }

  // Bytes that wait here have their turn through the socket's being writable.
  void Await() {
    // Epoll always tells of a reset, so during a step it may do that only once.
    if (Stepping()) return socket_->Await(EPOLLONESHOT);
    const uint32_t input = input_ended_ ? uint32_t{EPOLLHUP} : kInput;
    socket_->Await(Sated() || !undelivered_.empty() ? input | EPOLLOUT : input);
  }

  // The handler hears of it after the last bytes.
  void EndInput() {
    input_ended_ = true;
    if (undelivered_.empty() && !(ready_ && handler_->OnInputEnd(loop_.Tick()))) return End("");
    Await();
  }

  bool Stepping() const { return secure() && !tls_; }

  void OnConnected() {
    const int number = socket_->number();
    connected_ = true;
    SetSocketOption(number, IPPROTO_TCP, TCP_NODELAY, 1);
    // BBR paces a link at the rate that it has seen, and all but stops it every ten seconds. On a long link
    // either costs a request a round trip. Reno does neither, and any user may choose it.
    setsockopt(number, IPPROTO_TCP, TCP_CONGESTION, kReno.data(), kReno.size());
    LossRecovery::Options recovery;
    if (dialled_) recovery.knock = HowToDial();
    if (options_.replaceable) recovery.give_up = [this] { End("stuck since a cut, which has healed"); };
    recovery_.emplace(loop_, number, std::move(recovery));
    if (dialled_ && NeedsLookUp(address_)) WatchName();
    // Callers' connections have no beats, and one whose machine died must not be kept for ever.
    SetSocketOption(number, SOL_SOCKET, SO_KEEPALIVE, 1);
    SetSocketOption(number, IPPROTO_TCP, TCP_KEEPIDLE, 30);
    SetSocketOption(number, IPPROTO_TCP, TCP_KEEPINTVL, 5);
    if (secure()) {
      tls_ = std::make_unique<TlsSession>(options_.tls,
                                          TlsSession::Options{.dialled = dialled_ ? address_ : "",
                                                              .protocol = options_.protocol,
                                                              .any_peer = options_.any_peer},
                                          wire_);
    }
    Await();
    if (!secure()) return Greet(loop_.Tick(), {});
    if (dialled_) BeginStep({});
  }

  void WatchName() {
    Endpoint reached;
    auto size = static_cast<socklen_t>(reached.capacity());
    if (getpeername(socket_->number(), reached.data(), &size) != 0) return;
    name_.emplace(loop_, address_, reached,
                  [this, reached] { End("the name no longer stands for " + reached.address().to_string()); });
  }

  void OnInput(std::string_view bytes, const std::weak_ptr<bool>& alive) {
    if (!ready_) return BeginStep(bytes);
    const Time now = loop_.Tick();
    if (!secure()) return Deliver(now, bytes, alive);
    tls_->Feed(bytes);
    Decrypt(now, alive);
  }

  void Decrypt(Time now, const std::weak_ptr<bool>& alive) {
    std::array<char, kRecordBytes> buffer;
    while (!alive.expired()) {
      if (const std::string_view some = tls_->Skip(beside_left_); !some.empty()) {
        beside_->append(some);
        beside_left_ -= some.size();
      }
      const absl::StatusOr<std::string_view> plaintext = tls_->Decrypt(buffer);
      if (absl::IsOutOfRange(plaintext.status())) return EndInput();
      if (!plaintext.ok()) return End(std::string(plaintext.status().message()));
      if (plaintext->empty()) return;
      Deliver(now, *plaintext, alive);
    }
  }

  void BeginStep(std::string_view input) {
    const auto step = std::make_shared<HandshakeStep>(HandshakeStep{std::string(input)});
    step->tls = std::move(tls_);
    step->tls->Feed(step->input);
    step->tls->WriteTo(step->output);
    Await();
    const std::weak_ptr alive = alive_;
    loop_.RunAside(
        [step, alive] {
          if (!alive.expired()) step->done = step->tls->Handshake();
        },
        [this, step, alive] {
          if (!alive.expired()) FinishStep(*step, alive);
        });
  }

  void FinishStep(HandshakeStep& step, const std::weak_ptr<bool>& alive) {
    tls_ = std::move(step.tls);
    tls_->WriteTo(wire_);
    std::string output(step.output.size(), 0);
    step.output.Take(output);
    wire_.Append(output);
    Send();  // also the alert that tells the peer why it failed
    if (!step.done.ok()) return End(std::string(step.done.status().message()));
    if (!*step.done) return;
    const std::optional<Credential> peer = options_.any_peer ? Credential() : tls_->Peer();
    if (!peer) return End("bad certificate: it names no kind");
    if (!options_.any_peer && std::ranges::count(options_.peers, peer->kind) == 0) {
      return End(
          absl::StrCat("bad certificate: kind ", std::string(KindName(peer->kind)), " is refused here"));
    }
    const Time now = loop_.Tick();
    Greet(now, *peer);
    Decrypt(now, alive);
    if (!alive.expired()) Await();
  }

  void Greet(Time now, const Credential& peer) {
    ready_ = true;
    socket_->SetRank(options_.caller ? Rank::kLight : Rank::kPrompt);
    timeout_.Cancel();
    unverified_.reset();
    if (secure()) CheckTrustLater(now);
    handler_->OnReady(now, peer);
  }

  void CheckTrustLater(Time now) {
    const size_t spread = absl::Hash<std::pair<void*, int64_t>>()({this, Stamp(now)});
    trust_.Set(now + kTrustPeriod + Duration(spread % (2 * kTrustPeriod - kTrustSlack).count()), kTrustSlack);
  }

  void CheckTrust(Time now) {
    options_.tls->RefreshAside(now);
    const absl::Status trusted = tls_->CheckPeer();
    trusted.ok() ? CheckTrustLater(now) : End(std::string(trusted.message()));
  }

  void FlushSoon() {
    if (!flush_due_) DeferFlush();
  }

  [[gnu::noinline]] void DeferFlush() {
    flush_due_ = true;
    loop_.Defer([this, alive = std::weak_ptr(alive_)] {
      if (!alive.expired()) Flush(alive);
    });
  }

  void Flush(const std::weak_ptr<bool>& alive) {
    written_ = 0;
    if (ready_) handler_->OnFlush(loop_.Tick());
    if (alive.expired()) return;
    if (written_ >= kFlushBytes) loop_.Hurry();
    flush_due_ = false;
    // A busy link between nodes keeps its buffer, until a beat finds it quiet. Callers may be thousands.
    const bool busy = !options_.caller && Unsent() > kKeptBufferBytes / 2;
    Seal();
    if (plaintext_.capacity() > (busy ? 4 * kRecordBytes : kKeptBufferBytes)) plaintext_.shrink_to_fit();
    const bool was_blocked = blocked_;
    Send();
    // The handler accounts for what waits behind a full socket, and may have nothing more to write.
    if (blocked_ && !was_blocked) FlushSoon();
    if (!failure_.empty()) return Fail(alive);
    if (Unsent() > kMaxUnsentBytes) return End("the peer has stopped reading");
    if (finishing_ && Unsent() == 0) End("");
  }

  [[gnu::noinline]] void Fail(const std::weak_ptr<bool>& alive) {
    std::array<char, kRecordBytes> buffer;
    while (options_.reads_after_failed_write) {
      const ssize_t size = recv(socket_->number(), buffer.data(), buffer.size(), 0);
      if (size <= 0) break;
      OnInput({buffer.data(), static_cast<size_t>(size)}, alive);
      if (alive.expired()) return;
    }
    End(std::string(failure_));
  }

  [[gnu::noinline]] void Seal() {
    Seal(plaintext_);
    plaintext_.clear();
  }

  void Seal(std::string_view plaintext) {
    if (!secure() || plaintext.empty()) return wire_.Append(plaintext);
    if (const absl::Status status = tls_->Encrypt(plaintext); !status.ok())
      failure_ = std::string(status.message());
  }

  // Gives the socket as much as it takes.
  void Send() {
    while (!wire_.empty() && !blocked_ && failure_.empty()) {
      std::array<iovec, 64> pieces;
      const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = wire_.Peek(pieces)};
      const ssize_t sent = sendmsg(socket_->number(), &message, MSG_NOSIGNAL);
      if (sent >= 0) {
        wire_.Drop(sent);
        if (recovery_) recovery_->OnSent();
      } else if (errno == EAGAIN) {
        blocked_ = true;
        loop_.Hurry();
      } else {
        failure_ = LastError();
      }
    }
    Await();
  }

  void End(const std::string& why) {
    alive_.reset();
    timeout_.Cancel();
    trust_.Cancel();
    connector_.reset();
    unverified_.reset();
    recovery_.reset();
    name_.reset();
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
  std::optional<Connector> connector_;
  std::optional<Watch> socket_;
  std::optional<LossRecovery> recovery_;
  std::optional<NameWatch> name_;
  // Of its current turn to read.
  Time read_until_;
  size_t slice_ = 0;
  std::string undelivered_;
  std::string* beside_ = nullptr;
  size_t beside_left_ = 0;
  // The bytes that are being read came after this. Behind a full socket more wait with the sender, so it
  // stands still for as long as such a backlog does.
  Time empty_at_ = Now();
  // When the last read began, if it left nothing.
  std::optional<Time> emptied_at_ = empty_at_;
  ArrivalMarks marks_;
  std::string plaintext_;
  ByteQueue wire_;
  // Since the last flush began.
  size_t written_ = 0;
  // Why sending failed. The handler hears of it at the next flush.
  std::string failure_;
  // Null during a step of the handshake.
  std::unique_ptr<TlsSession> tls_;
  bool connected_ = false;
  bool ready_ = false;
  bool input_ended_ = false;
  bool blocked_ = false;
  bool flush_due_ = false;
  bool finishing_ = false;
  Timer timeout_{loop_, [this](Time) { End("no handshake within 5 s"); }};
  Timer trust_{loop_, [this](Time now) { CheckTrust(now); }};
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
