#include "tariff/net/grpc_front.h"

#include <algorithm>
#include <functional>
#include <mutex>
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

struct GrpcFront::Shared {
  Shared(size_t memory_mb, TlsPtr tls)
      : quarter((memory_mb << 20) / 4),
        options{.tls = std::move(tls),
                .peers = {Credential::Kind::kClient, Credential::Kind::kOperator, Credential::Kind::kTeam},
                .protocol = "h2",
                .caller = true} {}

  size_t LeftForBacklogs() const {
    return 2 * quarter - std::clamp(connections * kConnectionBytes, quarter, 2 * quarter);
  }

  // What backlogs borrow comes out of the links' half.
  size_t LeftForLinks() const {
    const size_t used = std::max(connections * kConnectionBytes + *requests, quarter) + *buffered;
    return 4 * quarter - std::clamp(used, 2 * quarter, 4 * quarter);
  }

  const size_t quarter;
  const StreamOptions options;
  const SharedSum::Total requests = SharedSum::NewTotal();
  const SharedSum::Total buffered = SharedSum::NewTotal();
  const SharedSum::Total backlogs = SharedSum::NewTotal();
  std::atomic<size_t> connections = 0;
  LinkMemory links{[this] { return LeftForLinks(); }};
  std::mutex mutex;
  std::vector<GrpcFront*> fronts;
};

GrpcFront::GrpcFront(Switchboard& board, size_t memory_mb, TlsPtr tls)
    : GrpcFront(board, std::make_shared<Shared>(memory_mb, std::move(tls))) {}

GrpcFront::GrpcFront(Switchboard& board, std::shared_ptr<Shared> shared)
    : board_(board),
      shared_(std::move(shared)),
      buffered_(shared_->buffered),
      backlogs_(shared_->backlogs),
      requests_(shared_->quarter, shared_->requests),
      services_(board.loop(), [&board] { return board.attached() && board.role().Serving(); }),
      listener_(std::make_unique<Listener>(board.loop(), shared_->options,
                                           std::bind_front(&GrpcFront::Accept, this))) {
  board.set_link_memory({shared_, &shared_->links});
  const std::lock_guard lock(shared_->mutex);
  shared_->fronts.push_back(this);
}

GrpcFront::~GrpcFront() {
  shared_->connections -= connections_.size();
  const std::lock_guard lock(shared_->mutex);
  std::erase(shared_->fronts, this);
}

absl::StatusOr<std::unique_ptr<GrpcFront>> GrpcFront::Open(Switchboard& board, const std::string& address,
                                                           TlsPtr tls, size_t memory_mb,
                                                           const LocalUsers& local_users) {
  auto front = std::make_unique<GrpcFront>(board, memory_mb, std::move(tls));
  auto listener = Listener::Open(
      board.loop(), address, front->shared_->options, std::bind_front(&GrpcFront::Accept, front.get()),
      {.connections = (memory_mb << 20) / 2 / kConnectionBytes, .local_users = local_users});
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
      std::move(stream), GrpcConnection::Server{route, std::bind_front(&GrpcFront::OnHeld, this),
                                                [this](GrpcConnection* ended) {
                                                  shared_->connections -= connections_.erase(ended);
                                                },
                                                std::bind_front(&GrpcFront::HasRoom, this)});
  connections_.emplace(connection.get(), connection);
  ++shared_->connections;
  // Backlogs may have borrowed its memory.
  ShedExcess(true);
}

// What others hold is no reason to refuse a caller that holds little, since they are the ones to be shed.
bool GrpcFront::HasRoom(size_t holds, size_t more, bool behind) const {
  const size_t own = holds + more;
  const size_t total = buffered_.total() + more;
  if (!behind) return total <= shared_->quarter || own < total / 2;
  // A backlog leaves as much free as it takes, so that another caller's answer does not get it shed.
  const size_t limit = shared_->quarter + shared_->LeftForBacklogs();
  return total + own <= limit || own <= limit / 8;
}

size_t GrpcFront::BufferLimit() const {
  return shared_->quarter + std::min(backlogs_.total(), shared_->LeftForBacklogs());
}

void GrpcFront::OnHeld(ptrdiff_t change, ptrdiff_t in_backlogs) {
  buffered_.Add(change);
  backlogs_.Add(in_backlogs);
  ShedExcess(change > 0);
}

// Only threads with more than an equal part give any up.
void GrpcFront::ShedExcess(bool alarm) {
  if (buffered_.total() <= BufferLimit() || shedding_) return;
  // Well below the limit, so that this is rare. The limit falls as backlogs are shed.
  const auto goal = [this] { return BufferLimit() / 8 * 7; };
  std::unique_lock lock(shared_->mutex);
  const size_t threads = shared_->fronts.size();
  for (GrpcFront* other : shared_->fronts) {
    if (!alarm || other == this || other->alarmed_->exchange(true)) continue;
    other->board_.loop().Post([other, alive = std::weak_ptr(other->alarmed_)] {
      if (alive.expired()) return;
      *other->alarmed_ = false;
      other->ShedExcess(false);
    });
  }
  lock.unlock();
  if (buffered() <= goal() / threads) return;
  shedding_ = true;
  std::priority_queue<std::pair<size_t, std::shared_ptr<GrpcConnection>>> holders;
  for (const auto& [key, connection] : connections_) {
    if (connection->held() > 0) holders.emplace(connection->held(), connection);
  }
  for (; !holders.empty() && buffered_.total() > goal() && buffered() > goal() / threads; ++sheddings_) {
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
  SendAway();
}

void GrpcFront::SendAway() {
  staying_.clear();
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
                                   std::pair("requests", in_flight()), std::pair("buffers", buffered())}) {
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
