#include "tariff/node/daemons/proxy.h"

#include <spdlog/spdlog.h>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "tariff/mesh/silence.h"

namespace tariff {
namespace {

// Until a gateway has stated the policy's.
constexpr Duration kDefaultDeadline = std::chrono::seconds(1);
// Calls that were on their way when the drain began arrive within this.
constexpr Duration kLinger = std::chrono::milliseconds(250);

v1::RankResponse TooLate(const v1::RankRequest& request) {
  v1::RankResponse response;
  response.set_request_id(request.request_id());
  response.set_tag(request.tag());
  response.mutable_refusal()->set_reason(v1::Refusal::NO_TIME);
  return response;
}

// Each link is one gRPC call, as at a gateway.
class Proxy final : public Role {
 public:
  Proxy(Network& network, LoopClient& client) : network_(network), client_(client) {}

  void Start(Time /*now*/) override {}
  void OnOpen(Time /*now*/, LinkId link, const Credential& /*peer*/) override { calls_[link] = {}; }
  void OnClose(Time /*now*/, LinkId link) override {
    calls_.erase(link);
    pulsed_.erase(link);
  }
  void OnMessage(Time now, LinkId link, wire::Message&& message) override;
  void OnState(Time /*now*/, LinkId /*link*/, SnapshotPtr /*snapshot*/) override {}

  Time NextWake() const override {
    return pulsed_.empty() ? kNever : pulsed_at_ + Rhythm::For(Deadline()).pulse;
  }
  void OnWake(Time now) override {
    pulsed_at_ = now;
    for (const LinkId link : pulsed_) Pulse(now, link, 0);
  }
  Duration BatchPeriod() const override { return client_.caller().BatchPeriod(); }

  bool Serving() const override { return drain_at_ == kNever && client_.Serving(); }
  void Drain(Time now) override { drain_at_ = now; }
  bool Drained() const override { return Now() - kLinger > drain_at_ && client_.caller().Drained(); }
  void Collect(MetricSink& sink) const override {
    sink.Gauge("tariff_serving", "1 while this node takes work.", Serving() ? 1 : 0);
    client_.caller().Collect(sink);
  }

 private:
  struct Call {
    uint64_t received = 0;
    // Open requests that asked for pulses.
    size_t awaiting = 0;
  };

  Duration Deadline() const { return client_.caller().PolicyDeadline().value_or(kDefaultDeadline); }
  void Pulse(Time now, LinkId link, uint64_t tag);
  void Respond(Time now, LinkId link, bool pulses, v1::RankResponse&& response);

  Network& network_;
  LoopClient& client_;
  absl::flat_hash_map<LinkId, Call> calls_;
  absl::flat_hash_set<LinkId> pulsed_;
  Time pulsed_at_ = kLongAgo;
  Time drain_at_ = kNever;
};

void Proxy::OnMessage(Time now, LinkId link, wire::Message&& message) {
  v1::RankRequest& request = *message.mutable_call();
  if (request.ping() && !request.cancel()) Pulse(now, link, request.tag());
  if (request.ping()) return;
  Call& call = calls_[link];
  ++call.received;
  const bool pulses = request.provisional();
  if (pulses && ++call.awaiting == 1) pulsed_.insert(link);
  const Duration given = request.has_time_left_us()
                             ? std::clamp(Duration(request.time_left_us()), Duration::zero(), Deadline())
                             : Deadline();
  // What a gateway leaves a plain caller for the way back.
  const Duration margin = std::min(Rhythm::For(Deadline()).pulse, given / 8);
  const Time due = now + given - margin - Duration(message.waited_us());
  if (given > Duration::zero() && due <= now) return Respond(now, link, pulses, TooLate(request));
  client_.Rank(std::move(request), due, [this, link, pulses](Time at, v1::RankResponse&& response) {
    Respond(at, link, pulses, std::move(response));
  });
}

void Proxy::Pulse(Time now, LinkId link, uint64_t tag) {
  v1::RankResponse response;
  response.set_tag(tag);
  response.mutable_pulse()->set_serving(Serving());
  response.mutable_pulse()->set_deadline_us(Deadline().count());
  Respond(now, link, false, std::move(response));
}

void Proxy::Respond(Time now, LinkId link, bool pulses, v1::RankResponse&& response) {
  const auto call = calls_.find(link);
  if (call == calls_.end()) return;
  if (pulses && --call->second.awaiting == 0) pulsed_.erase(link);
  response.set_received(call->second.received);
  response.set_sent_us(now.time_since_epoch().count());
  wire::Message message;
  *message.mutable_response() = std::move(response);
  network_.Send(link, std::move(message));
}

}  // namespace

absl::Status RunProxy(Node& node, ProxyOptions options) {
  options.client.seed = node.seed();
  const auto client = LoopClient::Make(node.loop(), options.client);
  if (!client.ok()) return client.status();
  if (!IsLoopback(options.listen)) {
    return absl::InvalidArgumentError("the proxy takes plaintext, so it listens only on loopback");
  }
  const auto opened = GrpcFront::Open(node.network(), options.listen, nullptr, options.memory_mb);
  if (!opened.ok()) return opened.status();
  GrpcFront& front = **opened;
  spdlog::info("serving gRPC on {}, in plaintext", front.address());
  node.on_drain = [&] { front.Drain(); };
  node.collect = [&](MetricSink& sink) { front.Collect(sink); };
  Proxy proxy(node.network(), **client);
  node.Run(proxy);
  return absl::OkStatus();
}

}  // namespace tariff
