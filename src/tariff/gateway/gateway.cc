#include "tariff/gateway/gateway.h"

#include <bit>
#include <optional>
#include <string_view>

#include "absl/container/flat_hash_set.h"
#include "tariff/frame/public_api.h"
#include "tariff/gateway/calls.h"
#include "tariff/gateway/estimators.h"
#include "tariff/gateway/process.h"
#include "tariff/gateway/reports.h"
#include "tariff/gateway/siblings.h"
#include "tariff/mesh/cause.h"
#include "tariff/mesh/far_links.h"
#include "tariff/mesh/open_limit.h"
#include "tariff/mesh/router_role.h"

namespace tariff {
namespace {

constexpr Duration kReportPeriod = std::chrono::seconds(1);
constexpr Duration kUpkeepPeriod = FromMillis(250);
// A gateway waits this long for its own region's cells before it serves from others alone.
constexpr Duration kHomeWait = FromMillis(500);
// Of a matcher that is linked only in case it has a scarce product. News does not wait for a beat.
constexpr Duration kUnfedBeatPeriod = 4 * kBeatPeriod;

wire::Hello HelloOf(const GatewayConfig& config) {
  wire::Hello hello;
  hello.set_kind(wire::Hello::GATEWAY);
  hello.set_name(config.region + "/gateway/" + std::to_string(config.number));
  hello.set_region(config.region);
  hello.set_number(config.number);
  hello.set_address(config.advertise);
  return hello;
}

class Gateway final : public RouterRole {
 public:
  Gateway(GatewayConfig config, Network& network, ValueModel* model)
      : RouterRole(network, HelloOf(config), config.seed),
        config_(std::move(config)),
        estimators_(model, config_.seed + 3),
        router_(config_.make_router(config_.seed + 1)),
        siblings_(config_.number, config_.advertise, config_.seed + 5),
        links_(config_.seed + 6, config_.own_matcher),
        cells_(peers(), config_.seed + 2, config_.own_matcher),
        streams_(network),
        reports_(estimators_, streams_),
        calls_({*this, cells_, *router_, streams_, estimators_, tally_, warm_}, config_.region,
               config_.seed + 4) {}

  void Start(Time now) override {
    std::vector<std::string> addresses = config_.coordinators;
    addresses.insert(addresses.end(), config_.seeds.begin(), config_.seeds.end());
    KeepLinks(now, addresses);
    kept_up_at_ = reported_at_ = now;
    keys_ = Random(Unique(config_.seed, now));
  }
  void Expect(std::span<const uint64_t> ids) const override { calls_.Expect(ids); }
  bool Expire(Time now) override { return calls_.dispatcher().Expire(now); }
  Time NextExactWake() const override { return std::min(calls_.NextPlainDue(), reports_.NextWake()); }
  bool Serving() const override { return streams_.news().serving; }
  void Drain(Time now) override {
    drain_at_ = std::min(drain_at_, now);
    if (snapshot() && now > reported_at_) SendReport(now);
    Announce(now);
  }
  bool Drained() const override {
    return drain_at_ != kNever && kept_up_at_ >= drain_at_ + kDrainNotice && calls_.size() == 0 &&
           reports_.empty();
  }
  Duration LongestRequestOf(std::string_view product) const override {
    const Pipeline* pipeline = snapshot() ? snapshot()->pipelines().Named(product).get() : nullptr;
    return pipeline != nullptr ? pipeline->deadline() : LongestRequest();
  }
  void CountRefusals(v1::Refusal::Reason reason, uint32_t count) override {
    tally_.OnRefusals(reason, count);
  }
  void Collect(MetricSink& sink) const override;

 private:
  bool OnPeerUp(Time /*now*/, Peer& peer) override {
    if (peer.Is(wire::Hello::HOST) || peer.address.empty()) return false;
    directory_.OnPeerUp(peer);
    cells_.OnLinks();
    if (peer.Is(wire::Hello::MATCHER)) calls_.dispatcher().Add(peer);
    return true;
  }
  void OnPeerDown(Time now, Peer& peer) override {
    cells_.OnGone(now, peer);
    calls_.dispatcher().Remove(now, peer);
    directory_.OnPeerDown(peer);
    Announce(now);
  }
  void OnPeerMessage(Time now, Peer& peer, wire::Message&& message) override;
  void OnPeerReply(Time now, Peer& peer, frame::Reply& reply) override {
    if (peer.Is(wire::Hello::MATCHER)) calls_.OnReply(now, peer, reply);
  }
  void OnPeerWork(Time /*now*/, Peer& /*peer*/, frame::Work& /*work*/) override {}
  void OnPeerCancel(Time /*now*/, Peer& /*peer*/, const frame::Cancel& /*cancel*/) override {}
  void OnCallerCall(Time now, LinkId link, const Credential& caller, frame::Call& call) override {
    OnRequest(now, link, caller.name, call, /*report=*/nullptr);
  }
  void OnCallerMessage(Time now, LinkId link, const Credential& caller, wire::Message&& message) override;
  void OnCallerGone(Time now, LinkId link) override {
    reports_.OnGone(link);
    for (const uint64_t call : streams_.OnGone(link)) calls_.Abandon(now, call);
  }
  void OnVersion(Time now) override;
  bool CanWait(const Peer& peer) const override { return wide() && peer.beat.reaches_control(); }
  Duration WishedPeriod(Time now, const Peer& peer) const override;
  void FillBeat(Time now, const Peer& peer, wire::Beat& beat) override {
    beat.set_reaches_control(ReachesControl(now));
    cap_clock().FillBeat(now, peer, beat);
  }
  Time NextTick() const override {
    return std::min({calls_.dispatcher().NextWake(), streams_.NextPulse(), reports_.NextWake(),
                     NextUplinkTick(), kept_up_at_ + kUpkeepPeriod});
  }
  void OnTick(Time now) override;

  void OnRequest(Time now, LinkId link, const std::string& caller, frame::Call& asked, v1::Outcomes* report);
  void OnPing(Time now, LinkId link, const v1::RankRequest& ping, const frame::Call& timing);
  void OnGatewayList(Time now, const Peer& coordinator, const wire::GatewayList& list);
  absl::flat_hash_set<std::string_view> AnsweringPeers(Time now) const;
  void Relink(Time now);
  bool Stopping(Time now) const { return now - kDrainNotice >= drain_at_; }
  void Announce(Time now);
  void SendReport(Time now);
  CellMap& cells(Time now) { return cells_.Refreshed(now); }

  GatewayConfig config_;
  Estimators estimators_;
  std::unique_ptr<RegionRouter> router_;
  Siblings siblings_;
  LinkId list_from_{};
  MatcherDirectory directory_{*this};
  uint64_t listed_ = 0;  // its revision that `links_` has
  CellLinks links_;
  CellMap cells_;
  Streams streams_;
  Reports reports_;
  Tally tally_;
  WarmProducts warm_;
  Calls calls_;
  Random keys_{0};

  std::optional<int> home_;
  Duration deadline_ = std::chrono::seconds(1);
  Time abroad_since_ = kNever;
  Time drain_at_ = kNever;
  Time kept_up_at_;
  Time reported_at_;
};

void Gateway::OnVersion(Time now) {
  home_ = snapshot()->FindRegion(config_.region);
  deadline_ = snapshot()->deadline();
  calls_.Adopt(snapshot());
  estimators_.Adopt(snapshot(), config_.region);
  streams_.SetDeadlines(now, deadline_, estimators_.Deadlines());
  const wire::Policy& policy = snapshot()->policy();
  streams_.SetWeighted(!policy.shares().empty() || !policy.product_weights().empty() ||
                       !policy.surface_weights().empty() || snapshot()->pipelines().all().size() > 1);
  tally_.Adopt(now, snapshot()->pipelines());
  if (!home_) return Announce(now);
  router_->Adopt(now, snapshot(), *home_);
  OfferVersion();
  siblings_.Expect(snapshot()->policy().regions(*home_).gateways());
  links_.Adopt(snapshot(), directory_, *home_, siblings_.place());
  Relink(now);
}

Duration Gateway::WishedPeriod(Time now, const Peer& peer) const {
  const Duration near = cells_.Feeds(peer) ? kBeatPeriod : kUnfedBeatPeriod;
  if (!wide() || !home_ || !peer.Is(wire::Hello::MATCHER) || !peer.clock.round_trip().known()) return near;
  const int regions = snapshot()->policy().regions_size();
  if (peer.region >= regions || peer.region == *home_) return near;
  const Duration trip = std::min(peer.round_trip(), snapshot()->RoundTrip(*home_, peer.region));
  const RegionSet nearer = cells_.Within(trip) & ~(RegionSet{1} << peer.region);
  const bool spare =
      std::popcount(nearer) >= kNearRegions && !calls_.Uses(now, peer.region) && !cells_.Strained(now);
  return spare || trip >= snapshot()->longest_deadline() ? std::max(FarBeatPeriod(regions), near) : near;
}

// It follows one coordinator, unless another knows of more gateways: one that is cut off from some knows
// fewer.
void Gateway::OnGatewayList(Time now, const Peer& coordinator, const wire::GatewayList& list) {
  const bool follows_another = coordinator.link != list_from_ && FindPeer(list_from_) != nullptr;
  if (follows_another && list.numbers_size() <= siblings_.listed()) return;
  list_from_ = coordinator.link;
  const RingPlace before = siblings_.place();
  siblings_.Adopt(list);
  if (!home_ || siblings_.place() == before) return;
  links_.Adopt(snapshot(), directory_, *home_, siblings_.place());
  Relink(now);
}

absl::flat_hash_set<std::string_view> Gateway::AnsweringPeers(Time now) const {
  const Rhythm rhythm = Rhythm::For(snapshot()->deadline());
  absl::flat_hash_set<std::string_view> names;
  for (const Peer* peer : peers()) {
    if (!peer->Doubtful(now, rhythm)) names.insert(peer->hello.name());
  }
  return names;
}

void Gateway::Relink(Time now) {
  const bool moved = config_.update_coordinators && config_.update_coordinators(config_.coordinators);
  warm_.Expire(now);
  if (links_.SetKeyed(warm_.any())) cells_.SetKeyed(warm_.any());
  if (std::exchange(listed_, directory_.revision()) != directory_.revision())
    links_.Adopt(snapshot(), directory_, *home_, siblings_.place());
  // Silence may come of a lack of processor time, which new links would worsen. A cell's own word does not.
  if (cells(now).Strained(now) || cells(now).desperate())
    links_.GiveUp([this, now](const std::string& cell) { return cells(now).Declines(cell); });
  const auto works = [this, now](const std::string& cell) { return cells(now).Works(cell); };
  const auto crowding = [this, now](const std::string& cell) { return cells(now).CrowdingOf(cell); };
  const auto owns = [this, now](const std::string& cell) {
    return cells(now).HasOwnHosts(cell, calls_.admission().Pressed(now));
  };
  // Only a lost matcher raises the question, but then for many others.
  std::optional<absl::flat_hash_set<std::string_view>> answering;
  const auto answers = [&](const std::string& matcher) {
    if (!answering) answering = AnsweringPeers(now);
    return answering->contains(matcher);
  };
  if (!links_.Update(now, works, crowding, owns, answers) && !moved) return;
  std::vector<std::string> addresses = cells_.Adopt(snapshot(), *home_, links_.links());
  if (addresses.empty()) addresses = config_.seeds;
  addresses.insert(addresses.end(), config_.coordinators.begin(), config_.coordinators.end());
  KeepLinks(now, addresses);
  Announce(now);
}

void Gateway::OnPing(Time now, LinkId link, const v1::RankRequest& ping, const frame::Call& timing) {
  tally_.OnCallersRefusals(ping.own_refusals());
  estimators_.OnCallersRefusals(ping.own_refusals());
  v1::Pulse pulse;
  pulse.set_address(config_.advertise);
  if (ping.has_place()) *pulse.mutable_gateways() = siblings_.For(ping.place());
  streams_.OnPing(now, link, timing, std::move(pulse));
}

void Gateway::Announce(Time now) {
  const RegionSet regions = home_ ? cells(now).serving() : 0;
  abroad_since_ = regions == 0 ? kNever : std::min(abroad_since_, now);
  const bool at_home = home_ && ((regions >> *home_) & 1) != 0;
  // A new gateway's links abroad take longer than its first hosts, which must not draw all its callers back.
  const bool ready = at_home && !(cells(now).desperate() && cells(now).CutOff());
  const Duration wait = at_home ? Reopening::kWait : kHomeWait;
  const bool serving =
      drain_at_ == kNever && regions != 0 && (Serving() || ready || now >= abroad_since_ + wait);
  streams_.Announce(
      now, {.serving = serving,
            // One that drains is a last resort too, since callers may not have found its successor yet.
            .opening = !serving && !Stopping(now) && regions != 0,
            .onward = regions == 0 || at_home || cells(now).HomeReturns() ? Duration{} : cells(now).Nearest(),
            .room = cells(now).TimeToRoom(),
            .lag = calls_.dispatcher().lag(),
            .sheds = calls_.admission().Sheds(now),
            .threads = config_.process ? config_.process->threads() : 1});
}

void Gateway::OnCallerMessage(Time now, LinkId link, const Credential& caller, wire::Message&& message) {
  if (!message.has_call()) return Drop(now, link);
  v1::RankRequest& request = *message.mutable_call();
  if (request.ping() && request.cancel()) {
    for (const uint64_t call : streams_.CallsOf(link, request.tag())) calls_.Cancel(now, call);
    return;
  }
  std::string scratch;
  frame::Call call = frame::CallOf(request, scratch);
  call.waited = Duration(message.waited_us());
  if (message.has_unread_us()) call.unread = Duration(message.unread_us());
  if (request.ping()) return OnPing(now, link, request, call);
  OnRequest(now, link, caller.name, call, request.has_report() ? request.mutable_report() : nullptr);
}

// It covers a wait for a core, as far as a long way to the hosts leaves time for that.
Duration MarginForPlainCaller(Duration deadline, Duration given, const Streams::News& news) {
  constexpr Duration kWaitForACore = FromMillis(10);
  return std::max(std::min(Rhythm::For(deadline).pulse, given / 8),
                  std::min<Duration>(kWaitForACore, (given - std::max(news.onward, news.room)) / 5));
}

void Gateway::OnRequest(Time now, LinkId link, const std::string& caller, frame::Call& asked,
                        v1::Outcomes* report) {
  const auto [addressee, waited] = streams_.OnRequest(now, link, asked);
  const frame::Attempt& attempt = asked.attempt;
  const frame::Request& request = asked.request;
  // A plain stream hears nothing of a drain, and would keep the gateway busy for ever.
  const bool stopping = Stopping(now);
  if (report != nullptr && snapshot() && !stopping) return reports_.Add(now, addressee, std::move(*report));
  const Pipeline* pipeline = snapshot() ? snapshot()->pipelines().Named(request.product).get() : nullptr;
  const bool staged = pipeline != nullptr && pipeline->staged();
  const Split::Ticket ticket = staged ? estimators_.Enrol(*pipeline, asked) : Split::Ticket{};
  const Duration longest = pipeline != nullptr ? pipeline->deadline() : deadline_;
  const Duration deadline = staged ? pipeline->arm(ticket.candidate).deadline : longest;
  const Duration given = asked.timed ? std::max(attempt.time_left, Duration::zero()) : deadline;
  // A caller that holds the baseline and states its time keeps a margin of its own. For any other, a stall
  // here would mean lateness.
  const bool keeps_time = asked.provisional && given < deadline;
  const Duration margin =
      keeps_time ? Duration{} : MarginForPlainCaller(deadline, std::min(given, deadline), streams_.news());
  auto& call = calls_.Open(now, now + std::min(given, deadline) - waited.whole - margin, addressee);
  call.timeout = std::min(std::max(given, addressee.stream->shortest_timeout), deadline);
  call.deadline = deadline;
  call.ticket = ticket;
  call.refused_before = asked.refused_before;
  if (snapshot() && pipeline == nullptr && report == nullptr)
    return calls_.Reject(now, call, UnknownProduct(request.product));
  if (pipeline != nullptr) call.product = pipeline->product();
  const Duration shortest = staged ? std::min(deadline, pipeline->arm(!ticket.candidate).deadline) : deadline;
  if (asked.provisional && shortest < deadline_) call.told_deadline = shortest;
  if (given == Duration::zero())
    return calls_.Reject(now, call, "no time is left: time_left_us must be above 0");
  if (calls_.size() > OpenLimitFor(call.due - now, config_.max_in_flight))
    call.reason = v1::Refusal::TOO_MANY_REQUESTS;
  if (stopping) call.reason = v1::Refusal::DRAINING;
  if (pipeline == nullptr || !home_ || call.reason != v1::Refusal::NO_TIME)
    return calls_.dispatcher().Finish(now, call);

  call.margin = std::min(attempt.margin, deadline);
  if (keeps_time) call.grace = std::min(attempt.grace, deadline - given);
  call.claim = {{waited.here, network().CoreWait(now, waited.here)}, deadline, call.timeout};
  if (calls_.Sheds(now, call, *pipeline, caller, request)) return calls_.dispatcher().Finish(now, call);
  // Only a caller that keeps its own time asks again.
  call.waits = !keeps_time;
  call.may_bounce = attempt.may_bounce;
  call.earlier_casualties = StatedCasualties(attempt.casualties);
  frame::Work& work = call.work;
  // A caller that repeats a key by mistake must not get another user's answer, nor a copy the other side's.
  const uint64_t asker = Random::Mix(Random::Mix(request.user_id) + request.request_id) +
                         (ticket.candidate ? Random::kGolden : 0);
  work.attempt.key = attempt.key != 0 ? attempt.key + asker : keys_.Next();
  work.attempt.retry = attempt.retry;
  if (ticket.candidate) work.bid.study.Edit().set_candidate(true);
  if (ticket.step != 0) work.bid.study.Edit().set_step(ticket.step);
  work.request = std::move(asked.request);
  Estimator& estimator = estimators_.Of(call.product);
  estimator.observer().OnArrival(now);
  if (const absl::Status estimated = estimator.Estimate(work, caller); !estimated.ok()) {
    return calls_.Reject(now, call, AsCause(estimated.message()));
  }
  if (estimator.FellBack(work)) tally_.OnFallback(call.product);
  work.attempt.id = call.id;
  work.entry.time_left = call.due - now;
  calls_.Start(now, call, *pipeline, caller);
}

void Gateway::OnPeerMessage(Time now, Peer& peer, wire::Message&& message) {
  if (message.has_gateway_list() && peer.IsControl()) return OnGatewayList(now, peer, message.gateway_list());
  if (message.has_learning()) return estimators_.OnLearning(now, peer, message.learning());
  if (message.has_matcher_lists()) {
    directory_.OnLists(peer, message.matcher_lists());
    if (home_ && listed_ != directory_.revision()) Relink(now);
    return;
  }
  if (!peer.Is(wire::Hello::MATCHER) || !message.has_beat()) {
    return OnUplinkMessage(now, peer, message);
  }
  peer.stated_lag = StatedLag(peer.beat.cell().lag_ms());
  calls_.dispatcher().OnHeard(now, peer, peer.beat.received(), peer.stated_lag);
  cells_.OnBeat(now, peer);
  warm_.OnBeat(now, peer.beat.cell());
  const Streams::News& told = streams_.news();
  const bool all_well = told.serving && told.onward + told.room == Duration::zero();
  if (!all_well || !peer.beat.serving() || peer.beat.cell().crowded()) Announce(now);
}

void Gateway::OnTick(Time now) {
  calls_.dispatcher().OnWake(now, now - NextTick());
  OnUplinkTick(now);
  Announce(now);
  if (now >= streams_.NextPulse()) streams_.SendPulses(now);
  reports_.OnWake(now);
  if (now < kept_up_at_ + kUpkeepPeriod) return;
  kept_up_at_ = now;
  if (home_) Relink(now);
  estimators_.Tick(now, *this);
  if (snapshot() && now >= reported_at_ + kReportPeriod) SendReport(now);
}

void Gateway::SendReport(Time now) {
  wire::Message message;
  wire::GatewayReport& report = *message.mutable_gateway_report();
  report.set_name(self().name());
  report.set_leaving(drain_at_ != kNever);
  report.set_region(config_.region);
  report.set_version(Number(version()));
  report.set_period_us((now - std::exchange(reported_at_, now)).count());
  tally_.Flush(
      now, *snapshot(), [&](ProductId product) { return estimators_.ModelOf(product); }, report);
  for (int region = 0; home_ && region < snapshot()->policy().regions_size(); ++region) {
    const std::string& name = snapshot()->policy().regions(region).name();
    if (((cells(now).serving() >> region) & 1) == 0) report.add_lost_regions(name);
    if (const float level = calls_.admission().Shortage(now, region); level > 0)
      (*report.mutable_pressure())[name] = level;
  }
  estimators_.FlushArms(now, report);
  calls_.usage().Flush(now, report);
  Identify(message);
  if (config_.thread > 0) return config_.process->Deposit(config_.thread, report);
  if (config_.process) config_.process->Complete(report);
  SendUp(now, message);
}

void Gateway::Collect(MetricSink& sink) const {
  CollectBasics(sink, calls_.size());
  tally_.Collect(sink);
  calls_.usage().Collect(sink);
  estimators_.Collect(sink);
  if (!config_.own_matcher.empty()) {
    sink.Counter("tariff_gateway_kept_total", "Requests that a router kept for its own matcher.",
                 static_cast<double>(cells_.kept()));
  }
  sink.Counter("tariff_gateway_retries_total", "Requests sent to another matcher.",
               static_cast<double>(calls_.dispatcher().resends()));
  for (int region = 0; home_ && region < snapshot()->policy().regions_size(); ++region)
    calls_.admission().Collect(sink, kept_up_at_, region, snapshot()->policy().regions(region).name());
}

}  // namespace

std::unique_ptr<Role> MakeGateway(GatewayConfig config, Network& network, ValueModel* model) {
  return std::make_unique<Gateway>(std::move(config), network, model);
}

}  // namespace tariff
