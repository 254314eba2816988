#include "tariff/matcher/matcher.h"

#include "tariff/matcher/hosts_ahead.h"
#include "tariff/matcher/orders.h"
#include "tariff/matcher/seat.h"
#include "tariff/mesh/reach.h"
#include "tariff/mesh/router_role.h"
#include "tariff/policy/handovers.h"
#include "tariff/policy/lineage.h"

namespace tariff {
namespace {

constexpr Duration kSurveyPeriod = FromMillis(250);
constexpr Duration kReportPeriod = FromMillis(500);
// Hosts return one by one, and the first few must not get the whole cell's traffic. The cell waits this long
// for each next one, which may need a whole round of dialling and then its handshake.
constexpr Duration kGathering = kRedialPeriod * 8 / 5;
// Beats with this many gateways take about a tenth of the thread's time. With more, each has fewer.
constexpr int kGatewaysAPeriod = 250;

wire::Hello HelloOf(const MatcherConfig& config) {
  wire::Hello hello;
  hello.set_kind(wire::Hello::MATCHER);
  hello.set_name(config.cell.empty() ? config.advertise : config.cell + "/" + std::to_string(config.seat));
  if (!config.name.empty()) hello.set_name(config.name);
  hello.set_region(config.region);
  hello.set_address(config.advertise);
  hello.set_cell(config.cell);
  hello.set_seat(config.seat);
  return hello;
}

class Matcher final : public MatcherRole {
 public:
  Matcher(MatcherConfig config, Network& network)
      : MatcherRole(network, HelloOf(config), config.seed),
        config_(std::move(config)),
        roster_(config_.seat == 0),
        trader_(config_.make_market()),
        books_(config_, trader_.market()),
        orders_(*this, roster_, trader_, books_, config_.seed + 4) {}

  void Start(Time now) override {
    budget_ = MakeSeat(now, *this, config_, roster_, orders_);
    orders_.SetBudget(*budget_);
    KeepLinks(now, config_.coordinators);
    Read(now);
    surveyed_at_ = reported_at_ = now;
  }
  bool Serving() const override { return serving_; }
  void Drain(Time now) override {
    drain_at_ = std::min(drain_at_, now);
    Announce(now);
  }
  void Expect(std::span<const uint64_t> ids) const override {
    orders_.dispatcher().requests().Prefetch(ids, sizeof(Order));
  }
  bool Drained() const override {
    return drain_at_ != kNever && surveyed_at_ >= drain_at_ + kDrainNotice && orders_.size() == 0;
  }
  void Collect(MetricSink& sink) const override;

 private:
  bool NeedsVersion(const Credential& peer) const override { return peer.kind == Credential::Kind::kHost; }
  bool HasNoPlaceFor(const wire::Hello& peer) const override {
    if (peer.kind() != wire::Hello::HOST || peer.unnumbered()) return false;
    const auto seat = snapshot()->FindHost(peer.region(), peer.hardware(), peer.number());
    return !seat || seat->cell != cell_ ||
           HandoverOf(snapshot()->plan(), peer.region(), peer.hardware(), peer.number()) != nullptr;
  }
  bool OnPeerUp(Time now, Peer& peer) override {
    if (!budget_->OnPeerUp(now, peer)) return false;
    if (peer.Is(wire::Hello::GATEWAY)) ++gateways_;
    if (!peer.Is(wire::Hello::HOST) || peer.hello.unnumbered()) return true;
    if (!roster_.Join(now, peer)) return false;
    budget_->OnJoin(peer);
    orders_.dispatcher().Add(peer);
    return true;
  }
  void OnPeerDown(Time now, Peer& peer) override;
  void OnPeerMessage(Time now, Peer& peer, wire::Message&& message) override;
  void OnVersion(Time now) override;
  void OnRead(Time now) override;
  void OnResume(Time now) override;
  void OnPartialRead(Time now) override { budget_->OnRead(now, /*partial=*/true); }
  SnapshotPtr StateFor(const Peer& peer) const override {
    if (!peer.Is(wire::Hello::HOST)) return snapshot();
    return slice_ && !DivergesFrom(*snapshot(), peer.tip()) ? slice_ : nullptr;
  }
  bool CanWait(const Peer& peer) const override {
    if (peer.Is(wire::Hello::HOST)) return peer.offered >= matters_;
    return peer.Is(wire::Hello::GATEWAY) && GetsPlansElsewhere(peer);
  }
  Duration WishedPeriod(Time /*now*/, const Peer& peer) const override {
    return kBeatPeriod * (peer.Is(wire::Hello::GATEWAY) ? 1 + gateways_ / kGatewaysAPeriod : 1);
  }
  void FillBeat(Time now, const Peer& peer, wire::Beat& beat) override;
  Time NextTick() const override {
    return std::min(
        {orders_.NextWake(), NextUplinkTick(), budget_->NextUpdate(), surveyed_at_ + kSurveyPeriod});
  }
  void OnTick(Time now) override;

  void DescribeReach(wire::CellLoad& load);
  void OnWork(Time now, Peer& gateway, wire::Message&& message);
  void Announce(Time now) override;
  wire::Message CountHeads(Time now) override;
  void SendReport(Time now, Duration unless_within) override;
  void ReportNow(Time now) {
    SendReport(now, {});
    budget_->OnReported(now);
  }

  MatcherConfig config_;
  Roster roster_;
  HostsAhead hosts_ahead_;
  Trader trader_;
  Books books_;
  Orders orders_;
  std::unique_ptr<HostsBudget> budget_;
  std::optional<int> cell_;
  SnapshotPtr slice_;
  int gateways_ = 0;
  // The last version that hosts had to have at once.
  Version matters_{};

  // As the gateways were last told.
  bool serving_ = false;
  bool gathering_ = false;
  Duration wait_{};
  Duration lag_{};
  // When the most hosts that it has had since it had none were there.
  Time hosts_since_ = kNever;
  int most_hosts_ = 0;
  Time drain_at_ = kNever;
  Time started_at_;
  Time surveyed_at_;
  Time reported_at_;
  // The standby has lately had requests too.
  Time both_count_until_ = kLongAgo;
};

void Matcher::OnVersion(Time now) {
  const Snapshot& state = *snapshot();
  cell_ = state.FindCell(config_.cell);
  const SnapshotPtr before = std::exchange(slice_, cell_ ? state.SliceFor(*cell_) : nullptr);
  if (!before || !slice_ || budget_->MattersToHosts(now, *before, *slice_)) matters_ = version();
  orders_.Adopt(state, cell_);
  books_.Adopt(snapshot(), cell_);
  std::vector<LinkId> gone = roster_.Adopt(now, snapshot(), cell_, ReachesControl(now));
  std::ranges::copy(budget_->OnVersion(now), std::back_inserter(gone));
  trader_.Adopt(now, snapshot(), roster_.views());
  // Dropping a host may move its work to another, which must have this version first.
  OfferVersion();
  budget_->OnVersionOffered(now);
  for (const LinkId link : gone) Drop(now, link);
}

void Matcher::OnRead(Time now) {
  hosts_ahead_.OnRead(version());
  budget_->OnRead(now, /*partial=*/false);
  SendBeats(now);
}

void Matcher::OnResume(Time now) {
  budget_->OnResume(now);
  Read(now);
  Announce(now);
}

void Matcher::Announce(Time now) {
  if (roster_.usable() == 0 || roster_.usable() > most_hosts_) {
    most_hosts_ = roster_.usable();
    hosts_since_ = most_hosts_ == 0 ? kNever : now;
  }
  // Hosts that only short requests gave up on were never away for the others.
  const bool stalled = now < orders_.dispatcher().hasty_until();
  const bool gathered =
      hosts_since_ != kNever && (serving_ || stalled || 10 * roster_.usable() >= 9 * roster_.expected() ||
                                 now >= hosts_since_ + kGathering);
  const bool serving = budget_->trusted() && gathered && drain_at_ == kNever;
  // Once crowded, a cell stays so until its queues have halved.
  const Duration patience = PatienceFor(orders_.queue_deadline());
  const bool crowded = serving && roster_.Crowded(now, orders_.crowded() ? patience / 2 : patience);
  const bool gathering = budget_->trusted() && !gathered && hosts_since_ != kNever && drain_at_ == kNever;
  const Duration wait = crowded ? roster_.ShortestWait(now) : Duration{};
  if (serving == serving_ && gathering == gathering_ && crowded == orders_.crowded() &&
      std::chrono::abs(wait - wait_) < patience / 2 && !LagHasMoved(lag_, orders_.lag(), orders_.rhythm())) {
    return;
  }
  gathering_ = gathering;
  wait_ = wait;
  lag_ = orders_.lag();
  serving_ = serving;
  orders_.SetCrowded(crowded);
  for (Peer* peer : peers()) {
    if (peer->Is(wire::Hello::GATEWAY)) SendBeatSoon(now, *peer);
    if (peer->Is(wire::Hello::MATCHER)) SendBeat(now, *peer);
  }
}

void Matcher::FillBeat(Time now, const Peer& peer, wire::Beat& beat) {
  beat.set_trusted(budget_->trusted());
  budget_->FillBeat(now, peer, beat);
  if (peer.Is(wire::Hello::HOST)) {
    if (beat.share() > 0 && hosts_ahead_.Has(peer, *snapshot())) beat.mutable_tip()->Clear();
    return;
  }
  beat.set_reaches_control(ReachesControl(now));
  if (!peer.Is(wire::Hello::GATEWAY)) return;
  roster_.Describe(trader_.market(), *beat.mutable_cell());
  DescribeReach(*beat.mutable_cell());
  beat.mutable_cell()->set_crowded(orders_.crowded());
  beat.mutable_cell()->set_wait_ms(Millis(wait_));
  beat.mutable_cell()->set_gathering(gathering_);
  beat.mutable_cell()->set_lag_ms(Millis(orders_.lag()));
  beat.mutable_cell()->set_turnout(static_cast<float>(books_.Turnout(now)));
}

void Matcher::DescribeReach(wire::CellLoad& load) {
  size_t index = 0;
  for (int pool = 0; pool < std::ssize(roster_.views()); ++pool) {
    const auto& hosts = roster_.views()[pool].hosts;
    for (int offset = 0; offset < std::ssize(hosts); ++offset, ++index) {
      if (hosts[offset].rate > 0) NoteReach(index, roster_.HostAt({pool, offset}) != nullptr, load);
    }
  }
}

void Matcher::OnPeerDown(Time now, Peer& peer) {
  if (peer.Is(wire::Hello::GATEWAY)) {
    --gateways_;
    orders_.OnGatewayGone(now, peer);
  }
  const bool host = peer.Is(wire::Hello::HOST) && !peer.hello.unnumbered();
  if (host) roster_.Leave(now, peer);
  budget_->OnPeerDown(now, peer);
  if (!host) return;
  Announce(now);
  orders_.dispatcher().Remove(now, peer);
}

void Matcher::OnPeerMessage(Time now, Peer& peer, wire::Message&& message) {
  if (budget_->OnMessage(now, peer, message)) return;
  const bool from_host = peer.Is(wire::Hello::HOST);
  if (message.has_work() && peer.Is(wire::Hello::GATEWAY)) return OnWork(now, peer, std::move(message));
  if (message.has_reply() && from_host) {
    roster_.OnReply(now, peer, message.reply());
    return orders_.OnReply(now, peer, std::move(message));
  }
  if (message.has_cancel()) return orders_.OnCancel(now, peer, message.cancel().id());
  if (!message.has_beat()) return OnUplinkMessage(now, peer, message);
  if (from_host || peer.Is(wire::Hello::GATEWAY)) orders_.OnBeat(now, peer);
  if (from_host) Announce(now);
}

void Matcher::OnWork(Time now, Peer& gateway, wire::Message&& message) {
  if (gateway.beat_waits) SendBeat(now, gateway);
  Order* order = orders_.Open(now, gateway, std::move(message), budget_->trusted());
  if (order == nullptr) return;
  if (books_.DemandHasJumped(now - reported_at_)) ReportNow(now);
  Announce(now);
  orders_.Start(now, *order);
}

void Matcher::OnTick(Time now) {
  const Duration late = now - NextTick();
  budget_->Update(now);
  orders_.OnWake(now, late);
  OnUplinkTick(now);
  budget_->OnTick(now);
  if (now >= surveyed_at_ + 2 * kSurveyPeriod) roster_.ExcuseSilence(surveyed_at_, now);
  if (now >= surveyed_at_ + kSurveyPeriod) {
    budget_->Survey(now);
    if (snapshot()) {
      roster_.Survey();
      trader_.Survey(roster_.views());
      orders_.Survey(now);
      if (now >= reported_at_ + kReportPeriod || books_.DemandHasJumped(now - reported_at_)) ReportNow(now);
    }
    surveyed_at_ = now;
  }
  Announce(now);
}

wire::Message Matcher::CountHeads(Time now) {
  wire::Message message;
  wire::CellReport& report = *message.mutable_cell_report();
  report.set_cell(config_.cell);
  report.set_version(Number(version()));
  report.set_serving(serving_ || (budget_->trusted() && drain_at_ == kNever && roster_.AwaitsAllowance()));
  report.set_sent_us(Stamp(now));
  roster_.CountHeads(now, report);
  if (snapshot() && hosts_ahead_.Describe(now, peers(), *snapshot(), report)) Read(now);
  budget_->CountHeads(now, report);
  return message;
}

void Matcher::SendReport(Time now, Duration unless_within) {
  if (now < reported_at_ + unless_within) return;
  const Duration period = now - std::exchange(reported_at_, now);
  wire::Message message = CountHeads(now);
  wire::CellReport& report = *message.mutable_cell_report();
  report.set_period_us(period.count());
  books_.Flush(period, report);
  roster_.Describe(now, period, trader_.market(), report);
  budget_->Describe(now, report);
  Report(now, message);
}

void Matcher::Collect(MetricSink& sink) const {
  CollectBasics(sink, orders_.size());
  sink.Gauge("tariff_matcher_usable_hosts", "Hosts that may be given work.", roster_.usable());
  sink.Counter("tariff_matcher_retries_total", "Requests sent to another host.",
               static_cast<double>(orders_.dispatcher().resends()));
  books_.Collect(sink);
  for (size_t pool = 0; pool < roster_.views().size(); ++pool) {
    sink.Gauge("tariff_matcher_price", "The cell's price, in worth per lane-millisecond.",
               trader_.market().PriceOf(static_cast<int>(pool)).amount,
               {{"class", roster_.views()[pool].hardware}});
  }
}

}  // namespace

std::unique_ptr<Role> MakeMatcher(MatcherConfig config, Network& network) {
  return std::make_unique<Matcher>(std::move(config), network);
}

}  // namespace tariff
