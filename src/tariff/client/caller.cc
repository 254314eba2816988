#include "tariff/client/caller.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/attempts.h"
#include "tariff/mesh/dialer.h"
#include "tariff/mesh/link_clock.h"
#include "tariff/mesh/open_requests.h"
#include "tariff/mesh/silence.h"

namespace tariff {
namespace {

constexpr Duration kPingPeriod = FromMillis(250);
constexpr Duration kDeadAfter = FromMillis(1200);
// A fortieth of the time is kept back for handing over the response, within these bounds: timers fire late.
constexpr Duration kLeastHandOver = FromMillis(1.5);
constexpr Duration kMostHandOver = FromMillis(20);
// Kept back from the gateway's time, for this hop.
constexpr Duration kHop = FromMillis(0.5);
// Of regions this close in round trip, the first listed is used.
constexpr Duration kAsNear = FromMillis(2);
constexpr uint64_t kPingBit = uint64_t{1} << 63;
// Hedges are a small share of the requests, so that they cannot feed an overload.
constexpr float kHedgeShare = 0.01F;
constexpr float kMostHedges = 200;
constexpr size_t kMaxOpen = 1'000'000;

struct Gateway {
  LinkId link{};
  size_t region = 0;
  Watchdog watchdog;
  RoundTrip round_trip;
  LinkClock clock;
  Lateness lateness;
  Time heard_at;
  bool serving = false;

  bool usable() const { return serving && round_trip.known() && !watchdog.suspect(); }
};

struct Request {
  uint64_t id = 0;
  Time due;
  Duration allowed{};
  wire::Message message;
  Caller::Done done;
  Attempts attempts;
  // A baseline or a refusal: what to say if nothing better comes in time.
  v1::RankResponse held;
};

class CallerRole final : public Caller {
 public:
  CallerRole(CallerConfig config, Network& network)
      : config_(std::move(config)),
        network_(network),
        dialer_(network, config_.seed),
        turn_(Random::Mix(config_.seed)) {}

  void Start(Time now) override;
  void OnOpen(Time now, LinkId link, const Credential& peer) override;
  void OnClose(Time now, LinkId link) override;
  void OnMessage(Time now, LinkId link, wire::Message&& message) override;
  void OnState(Time /*now*/, LinkId /*link*/, SnapshotPtr /*snapshot*/) override {}
  Time NextWake() const override {
    return std::min({check_at_, ping_at_, last_chances_.empty() ? kNever : last_chances_.top().first,
                     requests_.NextDue(), dialer_.NextWake()});
  }
  void OnWake(Time now) override;
  bool Expire(Time now) override;
  Duration BatchPeriod() const override { return rhythm_.batch; }
  bool Serving() const override { return std::ranges::any_of(gateways_, &Gateway::usable); }
  void Drain(Time /*now*/) override {}
  bool Drained() const override { return requests_.size() == 0; }
  void Collect(MetricSink& sink) const override {
    sink.Gauge("tariff_open_requests", "Requests in flight at this node.",
               static_cast<double>(requests_.size()));
    sink.Counter("tariff_client_retries_total", "Requests sent to another gateway.",
                 static_cast<double>(retries_));
  }
  void Rank(Time now, v1::RankRequest request, Time deadline, Done done) override;

 private:
  Gateway* Find(LinkId link) {
    const auto found = by_link_.find(link);
    return found == by_link_.end() ? nullptr : found->second;
  }
  Gateway* Choose(Time now, const Request& request, LinkId recovered);
  // False if no gateway can take it now.
  // A gateway that has `recovered` may be tried again.
  bool Dispatch(Time now, Request& request, LinkId recovered = {});
  void DispatchOrWait(Time now, Request& request, LinkId recovered = {});
  void OnResponse(Time now, Gateway& gateway, v1::RankResponse& response);
  void Finish(Time now, Request& request);
  void Hedge(Time now);
  void Ping(Time now, const Gateway& gateway);
  void FailOver(Time now, Gateway& gateway);
  void Watch(const Gateway& gateway) {
    check_at_ = std::min(check_at_, gateway.watchdog.SilentAt(gateway.round_trip.get(), rhythm_));
  }

  CallerConfig config_;
  Network& network_;
  Dialer dialer_;
  std::vector<std::unique_ptr<Gateway>> gateways_;
  absl::flat_hash_map<LinkId, Gateway*> by_link_;
  OpenRequests<Request> requests_;
  // When each request gets its last chance.
  DueQueue last_chances_;
  float hedge_budget_ = kMostHedges;
  // Requests for which no gateway was there.
  std::vector<uint64_t> waiting_;
  std::vector<Gateway*> nearest_;
  Rhythm rhythm_ = Rhythm::For({});
  Time check_at_ = kNever;
  Time ping_at_ = kNever;
  uint64_t turn_;
  uint64_t retries_ = 0;
};

void CallerRole::Start(Time now) {
  std::vector<std::string> addresses;
  for (const auto& region : config_.gateways) addresses.insert(addresses.end(), region.begin(), region.end());
  dialer_.Want(now, addresses);
  ping_at_ = now + kPingPeriod;
}

void CallerRole::OnOpen(Time now, LinkId link, const Credential& /*peer*/) {
  const std::optional<std::string> address = dialer_.OnOpen(link);
  if (!address) return network_.Close(link);
  Gateway& gateway = *gateways_.emplace_back(std::make_unique<Gateway>());
  gateway.link = link;
  gateway.heard_at = now;
  while (std::ranges::count(config_.gateways[gateway.region], *address) == 0) ++gateway.region;
  by_link_[link] = &gateway;
  Ping(now, gateway);
}

void CallerRole::OnClose(Time now, LinkId link) {
  dialer_.OnClose(now, link);
  Gateway* gateway = Find(link);
  if (gateway == nullptr) return;
  FailOver(now, *gateway);
  by_link_.erase(link);
  std::erase_if(gateways_, [&](const auto& other) { return other->link == link; });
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
  const Duration hand_over = std::clamp(allowed / 40, kLeastHandOver, kMostHandOver);
  Request& open = requests_.Open(deadline - std::min(hand_over, allowed / 8));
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
    hedge_budget_ = std::min(kMostHedges, hedge_budget_ + kHedgeShare);
    const Time last_chance = open.due - rhythm_.patience * 3 / 2;
    if (last_chance > now + rhythm_.patience) last_chances_.emplace(last_chance, open.id);
    return DispatchOrWait(now, open);
  }
  Finish(now, open);
}

// Takes turns among the nearest gateways that this request has not tried.
Gateway* CallerRole::Choose(Time now, const Request& request, LinkId recovered) {
  const auto distance = [&](const Gateway& gateway) {
    const bool eligible = gateway.usable() && gateway.round_trip.get() < request.due - now - kHop &&
                          (!request.attempts.Tried(gateway.link) || gateway.link == recovered);
    if (!eligible) return Duration::max();
    const Duration trip = gateway.round_trip.get();
    return (request.attempts.size() > 0 ? gateway.watchdog.Distance(trip, rhythm_) : trip) +
           (gateway.watchdog.Flaky(now) ? rhythm_.patience : Duration{});
  };
  Duration least = Duration::max();
  for (const auto& gateway : gateways_) least = std::min(least, distance(*gateway));
  if (least == Duration::max()) return nullptr;
  size_t region = SIZE_MAX;
  for (const auto& gateway : gateways_) {
    if (distance(*gateway) < least + kAsNear) region = std::min(region, gateway->region);
  }
  nearest_.clear();
  for (const auto& gateway : gateways_) {
    if (gateway->region == region && distance(*gateway) < least + kAsNear + rhythm_.pulse) {
      nearest_.push_back(gateway.get());
    }
  }
  return nearest_[turn_++ % nearest_.size()];
}

bool CallerRole::Dispatch(Time now, Request& request, LinkId recovered) {
  Gateway* gateway = request.attempts.spent() ? nullptr : Choose(now, request, recovered);
  if (gateway == nullptr) return false;
  retries_ += request.attempts.size() > 0 ? 1 : 0;
  request.attempts.Add(gateway->link, gateway->watchdog.Sent(now, request.id));
  Watch(*gateway);
  v1::RankRequest& call = *request.message.mutable_call();
  call.set_time_left_us(std::max<int64_t>(1, (request.due - now - gateway->round_trip.get() - kHop).count()));
  call.set_sent_us(Stamp(now));
  call.set_margin_us(gateway->lateness.get().count());
  network_.SendCopy(gateway->link, request.message);
  return true;
}

void CallerRole::DispatchOrWait(Time now, Request& request, LinkId recovered) {
  if (!Dispatch(now, request, recovered)) waiting_.push_back(request.id);
}

void CallerRole::OnMessage(Time now, LinkId link, wire::Message&& message) {
  Gateway* gateway = Find(link);
  if (gateway == nullptr || !message.has_response()) return;
  v1::RankResponse& response = *message.mutable_response();
  const bool was_usable = gateway->usable();
  gateway->heard_at = now;
  gateway->watchdog.Heard(now, response.received());
  if (response.has_sent_us()) gateway->lateness.Add(gateway->clock.Observe(now, response.sent_us()));
  if (response.has_pulse()) {
    gateway->serving = response.pulse().serving();
    rhythm_ = Rhythm::For(Duration(response.pulse().deadline_us()));
    if ((response.tag() & kPingBit) != 0) {
      gateway->round_trip.Add(Duration((static_cast<uint64_t>(Stamp(now)) - response.tag()) & ~kPingBit));
    }
    if (response.pulse().struggling()) last_chances_.emplace(now, response.tag());
  } else {
    OnResponse(now, *gateway, response);
    Hedge(now);
  }
  Watch(*gateway);
  if (was_usable || !gateway->usable()) return;
  for (const uint64_t id : std::exchange(waiting_, {})) {
    Request* request = requests_.Find(id);
    if (request == nullptr || request->held.has_answer()) continue;
    // A gateway that still has the request needs no second copy.
    const Attempts::Attempt* earlier = request->attempts.On(link);
    DispatchOrWait(now, *request, earlier != nullptr && earlier->ended ? link : LinkId{});
  }
}

void CallerRole::OnResponse(Time now, Gateway& gateway, v1::RankResponse& response) {
  Request* request = requests_.Find(response.tag());
  Attempts::Attempt* attempt = request != nullptr ? request->attempts.On(gateway.link) : nullptr;
  if (attempt == nullptr) return;
  gateway.watchdog.Settle(attempt->ticket);
  attempt->ended = !response.provisional();
  if (response.has_answer()) {
    request->held.set_allocated_answer(response.release_answer());
    if (!response.provisional()) Finish(now, *request);
    return;
  }
  if (response.has_error()) {
    request->held.set_error(response.error());
    return Finish(now, *request);
  }
  if (!request->held.has_answer()) {
    *request->held.mutable_refusal() = response.refusal();
    // A gateway tries other cells and regions itself. Another one helps only if the trouble is this one's.
    const bool its_own = response.refusal().reason() == v1::Refusal::TOO_MANY_REQUESTS ||
                         response.refusal().reason() == v1::Refusal::NO_TIME ||
                         (response.refusal().gateway_cut_off() && request->attempts.size() == 1);
    if (its_own && request->attempts.IsLatest(gateway.link)) {
      if (Dispatch(now, *request)) return;
      // It has lost its cells, perhaps only to a stall.
      if (!gateway.usable()) return waiting_.push_back(request->id);
    }
  }
  if (request->attempts.AllEnded()) Finish(now, *request);
}

// A gateway can pulse and still be unable to serve, as when its own links have just been cut. So a request
// that nears its deadline without a baseline goes to a second gateway as well.
void CallerRole::Hedge(Time now) {
  while (!last_chances_.empty()) {
    const auto [at, id] = last_chances_.top();
    Request* request = requests_.Find(id);
    const bool bare = request != nullptr && !request->held.has_answer();
    if (bare && at > now) return;
    last_chances_.pop();
    if (bare && hedge_budget_ >= 1 && Dispatch(now, *request)) hedge_budget_ -= 1;
  }
}

void CallerRole::Finish(Time now, Request& request) {
  for (const Attempts::Attempt& attempt : request.attempts) {
    if (Gateway* gateway = Find(attempt.link)) gateway->watchdog.Settle(attempt.ticket);
  }
  if (request.held.outcome_case() == v1::RankResponse::OUTCOME_NOT_SET) {
    // A gateway within reach still answers, so what was lacking is a host, or the time to find one.
    const bool heard = std::ranges::any_of(gateways_, [&](const auto& gateway) {
      return !gateway->watchdog.suspect() && now - gateway->heard_at < 2 * kPingPeriod &&
             gateway->round_trip.known() && gateway->round_trip.get() < request.allowed;
    });
    request.held.mutable_refusal()->set_reason(heard ? v1::Refusal::NO_TIME : v1::Refusal::UNREACHABLE);
  }
  const std::unique_ptr<Request> closed = requests_.Close(request.id);
  closed->done(now, std::move(closed->held));
}

void CallerRole::FailOver(Time now, Gateway& gateway) {
  const std::vector<uint64_t> ids = gateway.watchdog.GiveUp(now);
  // Silence is often a whole region's. Asking the rest now saves finding out one patience at a time.
  for (const auto& other : gateways_) {
    if (ids.empty() || other->region != gateway.region || !other->usable() || other->watchdog.challenged())
      continue;
    other->watchdog.Challenge(now);
    Ping(now, *other);
    Watch(*other);
  }
  for (const uint64_t id : ids) {
    Request* request = requests_.Find(id);
    if (request != nullptr && !request->held.has_answer() && request->attempts.IsLatest(gateway.link)) {
      DispatchOrWait(now, *request);
    }
  }
}

bool CallerRole::Expire(Time now) {
  const bool any = requests_.NextDue() <= now;
  while (Request* request = requests_.FirstDue(now)) Finish(now, *request);
  return any;
}

void CallerRole::OnWake(Time now) {
  Expire(now);
  Hedge(now);
  if (now >= check_at_) {
    check_at_ = kNever;
    for (const auto& gateway : gateways_) {
      if (now >= gateway->watchdog.SilentAt(gateway->round_trip.get(), rhythm_)) FailOver(now, *gateway);
      Watch(*gateway);
    }
  }
  if (now >= ping_at_) {
    ping_at_ = now + kPingPeriod;
    std::erase_if(waiting_, [&](uint64_t id) { return requests_.Find(id) == nullptr; });
    std::vector<LinkId> dead;
    for (const auto& gateway : gateways_) {
      now - gateway->heard_at > kDeadAfter ? dead.push_back(gateway->link) : Ping(now, *gateway);
    }
    for (const LinkId link : dead) {
      network_.Close(link);
      OnClose(now, link);
    }
  }
  dialer_.OnWake(now);
}

}  // namespace

std::unique_ptr<Caller> MakeCaller(CallerConfig config, Network& network) {
  return std::make_unique<CallerRole>(std::move(config), network);
}

}  // namespace tariff
