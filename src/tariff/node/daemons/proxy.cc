#include "tariff/node/daemons/proxy.h"

#include <spdlog/spdlog.h>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "tariff/mesh/held_answers.h"
#include "tariff/mesh/silence.h"

namespace tariff {
namespace {

// What pulses state until a gateway has stated the policy's deadline. It is a policy's default.
constexpr Duration kDefaultDeadline = std::chrono::milliseconds(180);
// A report is not held to the ranking deadline, but must end.
constexpr Duration kLongestReport = std::chrono::seconds(30);
// Calls that were on their way when the drain began arrive within this.
constexpr Duration kLinger = std::chrono::milliseconds(250);

v1::RankResponse Refusal(const v1::RankRequest& request, v1::Refusal::Reason reason) {
  v1::RankResponse response;
  response.set_request_id(request.request_id());
  response.set_tag(request.tag());
  response.mutable_refusal()->set_reason(reason);
  return response;
}

// Each link is one gRPC call, as at a gateway.
class Proxy final : public Role {
 public:
  Proxy(Network& network, LoopClient& client) : network_(network), client_(client) {}

  void Start(Time /*now*/) override {}
  void OnOpen(Time /*now*/, LinkId link, const Credential& /*peer*/) override { calls_[link] = {}; }
  void OnClose(Time /*now*/, LinkId link) override;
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
  Duration LongestRequest() const override { return Deadline(); }
  void CountRefusals(v1::Refusal::Reason reason, uint32_t count) override {
    client_.CountRefusals(reason, count);
  }
  void Collect(MetricSink& sink) const override {
    sink.Gauge("tariff_serving", "1 while this node takes work.", Serving() ? 1 : 0);
    client_.caller().Collect(sink);
  }

 private:
  struct Call {
    uint64_t received = 0;
    // Open requests that asked for pulses.
    size_t awaiting = 0;
    // The library's names for its open requests, by their place among those received.
    absl::flat_hash_map<uint64_t, uint64_t> open;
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

// The call's memory is given back now, so its requests must not stay behind.
void Proxy::OnClose(Time /*now*/, LinkId link) {
  pulsed_.erase(link);
  const auto call = calls_.extract(link);
  if (!call) return;
  for (const auto& [place, request] : call.mapped().open) client_.Cancel(request);
}

void Proxy::OnMessage(Time now, LinkId link, wire::Message&& message) {
  v1::RankRequest& request = *message.mutable_call();
  if (request.ping() && !request.cancel()) Pulse(now, link, request.tag());
  if (request.ping()) return;
  Call& call = calls_[link];
  ++call.received;
  const bool pulses = request.provisional();
  if (pulses && ++call.awaiting == 1) pulsed_.insert(link);
  const auto refuse = [&](v1::Refusal::Reason reason) {
    CountRefusals(reason, 1);
    Respond(now, link, pulses, Refusal(request, reason));
  };
  if (now - kLinger > drain_at_) return refuse(v1::Refusal::DRAINING);
  // No gateway serves, and no wait for one is known to be short enough.
  const std::optional<Duration> deadline = client_.caller().DeadlineOf(request);
  if (!deadline) return refuse(v1::Refusal::UNREACHABLE);
  const Duration longest = request.has_report() ? kLongestReport : *deadline;
  const Duration given = request.has_time_left_us()
                             ? std::clamp(Duration(request.time_left_us()), Duration::zero(), longest)
                             : longest;
  // What a gateway leaves a plain caller for the way back.
  const Duration margin = std::min(Rhythm::For(*deadline).pulse, given / 8);
  const Time due = now + given - margin - Duration(message.waited_us());
  if (given > Duration::zero() && due <= now) return refuse(v1::Refusal::NO_TIME);
  const uint64_t place = call.received;
  call.open[place] = 0;
  const uint64_t name = client_.Begin(std::move(request), due,
                                      [this, link, place, pulses](Time at, v1::RankResponse&& response) {
                                        if (const auto still = calls_.find(link); still != calls_.end())
                                          still->second.open.erase(place);
                                        Respond(at, link, pulses, std::move(response));
                                      });
  if (const auto open = call.open.find(place); open != call.open.end()) open->second = name;
  client_.ChargeWith(
      name, [this, link](const frame::Answer& held) { return ChargeForAnswer(network_, link, held); });
}

void Proxy::Pulse(Time now, LinkId link, uint64_t tag) {
  v1::RankResponse response;
  response.set_tag(tag);
  response.mutable_pulse()->set_serving(Serving());
  response.mutable_pulse()->set_deadline_us(Deadline().count());
  response.mutable_pulse()->set_without_policy(!client_.caller().PolicyDeadline());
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
  const auto opened =
      GrpcFront::Open(node.network(), options.listen, nullptr, options.memory_mb, node.local_users());
  if (!opened.ok()) return opened.status();
  GrpcFront& front = **opened;
  spdlog::info("serving gRPC on {}, in plaintext", front.address());
  (*client)->set_link_memory(node.network().link_memory());
  front.AwaitRole();
  node.on_drain = [&] { front.Drain(); };
  node.wind_up = [&] { return front.WindUp(); };
  node.collect = [&](MetricSink& sink) { front.Collect(sink); };
  Proxy proxy(node.network(), **client);
  node.Run(proxy);
  return absl::OkStatus();
}

}  // namespace tariff
