#include "tariff/client/caller.h"

#include <algorithm>

#include "tariff/client/gateways.h"
#include "tariff/client/hand_over.h"
#include "tariff/client/pending_request.h"
#include "tariff/mesh/dialer.h"
#include "tariff/mesh/hedges.h"

namespace tariff {
namespace {

constexpr uint64_t kPingBit = uint64_t{1} << 63;
constexpr size_t kMaxOpen = 1'000'000;

using Gateway = Gateways::Gateway;
using Request = PendingRequest;

class CallerRole final : public Caller {
 public:
  CallerRole(CallerConfig config, Network& network)
      : config_(std::move(config)),
        network_(network),
        dialer_(network, config_.seed),
        gateways_(config_.gateways.size(), Random::Mix(config_.seed)) {}

  void Start(Time now) override;
  void OnOpen(Time now, LinkId link, const Credential& peer) override;
  void OnClose(Time now, LinkId link) override;
  void OnMessage(Time now, LinkId link, wire::Message&& message) override;
  void OnState(Time /*now*/, LinkId /*link*/, SnapshotPtr /*snapshot*/) override {}
  Time NextWake() const override {
    return std::min(
        {vigil_.NextCheck(), ping_at_, hedges_.NextDue(), requests_.NextDue(), dialer_.NextWake()});
  }
  void OnWake(Time now) override;
  bool Expire(Time now) override;
  Duration BatchPeriod() const override { return rhythm_.batch; }
  bool Serving() const override { return std::ranges::any_of(gateways_.all(), &Gateway::usable); }
  void Drain(Time /*now*/) override {}
  bool Drained() const override { return requests_.size() == 0; }
  void Collect(MetricSink& sink) const override {
    sink.Gauge("tariff_open_requests", "Requests in flight at this node.",
               static_cast<double>(requests_.size()));
    sink.Counter("tariff_client_retries_total", "Requests sent to another gateway.",
                 static_cast<double>(retries_));
  }
  void Rank(Time now, v1::RankRequest request, Time deadline, Done done) override;
  std::optional<Duration> PolicyDeadline() const override { return policy_deadline_; }

 private:
  // Among those that the request has not been sent to, or else has been refused by for lack of time.
  Gateway* Choose(Time now, const Request& request, std::optional<size_t> not_in = std::nullopt);
  // If no gateway can take it now, it waits for one.
  void Dispatch(Time now, Request& request);
  void SendTo(Time now, Request& request, Gateway& gateway);
  // Where a second copy should go now, if anywhere.
  Gateway* ChooseSecond(Time now, const Request& request);
  void Hedge(Time now);
  void OnPulse(Time now, Gateway& gateway, const v1::RankResponse& response);
  void OnResponse(Time now, Gateway& gateway, v1::RankResponse& response);
  void OnRefusal(Time now, Request& request, Attempts::Attempt& attempt, const v1::Refusal& refusal);
  void Finish(Time now, Request& request);
  void Ping(Time now, const Gateway& gateway);
  void PingAll(Time now);
  void FailOver(Time now, Gateway& gateway, bool closed);
  Request* FindBare(uint64_t id) const {
    Request* request = requests_.Find(id);
    return request != nullptr && !request->held.has_answer() ? request : nullptr;
  }
  Time SilentAt(const Gateway& gateway) const {
    return gateway.watchdog.SilentAt(gateway.round_trip.get(),
                                     gateway.retries.Stretch(gateway.heard_at, rhythm_));
  }
  void Watch(Time now, const Gateway& gateway) { vigil_.Watch(now, SilentAt(gateway), rhythm_); }
  // A live gateway speaks once a pulse.
  Duration Hesitation() const { return rhythm_.pulse * 4 / 3; }

  CallerConfig config_;
  Network& network_;
  Dialer dialer_;
  Gateways gateways_;
  OpenRequests<Request> requests_;
  Hedges hedges_;
  // Requests for which no gateway was there.
  std::vector<uint64_t> waiting_;
  Rhythm rhythm_ = Rhythm::For({});
  std::optional<Duration> policy_deadline_;
  Vigil vigil_;
  HandOver hand_over_;
  Time ping_at_ = kNever;
  uint64_t retries_ = 0;
};

void CallerRole::Start(Time now) {
  std::vector<std::string> addresses;
  for (const auto& region : config_.gateways) addresses.insert(addresses.end(), region.begin(), region.end());
  dialer_.Want(now, addresses);
  ping_at_ = now + kBeatPeriod;
}

void CallerRole::OnOpen(Time now, LinkId link, const Credential& /*peer*/) {
  const std::optional<std::string> address = dialer_.OnOpen(link);
  if (!address) return network_.Close(link);
  size_t region = 0;
  while (std::ranges::count(config_.gateways[region], *address) == 0) ++region;
  Gateway& gateway = gateways_.Add(link, region);
  gateway.heard_at = now;
  Ping(now, gateway);
}

void CallerRole::OnClose(Time now, LinkId link) {
  dialer_.OnClose(now, link);
  Gateway* gateway = gateways_.Find(link);
  if (gateway == nullptr) return;
  FailOver(now, *gateway, true);
  gateways_.Remove(link);
}

void CallerRole::Ping(Time now, const Gateway& gateway) {
  wire::Message message;
  message.mutable_call()->set_ping(true);
  message.mutable_call()->set_sent_us(Stamp(now));
  message.mutable_call()->set_tag(kPingBit | static_cast<uint64_t>(Stamp(now)));
  network_.Send(gateway.link, std::move(message));
}

void CallerRole::Rank(Time now, v1::RankRequest request, Time deadline, Done done) {
  const Duration allowed = deadline - now;
  Request& open = requests_.Open(deadline - hand_over_.For(allowed));
  open.deadline = deadline;
  open.allowed = allowed;
  open.done = std::move(done);
  open.held.set_request_id(request.request_id());
  open.held.set_tag(request.tag());
  request.set_tag(open.id);
  request.set_provisional(true);
  request.set_ping(false);
  *open.message.mutable_call() = std::move(request);
  if (deadline <= now) {
    open.held.set_error("no time is left: the deadline has passed");
  } else if (requests_.size() > kMaxOpen) {
    open.held.mutable_refusal()->set_reason(v1::Refusal::TOO_MANY_REQUESTS);
  } else {
    hedges_.OnRequest();
    return Dispatch(now, open);
  }
  Finish(now, open);
}

Gateway* CallerRole::Choose(Time now, const Request& request, std::optional<size_t> not_in) {
  if (request.attempts.spent()) return nullptr;
  return gateways_.Choose(now, request.due - now, request.attempts.size() > 0, rhythm_,
                          [&](const Gateway& gateway) {
                            if (gateway.region == not_in) return false;
                            const Attempts::Attempt* earlier = request.attempts.On(gateway.link);
                            return earlier == nullptr || (earlier->ended && now >= request.again_at);
                          });
}

void CallerRole::Dispatch(Time now, Request& request) {
  if (Gateway* gateway = Choose(now, request)) return SendTo(now, request, *gateway);
  waiting_.push_back(request.id);
  if (request.again_at > now) hedges_.PlanAt(request.again_at, request.id);
}

void CallerRole::SendTo(Time now, Request& request, Gateway& gateway) {
  const bool first = request.attempts.size() == 0;
  const Duration trip = gateway.round_trip.get();
  const bool may_bounce = first && trip < rhythm_.pulse && gateways_.OthersFor(gateway).sibling;
  retries_ += first ? 0 : 1;
  if (first) hand_over_.OnWay(gateway.way());
  request.attempts.Add(gateway.link, gateway.watchdog.Sent(now, request.id), may_bounce);
  Watch(now, gateway);
  v1::RankRequest& call = *request.message.mutable_call();
  const Duration time_left = request.due - now - trip;
  call.set_time_left_us(std::max<int64_t>(1, (time_left - HopMargin(time_left)).count()));
  call.set_sent_us(Stamp(now));
  call.set_margin_us(std::max(gateway.lateness.get(), HandOver::WithBaseline(time_left)).count());
  call.set_may_bounce(may_bounce);
  call.set_duplicate(!first);
  network_.SendCopy(gateway.link, request.message);
  if (request.hedged) return;
  const Hedges::Ways ways{.trip = gateway.way(),
                          .elsewhere = gateways_.OthersFor(gateway).elsewhere,
                          .usual = Hesitation(),
                          .least = rhythm_.pulse,
                          .heard_at = gateway.heard_at};
  request.twice = hedges_.Plan(now, request.id, request.due, ways, rhythm_) == now;
}

void CallerRole::Hedge(Time now) {
  while (Request* request = hedges_.TakeDue(now, [this](uint64_t id) { return FindBare(id); })) {
    const bool copy = request->attempts.AnyHopeful();
    Gateway* gateway = copy ? ChooseSecond(now, *request) : Choose(now, *request);
    if (gateway == nullptr) continue;
    if (copy) hedges_.OnCopy();
    request->hedged = request->hedged || copy;
    SendTo(now, *request, *gateway);
    if (copy) request->attempts.MarkAsCopy();
  }
}

Gateway* CallerRole::ChooseSecond(Time now, const Request& request) {
  const Gateway* first = gateways_.Find(request.attempts.latest().link);
  if (first == nullptr || !hedges_.affordable()) return nullptr;
  const Time quiet_at = first->watchdog.SilentAt(first->round_trip.get(), {.patience = Hesitation()});
  if (now >= quiet_at || request.twice) {
    // Silence is often a whole region's.
    Gateway* abroad = Choose(now, request, first->region);
    return abroad != nullptr ? abroad : Choose(now, request);
  }
  if (request.hedged) return nullptr;
  if (request.struggling) return Choose(now, request);
  // A gateway that speaks tries other regions itself. But its own links may have just been cut.
  const Time last_chance = request.due - first->way() - rhythm_.patience * 3 / 2;
  if (now >= last_chance && now < last_chance + rhythm_.pulse && hedges_.plentiful())
    return Choose(now, request);
  // It may yet fall silent while there is time for another.
  const Time next = now < last_chance ? std::min(last_chance, quiet_at) : quiet_at;
  if (next < request.due - first->way()) hedges_.PlanAt(next, request.id);
  return nullptr;
}

void CallerRole::OnMessage(Time now, LinkId link, wire::Message&& message) {
  Gateway* gateway = gateways_.Find(link);
  if (gateway == nullptr || !message.has_response()) return;
  v1::RankResponse& response = *message.mutable_response();
  const bool was_usable = gateway->usable();
  gateway->heard_at = now;
  const bool was_suspect = gateway->watchdog.suspect();
  gateway->watchdog.Heard(now, response.received());
  if (was_suspect && !gateway->watchdog.suspect()) gateway->retries.OnReturn(now);
  if (response.has_sent_us()) gateway->clock.Observe(now, response.sent_us());
  if (!response.has_pulse()) gateway->lateness.Add(gateway->clock.waited());
  response.has_pulse() ? OnPulse(now, *gateway, response) : OnResponse(now, *gateway, response);
  Watch(now, *gateway);
  if (was_usable != gateway->usable()) gateways_.Survey();
  if (!was_usable && gateway->usable()) {
    for (const uint64_t id : std::exchange(waiting_, {})) {
      Request* request = FindBare(id);
      if (request == nullptr || request->attempts.AnyHopeful()) continue;
      request->again_at = now;
      Dispatch(now, *request);
    }
  }
  Hedge(now);
}

void CallerRole::OnPulse(Time now, Gateway& gateway, const v1::RankResponse& response) {
  policy_deadline_ = Duration(response.pulse().deadline_us());
  gateway.serving = response.pulse().serving();
  gateway.onward = std::chrono::milliseconds(response.pulse().onward_ms());
  rhythm_ = Rhythm::For(Duration(response.pulse().deadline_us()));
  gateway.OnLag(now, response.pulse().lag_ms(), rhythm_);
  if ((response.tag() & kPingBit) != 0) {
    gateway.round_trip.Add(Duration((static_cast<uint64_t>(Stamp(now)) - response.tag()) & ~kPingBit));
  }
  Request* request = response.pulse().struggling() ? FindBare(response.tag()) : nullptr;
  if (request == nullptr || request->attempts.On(gateway.link) == nullptr) return;
  request->struggling = true;
  if (response.pulse().stuck()) request->attempts.GiveUp(gateway.link, false);
  hedges_.PlanAt(now, request->id);
}

void CallerRole::OnResponse(Time now, Gateway& gateway, v1::RankResponse& response) {
  Request* request = requests_.Find(response.tag());
  Attempts::Attempt* attempt = request != nullptr ? request->attempts.On(gateway.link) : nullptr;
  if (attempt == nullptr) return;
  gateway.watchdog.Settle(attempt->ticket);
  attempt->ended = !response.provisional();
  if (response.has_answer()) {
    const bool first = !request->held.has_answer();
    if (first) request->lead = gateway.link;
    if (first || !response.provisional()) request->held.set_allocated_answer(response.release_answer());
    if (request->attempts.On(request->lead)->ended) return Finish(now, *request);
    requests_.Hasten(*request, request->deadline - HandOver::WithBaseline(request->allowed - gateway.way()));
  } else if (response.has_reported()) {
    *request->held.mutable_reported() = response.reported();
    Finish(now, *request);
  } else if (response.has_error()) {
    request->held.set_error(response.error());
    Finish(now, *request);
  } else if (!request->held.has_answer()) {
    OnRefusal(now, *request, *attempt, response.refusal());
  } else if (request->attempts.AllEnded()) {
    Finish(now, *request);
  }
}

// A gateway tries other cells and regions itself. Another try helps only if the trouble is this gateway's, or
// may pass.
void CallerRole::OnRefusal(Time now, Request& request, Attempts::Attempt& attempt,
                           const v1::Refusal& refusal) {
  *request.held.mutable_refusal() = refusal;
  attempt.bounced = attempt.may_bounce && refusal.gateway_cut_off();
  request.again_at = now + rhythm_.patience;
  if (request.attempts.AnyHopeful()) return;
  const bool may_pass = MayPass(refusal.reason()) && !request.attempts.spent();
  if (may_pass || attempt.bounced) return Dispatch(now, request);
  const bool its_own = refusal.reason() == v1::Refusal::TOO_MANY_REQUESTS ||
                       (refusal.gateway_cut_off() && request.attempts.size() == 1);
  if (Gateway* other = its_own ? Choose(now, request) : nullptr) return SendTo(now, request, *other);
  if (request.attempts.AllEnded()) Finish(now, request);
}

void CallerRole::Finish(Time now, Request& request) {
  for (const Attempts::Attempt& attempt : request.attempts) {
    if (Gateway* gateway = gateways_.Find(attempt.link)) gateway->watchdog.Settle(attempt.ticket);
  }
  if (request.held.outcome_case() == v1::RankResponse::OUTCOME_NOT_SET) {
    // A gateway within reach still answers, so what was lacking is a host, or the time to find one.
    const bool heard = std::ranges::any_of(gateways_.all(), [&](const auto& gateway) {
      return !gateway->watchdog.suspect() && now - gateway->heard_at < 2 * kBeatPeriod &&
             gateway->round_trip.known() && gateway->round_trip.get() < request.allowed;
    });
    const auto lacking = Serving() ? v1::Refusal::NO_TIME : v1::Refusal::NO_HOST;
    request.held.mutable_refusal()->set_reason(heard ? lacking : v1::Refusal::UNREACHABLE);
  }
  hand_over_.OnResponse(request.held.refusal().reason() == v1::Refusal::OVER_HARD_LIMIT);
  const std::unique_ptr<Request> closed = requests_.Close(request.id);
  closed->done(now, std::move(closed->held));
}

void CallerRole::FailOver(Time now, Gateway& gateway, bool closed) {
  if (!gateway.watchdog.suspect()) {
    hedges_.OnTrouble(now);
    gateway.retries.OnSilence(now, rhythm_);
  }
  const std::vector<uint64_t> ids = gateway.watchdog.GiveUp(now);
  gateways_.Survey();
  // Silence is often a whole region's. Asking the rest now saves finding out one patience at a time.
  for (const auto& other : gateways_.all()) {
    if (ids.empty() || other->region != gateway.region || !other->usable() || other->watchdog.challenged())
      continue;
    other->watchdog.Challenge(now);
    Ping(now, *other);
    Watch(now, *other);
  }
  for (const uint64_t id : ids) {
    Request* request = FindBare(id);
    if (request != nullptr && request->attempts.GiveUp(gateway.link, closed)) Dispatch(now, *request);
  }
}

bool CallerRole::Expire(Time now) {
  const bool any = requests_.NextDue() <= now;
  while (Request* request = requests_.FirstDue(now)) Finish(now, *request);
  return any;
}

void CallerRole::OnWake(Time now) {
  hand_over_.OnTimer(now - std::min(now, NextWake()));
  Expire(now);
  if (now >= vigil_.NextCheck()) {
    vigil_.BeginCheck(now, rhythm_);
    for (const auto& gateway : gateways_.all()) {
      if (vigil_.IsSilent(now, SilentAt(*gateway))) FailOver(now, *gateway, false);
      Watch(now, *gateway);
    }
  }
  Hedge(now);
  if (now >= ping_at_) PingAll(now);
  dialer_.OnWake(now);
}

void CallerRole::PingAll(Time now) {
  ping_at_ = now + kBeatPeriod;
  std::erase_if(waiting_, [&](uint64_t id) { return requests_.Find(id) == nullptr; });
  std::vector<LinkId> dead;
  for (const auto& gateway : gateways_.all()) {
    now - gateway->heard_at > kDeadAfter ? dead.push_back(gateway->link) : Ping(now, *gateway);
  }
  for (const LinkId link : dead) {
    network_.Close(link);
    OnClose(now, link);
  }
  gateways_.Survey();
}

}  // namespace

std::unique_ptr<Caller> MakeCaller(CallerConfig config, Network& network) {
  return std::make_unique<CallerRole>(std::move(config), network);
}

}  // namespace tariff
