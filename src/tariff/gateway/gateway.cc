#include "tariff/gateway/gateway.h"

#include "tariff/gateway/calls.h"
#include "tariff/gateway/estimator.h"
#include "tariff/mesh/router_role.h"

namespace tariff {
namespace {

constexpr Duration kReportPeriod = std::chrono::seconds(1);
constexpr Duration kUpkeepPeriod = FromMillis(250);
// A gateway waits this long for its own region's cells before it serves from others alone.
constexpr Duration kHomeWait = FromMillis(500);

wire::Hello HelloOf(const GatewayConfig& config) {
  wire::Hello hello;
  hello.set_kind(wire::Hello::GATEWAY);
  hello.set_name(config.region + "/gateway/" + std::to_string(config.number));
  hello.set_region(config.region);
  hello.set_number(config.number);
  return hello;
}

class Gateway final : public RouterRole {
 public:
  Gateway(GatewayConfig config, Network& network, ValueModel* model)
      : RouterRole(network, HelloOf(config), config.seed),
        config_(std::move(config)),
        estimator_(model, config_.seed + 3),
        router_(config_.make_router(config_.seed + 1)),
        cells_(config_.seed + 2),
        streams_(network),
        calls_(*this, cells_, *router_, streams_, tally_, estimator_, config_.region) {}

  void Start(Time now) override {
    std::vector<std::string> addresses = config_.coordinators;
    addresses.insert(addresses.end(), config_.seeds.begin(), config_.seeds.end());
    KeepLinks(now, addresses);
    kept_up_at_ = reported_at_ = now;
  }
  bool Expire(Time now) override { return calls_.Expire(now); }
  bool Serving() const override { return streams_.serving(); }
  void Drain(Time now) override {
    drain_at_ = std::min(drain_at_, now);
    Announce(now);
  }
  bool Drained() const override {
    return drain_at_ != kNever && kept_up_at_ >= drain_at_ + kDrainNotice && calls_.size() == 0;
  }
  void Collect(MetricSink& sink) const override {
    CollectBasics(sink, calls_.size());
    tally_.Collect(sink);
    estimator_.Collect(sink);
    sink.Gauge("tariff_gateway_sluggish_matchers", "Its matchers in regions where most cells lag.",
               static_cast<double>(std::ranges::count_if(peers(), &Peer::sluggish)));
  }

 private:
  bool OnPeerUp(Time /*now*/, Peer& peer) override {
    cells_.OnLinks();
    return !peer.Is(wire::Hello::HOST) && !peer.address.empty();
  }
  void OnPeerDown(Time now, Peer& peer) override {
    cells_.OnLinks();
    if (!peer.Is(wire::Hello::MATCHER)) return;
    calls_.FailOver(now, peer, true);
    Announce(now);
  }
  void OnPeerMessage(Time now, Peer& peer, wire::Message&& message) override;
  void OnCallerMessage(Time now, LinkId link, const Credential& caller, wire::Message&& message) override;
  void OnCallerGone(Time /*now*/, LinkId link) override { streams_.OnGone(link); }
  void OnVersion(Time now) override;
  void FillBeat(Time now, const Peer& /*peer*/, wire::Beat& beat) override {
    beat.set_reaches_control(ReachesControl(now));
  }
  Time NextTick() const override {
    return std::min({NextCheck(), calls_.NextDue(), NextUplinkTick(), kept_up_at_ + kUpkeepPeriod});
  }
  void OnTick(Time now) override;

  void OnRequest(Time now, LinkId link, std::unique_ptr<v1::RankRequest> request);
  // One wake-up serves both.
  Time NextCheck() const { return std::min(calls_.NextCheck(), streams_.NextCheck()); }
  void Announce(Time now);
  void SendReport(Time now);
  CellMap& cells(Time now) {
    cells_.Refresh(now, peers());
    return cells_;
  }

  GatewayConfig config_;
  Estimator estimator_;
  std::unique_ptr<RegionRouter> router_;
  CellMap cells_;
  Streams streams_;
  Tally tally_;
  Calls calls_;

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
  streams_.SetDeadline(deadline_);
  calls_.SetDeadline(deadline_);
  estimator_.Adopt(snapshot());
  if (!home_) return Announce(now);
  router_->Adopt(now, snapshot(), *home_);
  std::vector<std::string> addresses = cells_.Adopt(snapshot(), *home_, config_.number);
  addresses.insert(addresses.end(), config_.coordinators.begin(), config_.coordinators.end());
  OfferVersion();
  KeepLinks(now, addresses);
  Announce(now);
}

void Gateway::Announce(Time now) {
  const RegionSet regions = home_ ? cells(now).serving() : 0;
  abroad_since_ = regions == 0 ? kNever : std::min(abroad_since_, now);
  const bool at_home = home_ && ((regions >> *home_) & 1) != 0;
  // A new gateway's links abroad take longer than its first hosts, which must not draw all its callers back.
  const bool ready = at_home && !(cells(now).desperate() && cells(now).CutOff());
  streams_.SetServing(
      now, drain_at_ == kNever && regions != 0 && (Serving() || ready || now >= abroad_since_ + kHomeWait),
      regions == 0 || at_home ? Duration{} : cells(now).Nearest());
}

void Gateway::OnCallerMessage(Time now, LinkId link, const Credential& /*caller*/, wire::Message&& message) {
  if (!message.has_call()) return Drop(now, link);
  if (message.call().ping()) return streams_.OnPing(now, link, message.call());
  OnRequest(now, link, std::unique_ptr<v1::RankRequest>(message.release_call()));
}

void Gateway::OnRequest(Time now, LinkId link, std::unique_ptr<v1::RankRequest> request) {
  const Duration given =
      request->has_time_left_us() ? std::max(Duration(request->time_left_us()), Duration::zero()) : deadline_;
  const Duration waited = streams_.OnRequest(now, link, *request);
  // A caller that holds the baseline and states its time keeps a margin of its own. For any other, a stall
  // here would mean lateness.
  const bool keeps_time = request->provisional() && given < deadline_;
  const Duration margin = keeps_time ? Duration{} : std::min(Rhythm::For(deadline_).pulse, given / 8);
  Call& call = calls_.Open(now, now + std::min(given, deadline_) - waited - margin,
                           {link, request->request_id(), request->tag(), request->provisional()});
  if (request->has_report() && snapshot())
    return calls_.Confirm(now, call, estimator_.Report(request->report()));
  if (given == Duration::zero())
    return calls_.Reject(now, call, "no time is left: time_left_us must be above 0");
  if (calls_.size() > config_.max_in_flight) call.refusal.set_reason(v1::Refusal::TOO_MANY_REQUESTS);
  if (!home_ || calls_.size() > config_.max_in_flight) return calls_.Conclude(now, call);

  call.margin = std::min(Duration(request->margin_us()), deadline_);
  call.self_reliant = keeps_time;
  call.may_bounce = request->may_bounce();
  request->clear_may_bounce();
  request->clear_margin_us();
  request->clear_tag();
  request->clear_provisional();
  request->clear_sent_us();
  request->clear_time_left_us();
  wire::Work& work = *call.message.mutable_work();
  work.set_allocated_request(request.release());
  if (const absl::Status estimated = estimator_.Estimate(work); !estimated.ok()) {
    return calls_.Reject(now, call, std::string(estimated.message()));
  }
  tally_.OnEstimate(work, estimator_.FellBack(work));
  work.set_id(call.id);
  work.set_entry_region(*home_);
  work.set_entry_time_left_us((call.due - now).count());
  calls_.Route(now, call);
}

void Gateway::OnPeerMessage(Time now, Peer& peer, wire::Message&& message) {
  if (message.has_learning()) return estimator_.OnLearning(now, peer, message.learning());
  if (!peer.Is(wire::Hello::MATCHER) || !(message.has_reply() || message.has_beat())) {
    return OnUplinkMessage(now, peer, message);
  }
  if (message.has_reply()) {
    cells_.OnReply(now, peer);
    calls_.OnReply(now, peer, *message.mutable_reply());
  } else {
    cells_.Invalidate();
    calls_.Resume(now);
    if (!Serving() || !peer.beat.serving() || streams_.onward() > Duration::zero()) Announce(now);
  }
  calls_.Watch(now, peer);
  calls_.Hedge(now);
}

void Gateway::OnTick(Time now) {
  calls_.OnTimer(now, now - NextTick());
  OnUplinkTick(now);
  calls_.Expire(now);
  if (now >= NextCheck()) {
    if (calls_.Check(now)) Announce(now);
    streams_.Check(now);
  }
  calls_.Hedge(now);
  if (now < kept_up_at_ + kUpkeepPeriod) return;
  kept_up_at_ = now;
  Announce(now);
  estimator_.Tick(now, *this);
  if (snapshot() && now >= reported_at_ + kReportPeriod) SendReport(now);
}

void Gateway::SendReport(Time now) {
  wire::Message message;
  wire::GatewayReport& report = *message.mutable_gateway_report();
  report.set_name(self().name());
  report.set_region(config_.region);
  report.set_version(Number(version()));
  report.set_period_us((now - std::exchange(reported_at_, now)).count());
  tally_.Flush(*snapshot(), report);
  for (int region = 0; home_ && region < snapshot()->policy().regions_size(); ++region) {
    if (((cells(now).serving() >> region) & 1) == 0)
      report.add_lost_regions(snapshot()->policy().regions(region).name());
  }
  Report(now, message);
}

}  // namespace

std::unique_ptr<Role> MakeGateway(GatewayConfig config, Network& network, ValueModel* model) {
  return std::make_unique<Gateway>(std::move(config), network, model);
}

}  // namespace tariff
