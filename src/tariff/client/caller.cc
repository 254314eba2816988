#include "tariff/client/caller.h"

#include <algorithm>

#include "tariff/client/directory.h"
#include "tariff/client/gateways.h"
#include "tariff/client/hand_over.h"
#include "tariff/client/kind_ranks.h"
#include "tariff/client/own_refusals.h"
#include "tariff/client/request_size.h"
#include "tariff/client/thread_links.h"
#include "tariff/frame/kept.h"
#include "tariff/frame/messages.h"
#include "tariff/frame/public_api.h"
#include "tariff/mesh/dialer.h"
#include "tariff/mesh/dispatcher.h"
#include "tariff/mesh/far_links.h"
#include "tariff/mesh/prefetch.h"
#include "tariff/mesh/value_ranks.h"

namespace tariff {
namespace {

constexpr uint64_t kPingBit = uint64_t{1} << 63;
constexpr size_t kMaxOpen = 1'000'000;
// Unread requests, which may keep a live gateway quiet for longer than its timeout.
constexpr uint64_t kFlood = 500;

// A response of this size is not reused.
constexpr size_t kLargeBytes = 1 << 10;

using Gateway = Gateways::Gateway;

const frame::Outcome kNoOutcome;

// What to say if nothing better comes in time.
struct Fallback : Pooled {
  frame::Kept<frame::Outcome> outcome;
  Duration product_deadline{};
  Charge memory;
};

// A report of outcomes travels as a message, in place of the call, and is answered by one.
struct Report {
  wire::Message message;
  std::unique_ptr<v1::Reported> reported;
};

struct Request : OpenRequest {
  static constexpr size_t kKeptBytes = 96;

  const frame::Outcome& held() const { return fallback ? fallback->outcome : kNoOutcome; }
  Fallback& MakeFallback() {
    if (!fallback) fallback = std::make_unique_for_overwrite<Fallback>();
    return *fallback;
  }
  void Hold(frame::Response& response) {
    MakeFallback().outcome.Keep(std::move(response.outcome));
    fallback->product_deadline = response.product_deadline;
  }
  bool Suits(const Gateway& gateway) const {
    return (!needs_room || gateway.has_envelope_room) && !(report && gateway.reports.full());
  }
  bool reported() const { return report && report->reported; }

  Time deadline;
  Caller::Done done;
  // The user's own.
  uint64_t tag = 0;
  // Most requests have neither.
  std::unique_ptr<Fallback> fallback;
  std::unique_ptr<Report> report;
  Caller::Charger charger;
  // Of its value, from 0 to 1, once a gateway that sheds has been considered: among all, and among its kind.
  std::optional<float> rank;
  std::optional<float> rank_in_kind;
  // The user has sent it before, by another way.
  bool is_copy = false;
  // A gateway has refused it, or is struggling with it, so later copies are not counted.
  bool refused = false;
  // As a refusal said. It fails over as from a hard limit, but is not said to have met one.
  bool queues_full = false;
  // How many copies were sent before that, and whether a gateway has refused one of them.
  size_t countable_copies = 0;
  bool counted = false;
  // The library's own fields may put it over the limit. A gateway without room for them would end the stream.
  bool needs_room = false;
  frame::Kept<frame::Call, kKeptBytes> call;
};

frame::Call ToCall(const v1::RankRequest& request, std::string& scratch) {
  return frame::CallOf(request, scratch);
}
frame::Call ToCall(v1::RankRequest& request, std::string& scratch) {
  return frame::TakeCall(request, scratch);
}

void Pack(auto& request, uint64_t key, Request& open) {
  std::string scratch;
  frame::Call& call = open.call;
  call = ToCall(request, scratch);
  call.attempt.id = open.id;
  call.attempt.key = key;
  open.is_copy = call.attempt.retry;
  open.refused = call.refused_before;
  open.earlier_casualties = StatedCasualties(call.attempt.casualties);
  call.provisional = call.stamped = call.timed = true;
  open.call.Own();
  if (!request.has_report()) return;
  open.report = std::make_unique<Report>();
  CopyReport(request, *open.report->message.mutable_call());
}

class CallerRole final : public Caller, private Dispatcher::Hop {
 public:
  CallerRole(CallerConfig config, Network& network)
      : config_(std::move(config)),
        network_(network),
        dialer_(network, config_.seed),
        gateways_(Random::Mix(config_.seed)),
        ranks_(config_.seed + 2) {}

  void Start(Time now) override;
  void OnOpen(Time now, LinkId link, const Credential& peer) override;
  void OnClose(Time now, LinkId link) override;
  void OnMessage(Time now, LinkId link, wire::Message&& message) override;
  void OnFrame(Time now, LinkId link, frame::Any frame) override;
  void OnState(Time /*now*/, LinkId /*link*/, SnapshotPtr /*snapshot*/) override {}
  Time NextWake() const override { return std::min({dispatcher_.NextWake(), ping_at_, dialer_.NextWake()}); }
  void OnWake(Time now) override;
  void Expect(std::span<const uint64_t> ids) const override;
  bool Expire(Time now) override { return dispatcher_.Expire(now); }
  Duration BatchPeriod() const override { return rhythm().batch; }
  bool Serving() const override { return std::ranges::any_of(gateways_.all(), &Gateway::usable); }
  void Drain(Time /*now*/) override {}
  bool Drained() const override { return dispatcher_.requests().size() == 0; }
  void Collect(MetricSink& sink) const override {
    sink.Gauge("tariff_open_requests", "Requests in flight at this node.",
               static_cast<double>(dispatcher_.requests().size()));
    sink.Counter("tariff_client_retries_total", "Requests sent to another gateway.",
                 static_cast<double>(dispatcher_.resends()));
    own_refusals_.Collect(sink);
  }
  void CountRefusals(v1::Refusal::Reason reason, uint32_t count) override {
    own_refusals_.Add(reason, count);
  }
  uint64_t Rank(Time now, const v1::RankRequest& request, Time deadline, Done done) override {
    return Begin(now, request, deadline, done);
  }
  uint64_t Rank(Time now, v1::RankRequest&& request, Time deadline, Done done) override {
    return Begin(now, request, deadline, done);
  }
  void Cancel(uint64_t request) override {
    if (OpenRequest* open = dispatcher_.requests().Find(request)) dispatcher_.Close(*open);
  }
  void ChargeWith(uint64_t request, Charger charger) override {
    if (OpenRequest* open = dispatcher_.requests().Find(request))
      static_cast<Request*>(open)->charger = std::move(charger);
  }
  Duration LongestWait(const v1::RankRequest& request) const override;
  std::optional<Duration> DeadlineOf(const v1::RankRequest& request) const override;
  std::optional<Duration> PolicyDeadline() const override { return policy_deadline_; }

 private:
  Upstream* Choose(Time now, OpenRequest& open) override;
  bool Send(Time now, OpenRequest& open, Upstream& gateway) override;
  void Cancel(const OpenRequest& request, const Upstream& at) override;
  void Probe(Time now, Upstream& gateway) override { Ping(now, gateway.link); }
  void OnHealth(Time /*now*/, Upstream& /*gateway*/) override { gateways_.Invalidate(); }
  void Warn(Time /*now*/, OpenRequest& /*request*/) override {}
  void Finish(Time now, OpenRequest& open) override;

  // Takes `done`, and a large payload unless `request` is constant.
  uint64_t Begin(Time now, auto& request, Time deadline, Done& done);
  Upstream* ChooseAnother(Time now, Request& request, bool stale);
  bool Admits(Time now, Request& request, const Gateway& gateway) {
    const bool binds = gateway.backlog.Binds(now, gateway);
    return (gateway.shed_share == 0 && !binds) || AdmitsInOverload(request, gateway, binds);
  }
  bool AdmitsInOverload(Request& request, const Gateway& gateway, bool binds);
  bool HasTriedAnotherThread(const Request& request, const Gateway& gateway) const;
  bool Believed(const Gateway& gateway) const;
  void OnPulse(Time now, Gateway& gateway, const v1::RankResponse& response);
  void OnHeard(Time now, Gateway& gateway, std::optional<Time> sent_at, uint64_t received);
  void OnResponse(Time now, Gateway& gateway, frame::Response& response);
  // For the first answer, if it is provisional.
  void HoldBaseline(Time now, Request& request, const Gateway& gateway);
  void ExplainRefusal(Time now, Request& request, frame::Refusal& refusal, bool stated);
  // Calls `done`.
  void HandOverOutcome(Time now, Request& request, const frame::Response& response);
  // Why a request that nobody refused has no answer.
  v1::Refusal::Reason Lacking(Time now, const Request& request) const;
  // `message` may bring a place or refusals along.
  void Ping(Time now, LinkId link, wire::Message message = {});
  void PingAll(Time now);
  double PlaceIn(const Directory& directory) const;
  void Relink(Time now);
  uint64_t KeyOf(const v1::RankRequest& request) const {
    return request.copy_key() != 0 ? request.copy_key() : next_key_;
  }
  const Rhythm& rhythm() const { return dispatcher_.rhythm(); }

  CallerConfig config_;
  Network& network_;
  Dialer dialer_;
  std::vector<Directory> directories_;  // by region
  Gateways gateways_;
  ThreadLinks thread_links_{network_, gateways_};
  Dispatcher dispatcher_{*this, Dispatcher::Peers::kRouters};
  Random keys_{0};
  // The next request's, which draws its side if it has no user.
  uint64_t next_key_ = 0;
  ValueRanks ranks_;
  KindRanks kind_ranks_;
  HandOver hand_over_;
  OwnRefusals own_refusals_;
  std::optional<Duration> policy_deadline_;
  // From the gateway that stated the policy's. Never null.
  std::shared_ptr<const ProductDeadlines> product_deadlines_ = std::make_shared<ProductDeadlines>();
  // Of recent requests. Pings state it, since a gateway sees only what the way there has left.
  Duration shortest_timeout_ = Duration::max();
  Time shortest_at_ = kLongAgo;
  int region_in_use_ = -1;
  Time ping_at_ = kNever;
  Time ran_at_ = kLongAgo;
  // The last one that was handed over, for the room in its lists. Null while `done` has it.
  std::unique_ptr<v1::RankResponse> spare_response_;
};

void CallerRole::Start(Time now) {
  for (const std::vector<std::string>& given : config_.gateways)
    directories_.emplace_back(given, config_.discover, config_.seed + 3);
  Relink(now);
  ping_at_ = now + kBeatPeriod;
  keys_ = Random(Unique(config_.seed, now));
  next_key_ = keys_.Next();
}

void CallerRole::OnOpen(Time now, LinkId link, const Credential& /*peer*/) {
  Gateway* gateway = thread_links_.OnOpen(link);
  if (const std::optional<std::string> address = dialer_.OnOpen(link)) {
    int region = 0;
    while (!directories_[region].subset().members().contains(*address)) ++region;
    gateway = &gateways_.Add(link, region);
    gateway->address = *address;
  }
  if (gateway == nullptr) return network_.Close(link);
  gateway->heard_at = now;
  dispatcher_.Add(*gateway);
  Probe(now, *gateway);
}

void CallerRole::OnClose(Time now, LinkId link) {
  dialer_.OnClose(now, link);
  thread_links_.OnClose(link);
  Gateway* gateway = gateways_.Find(link);
  if (gateway == nullptr) return;
  gateway->serving = gateway->gathering = gateway->opening = false;
  gateways_.Invalidate();
  dispatcher_.Remove(now, *gateway);
  gateways_.Remove(link);
}

void CallerRole::Ping(Time now, LinkId link, wire::Message message) {
  message.mutable_call()->set_ping(true);
  message.mutable_call()->set_time_left_us(shortest_timeout_.count());
  message.mutable_call()->set_sent_us(Stamp(now));
  message.mutable_call()->set_tag(kPingBit | static_cast<uint64_t>(Stamp(now)));
  network_.Send(link, std::move(message));
}

void CallerRole::Cancel(const OpenRequest& request, const Upstream& at) {
  wire::Message message;
  message.mutable_call()->set_ping(true);
  message.mutable_call()->set_cancel(true);
  message.mutable_call()->set_tag(request.id);
  network_.Send(at.link, std::move(message));
}

std::optional<Duration> CallerRole::DeadlineOf(const v1::RankRequest& request) const {
  if (!policy_deadline_) return std::nullopt;
  return std::min(*policy_deadline_,
                  product_deadlines_->Of(request.product(), UserOf(request.user_id(), KeyOf(request))));
}

Duration CallerRole::LongestWait(const v1::RankRequest& request) const {
  const std::optional<Duration> deadline = DeadlineOf(request);
  if (!deadline || request.has_report()) return Duration::max();
  Duration nearest = Duration::max();
  for (const auto& gateway : gateways_.all()) {
    if (gateway->clock.round_trip().known()) nearest = std::min(nearest, gateway->round_trip());
    if (nearest < rhythm().pulse) return *deadline;
  }
  return *deadline + (nearest != Duration::max() ? nearest : Duration{});
}

uint64_t CallerRole::Begin(Time now, auto& request, Time deadline, Done& done) {
  const Duration stated = request.has_time_left_us()
                              ? std::max(Duration(request.time_left_us()), Duration::zero())
                              : Duration::max();
  const Duration allowed = std::min({deadline - now, stated, LongestWait(request)});
  deadline = now + allowed;
  auto& open = dispatcher_.Open<Request>(deadline - hand_over_.For(now, allowed));
  open.deadline = deadline;
  open.timeout = allowed;
  if (allowed <= shortest_timeout_ || now > shortest_at_ + kWindow)
    std::tie(shortest_timeout_, shortest_at_) = std::pair(allowed, now);
  open.waits = true;
  const size_t bytes = RequestBytes(request);
  open.needs_room = bytes + kEnvelopeBytes > kMaxRequestBytes;
  open.done = std::move(done);
  open.tag = request.tag();
  ranks_.Add(static_cast<float>(request.value()));
  Pack(request, KeyOf(request), open);
  next_key_ = keys_.Next();
  const uint64_t id = open.id;
  if (stated == Duration::zero()) {
    open.MakeFallback().outcome.error = "no time is left: the timeout and time_left_us must be above 0";
  } else if (bytes > kMaxRequestBytes) {
    open.MakeFallback().outcome.error = "the request is over the limit of 1048576 bytes";
  } else if (open.needs_room && Serving() &&
             std::ranges::none_of(gateways_.all(), &Gateway::has_envelope_room)) {
    open.MakeFallback().outcome.error =
        "the request is over the limit of 1048512 bytes, until the gateways are upgraded";
  } else if (deadline <= now) {
    open.MakeFallback().outcome.refusal = frame::Refusal{};
  } else if (dispatcher_.requests().size() > kMaxOpen) {
    open.reason = v1::Refusal::TOO_MANY_REQUESTS;
  } else {
    dispatcher_.Start(now, open);
    return id;
  }
  dispatcher_.Finish(now, open);
  return id;
}

bool CallerRole::AdmitsInOverload(Request& request, const Gateway& gateway, bool binds) {
  const frame::Request& call = request.call.request;
  if (!request.rank) request.rank = ranks_.Of(static_cast<float>(call.value));
  if (binds && !gateway.backlog.Admits(gateway, request.timeout, *request.rank)) return false;
  if (!gateway.shed_shares) return *request.rank >= gateway.shed_share;
  for (const v1::ShedShares::Kind& kind : gateway.shed_shares->kinds()) {
    if (kind.product() != call.product || kind.surface() != call.surface) continue;
    if (!request.rank_in_kind) request.rank_in_kind = kind_ranks_.Add(call);
    return *request.rank_in_kind >= kind.share();
  }
  return true;
}

// A gateway's threads mostly fail together.
bool CallerRole::HasTriedAnotherThread(const Request& request, const Gateway& gateway) const {
  return std::ranges::any_of(request.attempts, [&](const Attempt& attempt) {
    const Gateway* tried = gateways_.Find(attempt.link);
    return tried != nullptr && tried != &gateway && tried->first_link == gateway.first_link;
  });
}

Upstream* CallerRole::Choose(Time now, OpenRequest& open) {
  auto& request = static_cast<Request&>(open);
  const Duration time_left = request.due - now;
  const Rhythm rhythm = dispatcher_.RhythmOf(request);
  // A burst waits for room. In a lasting overload, what is sent must still have most of its time.
  const bool stale = request.deadline - now < request.timeout * 3 / 4;
  Gateway* next = request.attempts.empty() ? gateways_.Next(now, time_left, rhythm, network_) : nullptr;
  if (next != nullptr && request.Suits(*next) && !network_.BackedUp(next->link) &&
      !(stale && next->backlog.Overloaded(now)) && Admits(now, request, *next))
    return next;
  return ChooseAnother(now, request, stale);
}

[[gnu::noinline]] Upstream* CallerRole::ChooseAnother(Time now, Request& request, bool stale) {
  const Duration time_left = request.due - now;
  const Rhythm rhythm = dispatcher_.RhythmOf(request);
  // A gateway tries other cells and regions itself, so only its own trouble is worth another gateway.
  const std::optional<frame::Refusal>& refusal = request.held().refusal;
  const bool cut_off = refusal && refusal->gateway_cut_off && request.attempts.size() == 1;
  const bool its_own = cut_off || MayPass(request.reason) || request.reason == v1::Refusal::TOO_MANY_REQUESTS;
  if (!its_own) return nullptr;
  bool shed = false;
  const auto eligible = [&](const Gateway& gateway) {
    if (!request.Suits(gateway)) return false;
    // One that is ejected for its backlog would get all that had waited for it at once, and stale.
    if (gateway.backlog.Overloaded(now) && request.attempts.empty() &&
        now - gateway.heard_at < rhythm.patience && (stale || !Admits(now, request, gateway))) {
      shed = true;
      return false;
    }
    if (!dispatcher_.MayTry(now, request, gateway) || HasTriedAnotherThread(request, gateway)) return false;
    if (network_.BackedUp(gateway.link)) {
      shed = shed || stale;
      return false;
    }
    shed = shed || !Admits(now, request, gateway);
    return Admits(now, request, gateway);
  };
  Gateway* best = gateways_.Best(now, time_left, rhythm, eligible, /*needs_hosts=*/!request.report);
  // A report has the time to wait out a spell of shedding.
  if (best == nullptr && shed && (stale || !request.report)) request.reason = v1::Refusal::OVERLOADED;
  return best;
}

bool CallerRole::Send(Time now, OpenRequest& open, Upstream& gateway) {
  const bool first = open.attempts.empty();
  const Duration trip = gateway.round_trip();
  const bool may_bounce = first && trip < dispatcher_.RhythmOf(open).pulse && gateways_.several();
  if (first) hand_over_.OnWay(gateway.way(), static_cast<Gateway&>(gateway).WayToRoom(now));
  if (first) region_in_use_ = gateway.region;
  auto& request = static_cast<Request&>(open);
  frame::Call& call = request.call;
  // A gateway that sheds is slow for its queues, which may have grown since the trip was measured.
  const bool queues = static_cast<Gateway&>(gateway).shed_share > 0;
  const Duration time_left = open.due - now - (queues ? trip : gateway.clock.UnchargedTrip());
  call.attempt.time_left = std::max(Duration(1), time_left - HopMargin(time_left));
  call.attempt.sent_at = now;
  call.attempt.margin = std::max(gateway.lateness.get(), HandOver::WithBaseline(time_left));
  call.attempt.may_bounce = may_bounce;
  call.attempt.retry = !first || request.is_copy;
  call.attempt.casualties = open.casualties();
  call.refused_before = request.refused;
  request.countable_copies += request.refused ? 0 : 1;
  if (request.report) {
    wire::Message message = frame::ToMessage(&call);
    message.MergeFrom(request.report->message);
    static_cast<Gateway&>(gateway).reports.OnSent(gateway.sent, message.ByteSizeLong());
    network_.Send(gateway.link, std::move(message));
  } else {
    network_.SendFrame(gateway.link, &call);
  }
  return may_bounce;
}

void CallerRole::OnHeard(Time now, Gateway& gateway, std::optional<Time> sent_at, uint64_t received) {
  if (sent_at) {
    // A busy caller's timers are seldom due, but its messages show each stall. Batching is none.
    const Duration waited = gateway.clock.Observe(now, Stamp(*sent_at));
    hand_over_.OnStall(now, std::min(waited, now - std::exchange(ran_at_, now)) - rhythm().batch);
  }
  gateway.loss = network_.Loss(gateway.link);
  dispatcher_.OnHeard(now, gateway, received, gateway.stated_lag);
  gateway.reports.OnRead(gateway.read);
  gateway.backlog.OnHeard(now, gateway, gateway.shed_share > 0, dispatcher_.deadline());
}

void CallerRole::Expect(std::span<const uint64_t> ids) const {
  dispatcher_.requests().Prefetch(ids, sizeof(Request) - Request::kKeptBytes);
  for (const uint64_t id : ids) {
    if (const OpenRequest* open = dispatcher_.requests().Find(id))
      Prefetch(static_cast<const Request*>(open)->fallback.get(), sizeof(Fallback));
  }
}

void CallerRole::OnFrame(Time now, LinkId link, frame::Any frame) {
  Gateway* gateway = gateways_.Find(link);
  frame::Response** response = std::get_if<frame::Response*>(&frame);
  if (gateway == nullptr || response == nullptr) return;
  OnHeard(now, *gateway, (*response)->sent_at, (*response)->received);
  OnResponse(now, *gateway, **response);
}

void CallerRole::OnMessage(Time now, LinkId link, wire::Message&& message) {
  Gateway* gateway = gateways_.Find(link);
  if (gateway == nullptr || !message.has_response()) return;
  v1::RankResponse& response = *message.mutable_response();
  frame::Response view = frame::TakeResponse(response);
  OnHeard(now, *gateway, view.sent_at, view.received);
  if (response.has_pulse()) return OnPulse(now, *gateway, response);
  auto* request =
      static_cast<Request*>(response.has_reported() ? dispatcher_.requests().Find(view.tag) : nullptr);
  if (const Attempt* attempt = request != nullptr ? request->On(link) : nullptr;
      attempt != nullptr && attempt->open() && request->report)
    request->report->reported.reset(response.release_reported());
  OnResponse(now, *gateway, view);
}

// A gateway that is cut off keeps an old policy. The one that counts is that of the gateways in use.
bool CallerRole::Believed(const Gateway& gateway) const {
  const auto standing = [this](const Gateway& one) {
    return one.usable() ? 1 + (one.region == region_in_use_ ? 1 : 0) : 0;
  };
  return !policy_deadline_ || std::ranges::none_of(gateways_.all(), [&](const auto& other) {
    return standing(*other) > standing(gateway);
  });
}

void CallerRole::OnPulse(Time now, Gateway& gateway, const v1::RankResponse& response) {
  const v1::Pulse& pulse = response.pulse();
  const bool was_usable = gateway.usable();
  gateway.serving = pulse.serving();
  gateway.onward = std::chrono::milliseconds(pulse.onward_ms());
  gateway.gathering = gateway.opening = pulse.opening();
  gateway.NoteRoom(now, std::chrono::milliseconds(pulse.room_ms()));
  gateway.stated_lag = StatedLag(pulse.lag_ms());
  gateway.shed_share = pulse.shed_share();
  gateway.shed_shares = pulse.has_shed_shares() ? std::optional(pulse.shed_shares()) : std::nullopt;
  if (pulse.has_deadlines()) gateway.deadlines = std::make_shared<ProductDeadlines>(pulse.deadlines());
  if (std::exchange(gateway.threads, pulse.threads()) != pulse.threads() && !gateway.further())
    ping_at_ = now;
  if (!pulse.without_policy() && Believed(gateway)) {
    policy_deadline_ = Duration(pulse.deadline_us());
    if (gateway.deadlines) product_deadlines_ = gateway.deadlines;
    dispatcher_.SetDeadline(*policy_deadline_);
  }
  if ((response.tag() & kPingBit) != 0) {
    gateway.has_envelope_room = pulse.envelope_room() >= kEnvelopeBytes;
    gateway.clock.OnEcho(now, static_cast<int64_t>(response.tag() << 1) >> 1);
    if (gateway.clock.standing().in_doubt()) Ping(now, gateway.link);
  }
  Directory& directory = directories_[gateway.region];
  if (!pulse.address().empty()) directory.OnName(gateway.address, pulse.address());
  directory.OnGateways(pulse.gateways());
  if (was_usable != gateway.usable()) gateways_.Invalidate();
  if (pulse.struggling()) {
    if (OpenRequest* open = dispatcher_.requests().Find(response.tag()))
      static_cast<Request*>(open)->refused = true;
    dispatcher_.OnRefusal(now, gateway, response.tag(), v1::Refusal::NO_TIME,
                          Dispatcher::Refused::kStillTrying, response.casualties());
  } else if (response.casualties() > 0) {
    dispatcher_.OnCasualties(gateway, response.tag(), response.casualties());
  }
}

void CallerRole::OnResponse(Time now, Gateway& gateway, frame::Response& response) {
  auto* request = static_cast<Request*>(dispatcher_.requests().Find(response.tag));
  const Attempt* attempt = request != nullptr ? request->On(gateway.link) : nullptr;
  const std::optional<frame::Refusal>& refusal = response.outcome.refusal;
  if (request == nullptr && refusal) own_refusals_.OnLateRefusal(response.tag);
  if (attempt == nullptr) return;
  if (refusal && attempt < request->attempts.data() + request->countable_copies) request->counted = true;
  if (!attempt->open()) {
    // A final answer that has crossed its cancel is at least as deep as the baseline.
    if (request->answered() && response.outcome.answer && !response.provisional) request->Hold(response);
    return;
  }
  if (refusal) {
    using enum Dispatcher::Refused;
    request->refused = true;
    if (!request->answered()) request->MakeFallback().outcome.Keep(response.outcome);
    request->queues_full = request->queues_full || refusal->queues_full;
    const v1::Refusal::Reason reason = refusal->queues_full ? v1::Refusal::OVER_HARD_LIMIT : refusal->reason;
    const bool bounced = refusal->gateway_cut_off && reason == v1::Refusal::OVER_HARD_LIMIT;
    return dispatcher_.OnRefusal(now, gateway, request->id, reason, bounced ? kBounced : kFinally,
                                 refusal->casualties);
  }
  if (dispatcher_.OnAnswer(now, gateway, request->id, response.provisional) == nullptr) return;
  if (!response.provisional && (response.outcome.answer || response.outcome.error)) {
    const std::unique_ptr<OpenRequest> closed = dispatcher_.Close(*request);
    return HandOverOutcome(now, *request, response);
  }
  request->Hold(response);
  response.provisional && request->held().answer ? HoldBaseline(now, *request, gateway)
                                                 : dispatcher_.Finish(now, *request);
}

void CallerRole::HoldBaseline(Time now, Request& request, const Gateway& gateway) {
  frame::Answer& baseline = *request.fallback->outcome.answer;
  std::optional<Charge> memory = request.charger ? request.charger(baseline) : Charge();
  // It is handed over only if the final answer fails to come.
  if (baseline.tail && baseline.tail->has_explanation())
    baseline.tail.Edit().mutable_explanation()->set_stop(memory ? v1::Explanation::FAILURE
                                                                : v1::Explanation::PRESSURE);
  if (!memory) return dispatcher_.Finish(now, request);
  request.fallback->memory = *std::move(memory);
  const Time early = request.deadline - HandOver::WithBaseline(request.timeout - gateway.way());
  if (early < request.due) dispatcher_.requests().SetDue(request, early);
}

v1::Refusal::Reason CallerRole::Lacking(Time now, const Request& request) const {
  // A request that was given very little time says nothing of the gateways.
  const Duration usual = std::max(request.timeout, policy_deadline_.value_or(Duration::zero()));
  // A gateway within reach still answers, so what was lacking is a host, or the time to find one.
  const bool heard = std::ranges::any_of(gateways_.all(), [&](const auto& gateway) {
    return !gateway->silent() && now - gateway->heard_at < 2 * kBeatPeriod &&
           gateway->clock.round_trip().known() && gateway->round_trip() < usual;
  });
  // One that was given up on is working off what it was sent if it speaks again, or if that was a flood.
  const bool behind = std::ranges::any_of(gateways_.all(), [&](const auto& gateway) {
    return now - gateway->heard_at < usual &&
           (gateway->heard_at > gateway->silent_since || gateway->sent > gateway->read + kFlood);
  });
  if (!heard) return behind ? v1::Refusal::OVERLOADED : v1::Refusal::UNREACHABLE;
  if (!Serving()) return v1::Refusal::NO_HOST;
  // A gateway that sheds is short of processor time, and so are the requests that it let in.
  const bool shed = std::ranges::any_of(request.attempts, [&](const Attempt& attempt) {
    const Gateway* gateway = gateways_.Find(attempt.link);
    return gateway != nullptr && gateway->shed_share > 0;
  });
  return shed || dispatcher_.lag() > usual / 3 ? v1::Refusal::OVERLOADED : v1::Refusal::NO_TIME;
}

void CallerRole::Finish(Time now, OpenRequest& open) {
  auto& request = static_cast<Request&>(open);
  frame::Response response{.outcome = request.held()};
  if (request.fallback) response.product_deadline = request.fallback->product_deadline;
  frame::Outcome& outcome = response.outcome;
  if (!outcome.answer && !outcome.error && !request.reported()) {
    const bool stated = outcome.refusal.has_value();
    if (!stated) outcome.refusal = frame::Refusal{};
    ExplainRefusal(now, request, *outcome.refusal, stated);
  }
  HandOverOutcome(now, request, response);
}

void CallerRole::ExplainRefusal(Time now, Request& request, frame::Refusal& refusal, bool stated) {
  const bool unexplained = !stated && request.reason == v1::Refusal::NO_TIME;
  if (request.queues_full && request.reason == v1::Refusal::OVER_HARD_LIMIT)
    request.reason = v1::Refusal::NO_TIME;
  refusal.reason = unexplained ? Lacking(now, request) : request.reason;
  refusal.casualties = 0;
  if (request.countable_copies == 0) {
    own_refusals_.Add(refusal.reason, 1);
    const std::string product(request.call.request.product);
    if (product_deadlines_->IsStaged(product) && !request.report)
      own_refusals_.AddStaged(product, UserOf(request.call.request.user_id, request.call.attempt.key));
  } else if (!request.counted) {
    own_refusals_.AddPending(request.id, refusal.reason);
  }
}

void CallerRole::HandOverOutcome(Time now, Request& request, const frame::Response& response) {
  std::unique_ptr<v1::RankResponse> given =
      spare_response_ ? std::move(spare_response_) : std::make_unique<v1::RankResponse>();
  Fill(response, *given);
  given->set_request_id(request.call.request.request_id);
  given->set_tag(request.tag);
  given->clear_received();
  given->clear_sent_us();
  if (request.reported()) given->set_allocated_reported(request.report->reported.release());
  const std::optional<frame::Answer>& answer = response.outcome.answer;
  const bool large = answer && answer->payload.size() + answer->items.size() >= kLargeBytes;
  request.done(now, std::move(*given));
  if (!large) spare_response_ = std::move(given);
}

void CallerRole::OnWake(Time now) {
  const Duration late_by = now - std::min(now, NextWake());
  ran_at_ = now;
  hand_over_.OnTimer(late_by);
  hand_over_.OnStall(now, late_by - rhythm().batch);
  dispatcher_.OnWake(now, late_by);
  if (now >= ping_at_) PingAll(now);
  dialer_.OnWake(now);
}

void CallerRole::PingAll(Time now) {
  ping_at_ = now + kBeatPeriod;
  wire::Message news;
  const Gateway* told = gateways_.NearestHeard(now - kDeadAfter);
  told != nullptr ? own_refusals_.Tell(*news.mutable_call()) : own_refusals_.OnNobodyToTell();
  std::vector<LinkId> dead;
  Duration shortest = Duration::max();
  const int regions = static_cast<int>(directories_.size());
  const Duration near = regions > kNearRegions + 1 ? gateways_.NearTrip() : Duration::max();
  for (const auto& gateway : gateways_.all()) {
    if (gateway->usable()) shortest = std::min(shortest, gateway->way());
    if (now - gateway->heard_at > DeadAfter(gateway->beat_period)) {
      dead.push_back(gateway->link);
      continue;
    }
    const bool far = gateway->heard() && gateway->round_trip() > near &&
                     gateway->sent == gateway->sent_by_ping && gateway.get() != told;
    const Duration period = far ? FarBeatPeriod(regions) : kBeatPeriod;
    // It falls only once the gateway has had time to answer.
    if (far || now - gateway->heard_at <= period) gateway->beat_period = period;
    if (far && now < gateway->pinged_at + period - kBeatPeriod / 2) continue;
    std::tie(gateway->pinged_at, gateway->sent_by_ping) = std::pair(now, gateway->sent);
    Ping(now, gateway->link, gateway.get() == told ? news : wire::Message());
  }
  if (shortest != Duration::max()) hand_over_.OnShortestWay(shortest);
  for (const LinkId link : dead) {
    network_.Close(link);
    OnClose(now, link);
  }
  Relink(now);
}

// Only the first region deals a place, which holds in all. Callers from elsewhere that took turns in a deal
// would leave that region's own as uneven as chance.
double CallerRole::PlaceIn(const Directory& directory) const {
  const Directory& first = directories_.front();
  return &directory == &first || first.place() > 0 ? first.place() : Random(config_.seed + 4).Uniform();
}

void CallerRole::Relink(Time now) {
  const auto works = [this](const std::string& address) {
    const Gateway* gateway = gateways_.Find(address);
    return gateway != nullptr && gateway->works();
  };
  // Nothing that is sent to a gateway outlasts the policy's deadline there.
  const Duration deadline = policy_deadline_.value_or(Duration::zero()) + kBeatPeriod;
  for (const LinkId unwanted : thread_links_.Update(now, deadline)) {
    network_.Close(unwanted);
    OnClose(now, unwanted);
  }
  bool changed = false;
  std::vector<std::string> addresses;
  for (Directory& directory : directories_) {
    changed |= directory.Update(now, deadline, works);
    for (const auto& [address, member] : directory.subset().members()) addresses.push_back(address);
    const std::optional<std::string> asked = directory.Ask(now, works);
    if (!asked) continue;
    wire::Message ping;
    ping.mutable_call()->set_place(PlaceIn(directory));
    Ping(now, gateways_.Find(*asked)->link, std::move(ping));
  }
  if (!changed) return;
  for (const LinkId unwanted : dialer_.Want(now, addresses)) {
    network_.Close(unwanted);
    OnClose(now, unwanted);
  }
  for (const auto& gateway : gateways_.all()) {
    if (!gateway->further())
      gateway->retired = directories_[gateway->region].subset().Retired(gateway->address);
  }
  gateways_.Invalidate();
}

}  // namespace

std::unique_ptr<Caller> MakeCaller(CallerConfig config, Network& network) {
  return std::make_unique<CallerRole>(std::move(config), network);
}

}  // namespace tariff
