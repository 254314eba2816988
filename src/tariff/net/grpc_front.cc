#include "tariff/net/grpc_front.h"

#include <queue>

#include "tariff/net/grpc_link.h"

namespace tariff {
namespace {

// An idle connection takes 44 KiB with TLS, and 17 without.
constexpr size_t kConnectionBytes = 48 << 10;
// Each takes a write, and responses must not wait behind thousands.
constexpr int kSentAwayAtOnce = 48;
constexpr Duration kSendAwayPeriod = std::chrono::milliseconds(1);
constexpr Duration kLongestStart = std::chrono::milliseconds(500);
constexpr Duration kStartPoll = std::chrono::milliseconds(2);

}  // namespace

GrpcFront::GrpcFront(Switchboard& board, size_t memory_mb)
    : board_(board),
      max_buffered_((memory_mb << 20) / 4),
      requests_((memory_mb << 20) / 4),
      services_(board.loop(), [&board] { return board.attached() && board.role().Serving(); }) {}

absl::StatusOr<std::unique_ptr<GrpcFront>> GrpcFront::Open(Switchboard& board, const std::string& address,
                                                           TlsPtr tls, size_t memory_mb) {
  auto front = std::make_unique<GrpcFront>(board, memory_mb);
  auto listener = Listener::Open(
      board.loop(), address,
      {.tls = std::move(tls),
       .peers = {Credential::Kind::kClient, Credential::Kind::kOperator, Credential::Kind::kTeam},
       .protocol = "h2",
       .caller = true},
      [self = front.get()](std::unique_ptr<Stream> stream) { self->Accept(std::move(stream)); },
      {.connections = (memory_mb << 20) / 2 / kConnectionBytes});
  if (!listener.ok()) return listener.status();
  front->listener_ = *std::move(listener);
  front->address_ = front->listener_->address();
  return front;
}

void GrpcFront::Accept(std::unique_ptr<Stream> stream) {
  const auto route = [this, share = requests_.NewShare()](std::string_view method, const Credential& peer) {
    if (method == kRankMethod) return ServeRank(board_, peer, RequestMemory::Account(share));
    if (method == kRankStreamMethod) return ServeRankStream(board_, peer, RequestMemory::Account(share));
    return services_.Serve(method);
  };
  const auto connection = std::make_shared<GrpcConnection>(
      std::move(stream),
      GrpcConnection::Server{route, [this](ptrdiff_t change) { OnHeld(change); },
                             [this](GrpcConnection* ended) { connections_.erase(ended); }});
  connections_.emplace(connection.get(), connection);
}

void GrpcFront::OnHeld(ptrdiff_t change) {
  buffered_ += change;
  if (buffered_ <= max_buffered_ || std::exchange(shedding_, true)) return;
  std::priority_queue<std::pair<size_t, std::shared_ptr<GrpcConnection>>> holders;
  for (const auto& [key, connection] : connections_) {
    if (connection->held() > 0) holders.emplace(connection->held(), connection);
  }
  // Well below the limit, so that this is rare.
  for (; !holders.empty() && buffered_ > max_buffered_ / 8 * 7; ++sheddings_) {
    const std::shared_ptr<GrpcConnection> largest = holders.top().second;
    holders.pop();
    largest->Shed(board_.loop().Tick());
    if (largest->held() > 0) holders.emplace(largest->held(), largest);
  }
  shedding_ = false;
}

void GrpcFront::AwaitRole() {
  accepts_by_ = Now() + kLongestStart;
  listener_->PauseUntil(accepts_by_);
  await_role_.Set(Now());
}

void GrpcFront::AcceptOnceServing(Time now) {
  if (now >= accepts_by_) return;
  board_.attached() && board_.role().Serving() ? listener_->PauseUntil(now)
                                               : await_role_.Set(now + kStartPoll);
}

void GrpcFront::Drain() {
  await_role_.Cancel();
  listener_.reset();
  for (const auto& [key, connection] : connections_) staying_.push_back(connection);
  SendSomeAway(Now());
}

void GrpcFront::SendSomeAway(Time now) {
  for (int sent = 0; sent < kSentAwayAtOnce && !staying_.empty(); ++sent, staying_.pop_back()) {
    if (const std::shared_ptr<GrpcConnection> connection = staying_.back().lock()) connection->GoAway();
  }
  if (!staying_.empty()) send_away_.Set(now + kSendAwayPeriod);
}

bool GrpcFront::WindUp() {
  bool sent = true;
  for (const auto& [key, connection] : connections_) {
    connection->WindUp(absl::UnavailableError("the server has drained, and stops"));
    sent = sent && connection->Sent();
  }
  return sent;
}

void GrpcFront::Collect(MetricSink& sink) const {
  sink.Gauge("tariff_grpc_connections", "Callers' open connections.", static_cast<double>(connections()));
  for (const auto& [use, bytes] : {std::pair("connections", connections() * kConnectionBytes),
                                   std::pair("requests", in_flight()), std::pair("buffers", buffered_)}) {
    sink.Gauge("tariff_grpc_memory_bytes", "Memory that callers take.", static_cast<double>(bytes),
               {{"for", use}});
  }
  for (const auto& [use, times] :
       {std::pair("requests", requests_.refusals()), std::pair("buffers", sheddings_)}) {
    sink.Counter("tariff_grpc_memory_short_total",
                 "Requests refused, or connections cut back, for lack of memory.", static_cast<double>(times),
                 {{"for", use}});
  }
}

}  // namespace tariff
