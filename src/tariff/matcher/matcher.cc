#include "tariff/matcher/matcher.h"

#include "absl/strings/str_cat.h"
#include "tariff/matcher/before_restore.h"
#include "tariff/matcher/hosts_ahead.h"
#include "tariff/matcher/orders.h"
#include "tariff/matcher/parting.h"
#include "tariff/matcher/pledges.h"
#include "tariff/matcher/strays.h"
#include "tariff/matcher/vacancies.h"
#include "tariff/mesh/reach.h"
#include "tariff/mesh/router_role.h"
#include "tariff/policy/confirmation.h"
#include "tariff/policy/departed.h"
#include "tariff/policy/handovers.h"
#include "tariff/policy/lineage.h"

namespace tariff {
namespace {

constexpr Duration kSurveyPeriod = FromMillis(250);
constexpr Duration kReportPeriod = FromMillis(500);
constexpr Duration kJustReported = FromMillis(100);
constexpr Duration kNewsPeriod = FromMillis(40);
// Hosts return one by one, and the first few must not get the whole cell's traffic. The cell waits this long
// for each next one, which may need a whole round of dialling and then its handshake.
constexpr Duration kGathering = kRedialPeriod * 8 / 5;
// Every peer that runs has dialled again by then.
constexpr Duration kRelinking = 2 * kSurveyPeriod;
// Beats with this many gateways take about a tenth of the thread's time. With more, each has fewer.
constexpr int kGatewaysAPeriod = 250;

wire::Hello HelloOf(const MatcherConfig& config) {
  wire::Hello hello;
  hello.set_kind(wire::Hello::MATCHER);
  hello.set_name(config.cell + "/" + std::to_string(config.seat));
  hello.set_cell(config.cell);
  hello.set_seat(config.seat);
  return hello;
}

// Most plans change only prices and routes. Waking every host at once for that would stall a machine that
// they share, and the stall would bring the next plan.
// A matcher that `stands_by` hurries only a change of allowances by an operator. Hosts that had any other
// version before their lessor would lose their loans for a moment.
bool MattersToHosts(const Snapshot& state, const Snapshot& slice_before, const Snapshot& slice,
                    bool stands_by) {
  const auto allowances = [](const Snapshot& of) { return of.plan().cells(0).SerializeAsString(); };
  const bool changed = Version{state.state().change().version()} > slice_before.version();
  if (stands_by) return changed && allowances(slice) != allowances(slice_before);
  return state.DividesBudgets() || changed || allowances(slice) != allowances(slice_before);
}

std::string WhyItWaitsFor(const std::string& cell, const char* news) {
  return absl::StrCat("both matchers of ", cell, " must first confirm ", news,
                      ". If they are gone for good, remove that cell and list it under `retired`");
}

std::string WhyItWaits(const wire::Plan::Handover& handover) {
  if (IsGivenUp(handover)) return "the planner has yet to hear of its cell";
  return WhyItWaitsFor(handover.from(), "that it has left them");
}

class Matcher final : public RouterRole {
 public:
  Matcher(MatcherConfig config, Network& network)
      : RouterRole(network, HelloOf(config), config.seed),
        config_(std::move(config)),
        roster_(config_.seat == 0),
        strays_(config_.cell),
        trader_(config_.make_market()),
        books_(config_, trader_.market()),
        orders_(*this, roster_, trader_, books_, config_.seed + 4) {}

  void Start(Time now) override {
    KeepLinks(now, config_.coordinators);
    Read(now);
    roster_.lending().Start(now);
    vacancies_.Start(now);
    pledges_.Start(now);
    started_at_ = now;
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
  bool IsPartner(const Peer& peer) const { return IsOfTheCell(peer) && peer.hello.seat() != self().seat(); }
  bool IsOfTheCell(const Peer& peer) const {
    return peer.Is(wire::Hello::MATCHER) && peer.hello.cell() == config_.cell;
  }
  bool NeedsVersion(const Credential& peer) const override { return peer.kind == Credential::Kind::kHost; }
  bool HasNoPlaceFor(const wire::Hello& peer) const override {
    if (peer.kind() != wire::Hello::HOST || peer.unnumbered()) return false;
    const auto seat = snapshot()->FindHost(peer.region(), peer.hardware(), peer.number());
    return !seat || seat->cell != cell_ ||
           HandoverOf(snapshot()->plan(), peer.region(), peer.hardware(), peer.number()) != nullptr;
  }
  bool OnPeerUp(Time now, Peer& peer) override {
    if (IsPartner(peer)) Meet(now, &peer);
    if (peer.Is(wire::Hello::GATEWAY)) ++gateways_;
    if (!peer.Is(wire::Hello::HOST) || peer.hello.unnumbered()) return true;
    const wire::Hello& host = peer.hello;
    pledges_.OnHost(peer);
    hosts_claim_ = hosts_claim_.value_or(false) || host.claims();
    if (const std::string* cell = strays_.AwaitedFor(host, peer.version)) {
      network().Refuse(peer.link, WhyItWaitsFor(*cell, "the restore, since it may have had this host"));
      return false;
    }
    before_restore_.OnHost(peer.version);
    if (const auto* handover =
            HandoverOf(snapshot()->plan(), host.region(), host.hardware(), host.number())) {
      network().Refuse(peer.link, WhyItWaits(*handover));
      return false;
    }
    if (!roster_.Join(now, peer)) return false;
    vacancies_.OnJoin(peer.hello);
    orders_.dispatcher().Add(peer);
    return true;
  }
  void OnPeerDown(Time now, Peer& peer) override;
  void OnPeerMessage(Time now, Peer& peer, wire::Message&& message) override;
  void OnVersion(Time now) override;
  void OnRead(Time now) override;
  void OnResume(Time now) override;
  void OnPartialRead(Time now) override { Trust(now); }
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
        {orders_.NextWake(), NextUplinkTick(), roster_.lending().NextUpdate(), surveyed_at_ + kSurveyPeriod});
  }
  void OnTick(Time now) override;

  void DescribeReach(wire::CellLoad& load);
  void OnWork(Time now, Peer& gateway, wire::Message&& message);
  void OnClaim(Time now, const Peer& host, wire::Message&& message);
  void OnPartnerBeat(Time now, const Peer& partner);
  void OnShares(Time now, const wire::Shares& shares);
  void Trust(Time now);
  void Announce(Time now);
  void SendReport(Time now);
  void ReportWithPartner(Time now);
  void SendNews(Time now);
  wire::Message CountHeads(Time now);
  void Meet(Time now, Peer* partner);
  void Dial(Time now);
  void Lend(Time now);
  void TellHosts(Time now);

  MatcherConfig config_;
  Roster roster_;
  Vacancies vacancies_;
  BeforeRestore before_restore_{config_.cell};
  Parting parting_;
  Pledges pledges_;
  HostsAhead hosts_ahead_;
  Strays strays_;
  Trader trader_;
  Books books_;
  Orders orders_;
  std::optional<int> cell_;
  SnapshotPtr slice_;
  // Its cell may leave the policy, which the two must then confirm together.
  std::vector<std::string> seat_addresses_;
  // Where a standby has dialled and met itself.
  std::string own_address_;
  // The latest link to the other seat, or null.
  Peer* partner_ = nullptr;
  int gateways_ = 0;
  // The cell's own, and the last report that had news of them or of the hosts.
  std::vector<wire::Plan::Hold> holds_;
  wire::CellReport news_;
  Time counted_at_ = kLongAgo;
  // The last version that hosts had to have at once.
  Version matters_{};

  // Its version is as new as any that it had before it was restarted.
  bool vouches_ = false;
  // It has made a read, or met a partner that is informed. So it has every version that the two seats agreed
  // on.
  bool informed_ = false;
  // The hosts of which the first is known anyway, since they were no newer when they vouched for themselves.
  absl::flat_hash_set<std::string> overtaken_;
  // Its version is as new as any that its cell has settled, so it may feed hosts.
  bool trusted_ = false;
  // Whether any host has claimed its number here. Absent until one has come.
  std::optional<bool> hosts_claim_;
  // It was trusted, until it was stopped. From then on its peers can show whether it has missed a version.
  Time relinked_at_ = kNever;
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
  const Lending& lending = roster_.lending();
  const bool stands_by = config_.seat != 0 && lending.divided() && lending.paired(now) && !lending.Feeds(now);
  if (!before || !slice_ || MattersToHosts(state, *before, *slice_, stands_by)) matters_ = version();
  before_restore_.Adopt(snapshot(), trusted_);
  for (const Peer* peer : peers()) {
    if (peer->Is(wire::Hello::HOST)) before_restore_.OnHost(peer->version);
  }
  pledges_.Adopt(state, cell_);
  strays_.Adopt(snapshot(), trusted_);
  orders_.Adopt(state, cell_);
  books_.Adopt(snapshot(), cell_);
  std::vector<LinkId> gone = roster_.Adopt(now, snapshot(), cell_, ReachesControl(now));
  for (const Peer* peer : peers()) {
    if (peer->Is(wire::Hello::HOST) && !peer->hello.unnumbered() &&
        strays_.AwaitedFor(peer->hello, peer->version) != nullptr)
      gone.push_back(peer->link);
  }
  // A host that had the version first would fall back on the plan's share.
  TellHosts(now);
  trader_.Adopt(now, snapshot(), roster_.views());
  holds_.clear();
  std::ranges::copy_if(state.plan().holds(), std::back_inserter(holds_),
                       [&](const wire::Plan::Hold& hold) { return hold.cell() == config_.cell; });
  // Dropping a host may move its work to another, which must have this version first.
  OfferVersion();
  Lend(now);
  for (const LinkId link : gone) Drop(now, link);
  if (const wire::Policy::Cell* cell = ListedOrDeparted(state, config_.cell);
      cell != nullptr && config_.seat != 0)
    seat_addresses_.assign(cell->matchers().begin(), cell->matchers().end());
  Dial(now);
  if (trusted_) Trust(now);
}

// A seat goes with a process, so the policy may list the two in either order.
void Matcher::Dial(Time now) {
  std::vector<std::string> addresses = config_.coordinators;
  const auto owner = std::ranges::find_if(
      seat_addresses_, [&](const std::string& address) { return address != own_address_; });
  if (owner != seat_addresses_.end()) addresses.push_back(*owner);
  KeepLinks(now, addresses);
}

void Matcher::Meet(Time now, Peer* partner) {
  partner_ = partner;
  parting_.OnPartnerChange();
  roster_.lending().OnPartnerChange(now);
}

void Matcher::TellHosts(Time now) {
  for (Peer* host : roster_.Reshare(now)) SendBeat(now, *host);
}

void Matcher::Lend(Time now) {
  TellHosts(now);
  if (std::optional<wire::Shares> shares = roster_.lending().TakeMessage(now);
      shares && partner_ != nullptr) {
    if (config_.seat != 0) shares->set_firm(std::min(shares->firm(), Number(pledges_.Settleable(now))));
    wire::Message message;
    *message.mutable_shares() = *std::move(shares);
    Send(*partner_, std::move(message));
  }
  Announce(now);
  if (roster_.lending().divided() || !holds_.empty()) SendNews(now);
}

void Matcher::OnRead(Time now) {
  vouches_ = informed_ = true;
  hosts_ahead_.OnRead(version());
  pledges_.OnRead();
  roster_.lending().OnRead();
  Trust(now);
  SendBeats(now);
}

// Gateways and hosts that were stopped with it know no more than it does, so it catches up as after a
// restart.
void Matcher::OnResume(Time now) {
  if (std::exchange(trusted_, false) || relinked_at_ != kNever) relinked_at_ = now + kRelinking;
  Read(now);
  Announce(now);
}

void Matcher::Trust(Time now) {
  trusted_ = true;
  relinked_at_ = kNever;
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
  const bool serving = trusted_ && gathered && drain_at_ == kNever;
  // Once crowded, a cell stays so until its queues have halved.
  const Duration patience = PatienceFor(orders_.queue_deadline());
  const bool crowded = serving && roster_.Crowded(now, orders_.crowded() ? patience / 2 : patience);
  const bool gathering = trusted_ && !gathered && hosts_since_ != kNever && drain_at_ == kNever;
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
  beat.set_trusted(trusted_);
  if (peer.Is(wire::Hello::HOST)) {
    beat.set_vouches((vouches_ || (informed_ && overtaken_.contains(peer.hello.name()))) &&
                     !strays_.MayHaveStrayed(peer.hello));
    if (trusted_) pledges_.Give(now, peer, beat);
    roster_.StateTerms(now, peer, beat);
    if (beat.share() > 0 && hosts_ahead_.Has(peer, *snapshot())) beat.mutable_tip()->Clear();
    return;
  }
  beat.set_reaches_control(ReachesControl(now));
  beat.set_vouches(informed_ && IsPartner(peer));
  if (&peer == partner_ && !orders_.tenant_load().tenants().empty())
    *beat.mutable_tenants() = orders_.tenant_load();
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
  if (&peer == partner_) {
    const auto other = std::ranges::find_if(peers(), [&](const Peer* link) { return IsPartner(*link); });
    Meet(now, other == peers().end() ? nullptr : *other);
  }
  if (!peer.Is(wire::Hello::HOST) || peer.hello.unnumbered()) return;
  vacancies_.OnLeave(now, peer.hello, peer.beat.leaving());
  roster_.Leave(now, peer);
  if (now >= roster_.lending().NextUpdate()) Lend(now);
  Announce(now);
  orders_.dispatcher().Remove(now, peer);
}

void Matcher::OnPeerMessage(Time now, Peer& peer, wire::Message&& message) {
  if (message.has_shares() && &peer == partner_) OnShares(now, message.shares());
  if (now >= roster_.lending().NextUpdate()) Lend(now);
  const bool from_host = peer.Is(wire::Hello::HOST);
  if (from_host && peer.hello.unnumbered()) return OnClaim(now, peer, std::move(message));
  if (message.has_work() && peer.Is(wire::Hello::GATEWAY)) return OnWork(now, peer, std::move(message));
  if (message.has_reply() && from_host) {
    roster_.OnReply(now, peer, message.reply());
    return orders_.OnReply(now, peer, std::move(message));
  }
  if (message.has_cancel()) return orders_.OnCancel(now, peer, message.cancel().id());
  if (message.has_lease()) {
    const Duration length =
        trusted_ ? roster_.Lease(now, peer, Duration(message.lease().length_us())) : Duration{};
    message.mutable_lease()->set_length_us(length.count());
    if (length > Duration::zero()) Send(peer, std::move(message));
    return;
  }
  if (!message.has_beat()) return OnUplinkMessage(now, peer, message);
  if (!from_host) roster_.lending().OnFirm(Version{peer.beat.firm()});
  if (from_host) {
    if (peer.beat.vouches() && peer.version <= version()) overtaken_.insert(peer.hello.name());
    pledges_.OnHost(peer);
    orders_.OnBeat(now, peer);
    Announce(now);
  } else if (peer.Is(wire::Hello::GATEWAY)) {
    orders_.OnBeat(now, peer);
  } else if (snapshot() && IsPartner(peer)) {
    OnPartnerBeat(now, peer);
  }
}

void Matcher::OnClaim(Time now, const Peer& host, wire::Message&& message) {
  if (!message.has_claim() || !cell_) return;
  const std::optional<uint32_t> number =
      vacancies_.Answer(now, *snapshot(), *cell_, host.hello, message.claim());
  if (!number) return;
  message.mutable_claim()->set_number(*number);
  Send(host, std::move(message));
}

void Matcher::OnPartnerBeat(Time now, const Peer& partner) {
  const bool fresh = partner.clock.waited() < kBeatPeriod;
  if (&partner == partner_) parting_.OnPartnerBeat(now, partner, roster_.lending().agreed());
  informed_ = informed_ || (partner.beat.vouches() && partner.version <= version());
  if (!trusted_ && fresh && partner.beat.trusted() && partner.version <= version()) Trust(now);
  if (!partner.beat.urgent()) return;
  if (config_.seat == 0) both_count_until_ = now + 2 * kReportPeriod;
  if (now >= reported_at_ + kJustReported) SendReport(now);
}

void Matcher::OnShares(Time now, const wire::Shares& shares) {
  roster_.lending().OnPartnerMessage(now, shares);
  for (const Lending::Place& place : roster_.lending().TakeSuspects()) {
    roster_.OnReportedOut(now, place);
    if (Peer* host = roster_.HostAt(place)) orders_.dispatcher().Eject(now, *host);
  }
}

void Matcher::OnWork(Time now, Peer& gateway, wire::Message&& message) {
  if (gateway.beat_waits) SendBeat(now, gateway);
  Order* order = orders_.Open(now, gateway, std::move(message), trusted_);
  if (order == nullptr) return;
  if (books_.DemandHasJumped(now - reported_at_)) ReportWithPartner(now);
  Announce(now);
  orders_.Start(now, *order);
}

void Matcher::OnTick(Time now) {
  const Duration late = now - NextTick();
  if (now >= roster_.lending().NextUpdate()) Lend(now);
  orders_.OnWake(now, late);
  OnUplinkTick(now);
  const auto is_ahead = [&](const Peer* peer) { return peer->version > version(); };
  if (now >= relinked_at_ && std::ranges::none_of(peers(), is_ahead)) Trust(now);
  // A read or a peer may have a newer version, so they get their chance first.
  if (!trusted_ && relinked_at_ == kNever && now >= started_at_ + kRelinking &&
      std::ranges::none_of(peers(), is_ahead) && pledges_.AreWitnesses(peers()))
    Trust(now);
  if (now >= surveyed_at_ + 2 * kSurveyPeriod) roster_.ExcuseSilence(surveyed_at_, now);
  if (now >= surveyed_at_ + kSurveyPeriod) {
    const auto is_self = [&](const Peer* peer) {
      return !peer->address.empty() && IsOfTheCell(*peer) && !IsPartner(*peer);
    };
    if (const auto self = std::ranges::find_if(peers(), is_self); self != peers().end()) {
      own_address_ = (*self)->address;
      Dial(now);
    }
    if (snapshot()) {
      roster_.Survey();
      trader_.Survey(roster_.views());
      orders_.Survey(now);
      if (now >= reported_at_ + kReportPeriod || books_.DemandHasJumped(now - reported_at_))
        ReportWithPartner(now);
    }
    surveyed_at_ = now;
  }
  Announce(now);
}

wire::Message Matcher::CountHeads(Time now) {
  wire::Message message;
  wire::CellReport& report = *message.mutable_cell_report();
  report.set_cell(config_.cell);
  report.set_seat(config_.seat);
  report.set_version(Number(version()));
  report.set_settled_version(Number(std::min(roster_.lending().settled(), pledges_.Settleable(now))));
  // A successor that has forgotten it vouches for no restarted host, but would let a running one keep its
  // number.
  report.set_parted_version(
      Number(hosts_claim_.value_or(true) ? parting_.parted() : roster_.lending().agreed()));
  report.set_agreed_version(Number(roster_.lending().agreed()));
  report.set_bound(roster_.lending().bound(now));
  report.set_paired(roster_.lending().paired(now));
  report.set_serving(serving_ || (trusted_ && drain_at_ == kNever && roster_.AwaitsAllowance()));
  report.set_sent_us(Stamp(now));
  roster_.CountHeads(now, report);
  if (snapshot() && hosts_ahead_.Describe(now, peers(), *snapshot(), report)) Read(now);
  before_restore_.Describe(now, roster_, report);
  return message;
}

// Lane time that moves between cells is idle until the planner hears of this.
void Matcher::SendNews(Time now) {
  if (now < counted_at_ + kNewsPeriod) return;
  counted_at_ = now;
  wire::Message message = CountHeads(now);
  const wire::CellReport& report = message.cell_report();
  const auto ended = [&](const wire::Plan::Hold& hold) {
    return Confirms(report, hold) && !Confirms(news_, hold);
  };
  const auto live = &wire::CellReport::Pool::live_hosts;
  if (report.serving() == news_.serving() && std::ranges::none_of(holds_, ended) &&
      std::ranges::equal(report.pools(), news_.pools(), {}, live, live))
    return;
  news_ = report;
  Report(now, message);
}

void Matcher::SendReport(Time now) {
  const Duration period = now - std::exchange(reported_at_, now);
  wire::Message message = CountHeads(now);
  wire::CellReport& report = *message.mutable_cell_report();
  report.set_period_us(period.count());
  books_.Flush(period, report);
  if (config_.seat != 0 && !report.demand().requests().empty()) both_count_until_ = now + 2 * kReportPeriod;
  roster_.Describe(now, period, trader_.market(), report);
  if (cell_) vacancies_.Describe(now, *snapshot(), *cell_, report);
  Report(now, message);
}

// Counts of different periods would have the requests twice, or not at all, when gateways change matchers.
void Matcher::ReportWithPartner(Time now) {
  SendReport(now);
  if (partner_ != nullptr && now < both_count_until_ && snapshot()->DividesBudgets())
    SendBeat(now, *partner_, /*urgent=*/true);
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
