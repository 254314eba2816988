#include "tariff/matcher/seat.h"

#include "absl/strings/str_cat.h"
#include "tariff/matcher/before_restore.h"
#include "tariff/matcher/parting.h"
#include "tariff/matcher/pledges.h"
#include "tariff/matcher/strays.h"
#include "tariff/matcher/vacancies.h"
#include "tariff/policy/confirmation.h"
#include "tariff/policy/departed.h"
#include "tariff/policy/handovers.h"

namespace tariff {
namespace {

constexpr Duration kBothCount = FromMillis(1000);
constexpr Duration kJustReported = FromMillis(100);
constexpr Duration kNewsPeriod = FromMillis(40);
// Every peer that runs has dialled again by then.
constexpr Duration kRelinking = FromMillis(500);

std::string WhyItWaitsFor(const std::string& cell, const char* news) {
  return absl::StrCat("both matchers of ", cell, " must first confirm ", news,
                      ". If they are gone for good, remove that cell and list it under `retired`");
}

std::string WhyItWaits(const wire::Plan::Handover& handover) {
  if (IsGivenUp(handover)) return "the planner has yet to hear of its cell";
  return WhyItWaitsFor(handover.from(), "that it has left them");
}

class Seat final : public HostsBudget {
 public:
  Seat(Time now, MatcherRole& matcher, const MatcherConfig& config, Roster& roster, Orders& orders)
      : matcher_(matcher), config_(config), roster_(roster), orders_(orders), started_at_(now) {
    lending().Start(now);
    vacancies_.Start(now);
    pledges_.Start(now);
  }

  bool trusted() const override { return trusted_; }
  void OnRead(Time now, bool partial) override;
  void OnResume(Time now) override;
  bool MattersToHosts(Time now, const Snapshot& slice_before, const Snapshot& slice) const override;
  std::vector<LinkId> OnVersion(Time now) override;
  void OnVersionOffered(Time now) override;
  bool OnPeerUp(Time now, Peer& peer) override;
  void OnJoin(const Peer& host) override { vacancies_.OnJoin(host.hello); }
  void OnPeerDown(Time now, Peer& peer) override;
  bool OnMessage(Time now, Peer& peer, wire::Message& message) override;
  void FillBeat(Time now, const Peer& peer, wire::Beat& beat) override;
  void CountHeads(Time now, wire::CellReport& report) override;
  void Describe(Time now, wire::CellReport& report) override;
  void OnReported(Time now) override;
  Time NextUpdate() const override { return lending().NextUpdate(); }
  void Update(Time now) override {
    if (now >= NextUpdate()) Lend(now);
  }
  void OnTick(Time now) override;
  void Survey(Time now) override;

 private:
  Lending& lending() const { return roster_.lending(); }
  const std::vector<Peer*>& peers() const { return matcher_.peers(); }
  const SnapshotPtr& snapshot() const { return matcher_.snapshot(); }
  Version version() const { return matcher_.version(); }
  bool IsPartner(const Peer& peer) const { return IsOfTheCell(peer) && peer.hello.seat() != config_.seat; }
  bool IsOfTheCell(const Peer& peer) const {
    return peer.Is(wire::Hello::MATCHER) && peer.hello.cell() == config_.cell;
  }
  void OnClaim(Time now, const Peer& host, wire::Message&& message);
  void OnPartnerBeat(Time now, const Peer& partner);
  void OnShares(Time now, const wire::Shares& shares);
  void Trust(Time now);
  void SendNews(Time now);
  void Meet(Time now, Peer* partner);
  void Dial(Time now);
  void Lend(Time now);
  void TellHosts(Time now);

  MatcherRole& matcher_;
  const MatcherConfig& config_;
  Roster& roster_;
  Orders& orders_;
  Time started_at_;
  Vacancies vacancies_;
  BeforeRestore before_restore_{config_.cell};
  Parting parting_;
  Pledges pledges_;
  Strays strays_{config_.cell};
  std::optional<int> cell_;
  // Its cell may leave the policy, which the two must then confirm together.
  std::vector<std::string> seat_addresses_;
  // Where a standby has dialled and met itself.
  std::string own_address_;
  // The latest link to the other seat, or null.
  Peer* partner_ = nullptr;
  // The cell's own, and the last report that had news of them or of the hosts.
  std::vector<wire::Plan::Hold> holds_;
  wire::CellReport news_;
  Time counted_at_ = kLongAgo;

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
  // The standby has lately had requests too.
  Time both_count_until_ = kLongAgo;
};

// Most plans change only prices and routes. Waking every host at once for that would stall a machine that
// they share, and the stall would bring the next plan.
// A matcher that stands by hurries only a change of allowances by an operator. Hosts that had any other
// version before their lessor would lose their loans for a moment.
bool Seat::MattersToHosts(Time now, const Snapshot& slice_before, const Snapshot& slice) const {
  const auto allowances = [](const Snapshot& of) { return of.plan().cells(0).SerializeAsString(); };
  const bool changed = Version{snapshot()->state().change().version()} > slice_before.version();
  if (config_.seat != 0 && lending().divided() && lending().paired(now) && !lending().Feeds(now))
    return changed && allowances(slice) != allowances(slice_before);
  return snapshot()->DividesBudgets() || changed || allowances(slice) != allowances(slice_before);
}

std::vector<LinkId> Seat::OnVersion(Time now) {
  const Snapshot& state = *snapshot();
  cell_ = state.FindCell(config_.cell);
  before_restore_.Adopt(snapshot(), trusted_);
  pledges_.Adopt(state, cell_);
  strays_.Adopt(snapshot(), trusted_);
  std::vector<LinkId> gone;
  for (const Peer* peer : peers()) {
    if (!peer->Is(wire::Hello::HOST)) continue;
    before_restore_.OnHost(peer->version);
    if (!peer->hello.unnumbered() && strays_.AwaitedFor(peer->hello, peer->version) != nullptr)
      gone.push_back(peer->link);
  }
  // A host that had the version first would fall back on the plan's share.
  TellHosts(now);
  holds_.clear();
  std::ranges::copy_if(state.plan().holds(), std::back_inserter(holds_),
                       [&](const wire::Plan::Hold& hold) { return hold.cell() == config_.cell; });
  return gone;
}

void Seat::OnVersionOffered(Time now) {
  Lend(now);
  if (const wire::Policy::Cell* cell = ListedOrDeparted(*snapshot(), config_.cell);
      cell != nullptr && config_.seat != 0)
    seat_addresses_.assign(cell->matchers().begin(), cell->matchers().end());
  Dial(now);
  if (trusted_) Trust(now);
}

// A seat goes with a process, so the policy may list the two in either order.
void Seat::Dial(Time now) {
  std::vector<std::string> addresses = config_.coordinators;
  const auto owner = std::ranges::find_if(
      seat_addresses_, [&](const std::string& address) { return address != own_address_; });
  if (owner != seat_addresses_.end()) addresses.push_back(*owner);
  matcher_.KeepLinks(now, addresses);
}

void Seat::Meet(Time now, Peer* partner) {
  partner_ = partner;
  parting_.OnPartnerChange();
  lending().OnPartnerChange(now);
}

void Seat::TellHosts(Time now) {
  for (Peer* host : roster_.Reshare(now)) matcher_.SendBeat(now, *host);
}

void Seat::Lend(Time now) {
  TellHosts(now);
  if (std::optional<wire::Shares> shares = lending().TakeMessage(now); shares && partner_ != nullptr) {
    if (config_.seat != 0) shares->set_firm(std::min(shares->firm(), Number(pledges_.Settleable(now))));
    wire::Message message;
    *message.mutable_shares() = *std::move(shares);
    matcher_.Send(*partner_, std::move(message));
  }
  matcher_.Announce(now);
  if (lending().divided() || !holds_.empty()) SendNews(now);
}

void Seat::OnRead(Time now, bool partial) {
  if (!partial) {
    vouches_ = informed_ = true;
    pledges_.OnRead();
    lending().OnRead();
  }
  Trust(now);
}

// Gateways and hosts that were stopped with it know no more than it does, so it catches up as after a
// restart.
void Seat::OnResume(Time now) {
  if (std::exchange(trusted_, false) || relinked_at_ != kNever) relinked_at_ = now + kRelinking;
}

void Seat::Trust(Time now) {
  trusted_ = true;
  relinked_at_ = kNever;
  matcher_.Announce(now);
}

bool Seat::OnPeerUp(Time now, Peer& peer) {
  if (IsPartner(peer)) Meet(now, &peer);
  if (!peer.Is(wire::Hello::HOST) || peer.hello.unnumbered()) return true;
  const wire::Hello& host = peer.hello;
  pledges_.OnHost(peer);
  hosts_claim_ = hosts_claim_.value_or(false) || host.claims();
  if (const std::string* cell = strays_.AwaitedFor(host, peer.version)) {
    matcher_.network().Refuse(peer.link,
                              WhyItWaitsFor(*cell, "the restore, since it may have had this host"));
    return false;
  }
  before_restore_.OnHost(peer.version);
  const auto* handover = HandoverOf(snapshot()->plan(), host.region(), host.hardware(), host.number());
  if (handover != nullptr) matcher_.network().Refuse(peer.link, WhyItWaits(*handover));
  return handover == nullptr;
}

void Seat::OnPeerDown(Time now, Peer& peer) {
  if (&peer == partner_) {
    const auto other = std::ranges::find_if(peers(), [&](const Peer* link) { return IsPartner(*link); });
    Meet(now, other == peers().end() ? nullptr : *other);
  }
  if (!peer.Is(wire::Hello::HOST) || peer.hello.unnumbered()) return;
  vacancies_.OnLeave(now, peer.hello, peer.beat.leaving());
  Update(now);
}

bool Seat::OnMessage(Time now, Peer& peer, wire::Message& message) {
  if (message.has_shares() && &peer == partner_) OnShares(now, message.shares());
  Update(now);
  const bool from_host = peer.Is(wire::Hello::HOST);
  if (from_host && peer.hello.unnumbered()) {
    OnClaim(now, peer, std::move(message));
    return true;
  }
  if (message.has_lease()) {
    const Duration length =
        trusted_ ? roster_.Lease(now, peer, Duration(message.lease().length_us())) : Duration{};
    message.mutable_lease()->set_length_us(length.count());
    if (length > Duration::zero()) matcher_.Send(peer, std::move(message));
    return true;
  }
  if (!message.has_beat()) return false;
  if (!from_host) lending().OnFirm(Version{peer.beat.firm()});
  if (from_host) {
    if (peer.beat.vouches() && peer.version <= version()) overtaken_.insert(peer.hello.name());
    pledges_.OnHost(peer);
  } else if (snapshot() && IsPartner(peer)) {
    OnPartnerBeat(now, peer);
  }
  return false;
}

void Seat::OnClaim(Time now, const Peer& host, wire::Message&& message) {
  if (!message.has_claim() || !cell_) return;
  const std::optional<uint32_t> number =
      vacancies_.Answer(now, *snapshot(), *cell_, host.hello, message.claim());
  if (!number) return;
  message.mutable_claim()->set_number(*number);
  matcher_.Send(host, std::move(message));
}

void Seat::OnPartnerBeat(Time now, const Peer& partner) {
  const bool fresh = partner.clock.waited() < kBeatPeriod;
  if (&partner == partner_) parting_.OnPartnerBeat(now, partner, lending().agreed());
  informed_ = informed_ || (partner.beat.vouches() && partner.version <= version());
  if (!trusted_ && fresh && partner.beat.trusted() && partner.version <= version()) Trust(now);
  if (!partner.beat.urgent()) return;
  if (config_.seat == 0) both_count_until_ = now + kBothCount;
  matcher_.SendReport(now, kJustReported);
}

void Seat::OnShares(Time now, const wire::Shares& shares) {
  lending().OnPartnerMessage(now, shares);
  for (const Lending::Place& place : lending().TakeSuspects()) {
    roster_.OnReportedOut(now, place);
    if (Peer* host = roster_.HostAt(place)) orders_.dispatcher().Eject(now, *host);
  }
}

void Seat::FillBeat(Time now, const Peer& peer, wire::Beat& beat) {
  if (peer.Is(wire::Hello::HOST)) {
    beat.set_vouches((vouches_ || (informed_ && overtaken_.contains(peer.hello.name()))) &&
                     !strays_.MayHaveStrayed(peer.hello));
    if (trusted_) pledges_.Give(now, peer, beat);
    return roster_.StateTerms(now, peer, beat);
  }
  beat.set_vouches(informed_ && IsPartner(peer));
  if (&peer == partner_ && !orders_.tenant_load().tenants().empty())
    *beat.mutable_tenants() = orders_.tenant_load();
}

void Seat::CountHeads(Time now, wire::CellReport& report) {
  report.set_seat(config_.seat);
  report.set_settled_version(Number(std::min(lending().settled(), pledges_.Settleable(now))));
  // A successor that has forgotten it vouches for no restarted host, but would let a running one keep its
  // number.
  report.set_parted_version(Number(hosts_claim_.value_or(true) ? parting_.parted() : lending().agreed()));
  report.set_agreed_version(Number(lending().agreed()));
  report.set_bound(lending().bound(now));
  report.set_paired(lending().paired(now));
  before_restore_.Describe(now, roster_, report);
}

// Lane time that moves between cells is idle until the planner hears of this.
void Seat::SendNews(Time now) {
  if (now < counted_at_ + kNewsPeriod) return;
  counted_at_ = now;
  wire::Message message = matcher_.CountHeads(now);
  const wire::CellReport& report = message.cell_report();
  const auto ended = [&](const wire::Plan::Hold& hold) {
    return Confirms(report, hold) && !Confirms(news_, hold);
  };
  const auto live = &wire::CellReport::Pool::live_hosts;
  if (report.serving() == news_.serving() && std::ranges::none_of(holds_, ended) &&
      std::ranges::equal(report.pools(), news_.pools(), {}, live, live))
    return;
  news_ = report;
  matcher_.Report(now, message);
}

void Seat::Describe(Time now, wire::CellReport& report) {
  if (config_.seat != 0 && !report.demand().requests().empty()) both_count_until_ = now + kBothCount;
  if (cell_) vacancies_.Describe(now, *snapshot(), *cell_, report);
}

// Counts of different periods would have the requests twice, or not at all, when gateways change matchers.
void Seat::OnReported(Time now) {
  if (partner_ != nullptr && now < both_count_until_ && snapshot()->DividesBudgets())
    matcher_.SendBeat(now, *partner_, /*urgent=*/true);
}

void Seat::OnTick(Time now) {
  const auto is_ahead = [&](const Peer* peer) { return peer->version > version(); };
  if (now >= relinked_at_ && std::ranges::none_of(peers(), is_ahead)) Trust(now);
  // A read or a peer may have a newer version, so they get their chance first.
  if (!trusted_ && relinked_at_ == kNever && now >= started_at_ + kRelinking &&
      std::ranges::none_of(peers(), is_ahead) && pledges_.AreWitnesses(peers()))
    Trust(now);
}

void Seat::Survey(Time now) {
  const auto is_self = [&](const Peer* peer) {
    return !peer->address.empty() && IsOfTheCell(*peer) && !IsPartner(*peer);
  };
  if (const auto self = std::ranges::find_if(peers(), is_self); self != peers().end()) {
    own_address_ = (*self)->address;
    Dial(now);
  }
}

}  // namespace

std::unique_ptr<HostsBudget> MakeSeat(Time now, MatcherRole& matcher, const MatcherConfig& config,
                                      Roster& roster, Orders& orders) {
  return std::make_unique<Seat>(now, matcher, config, roster, orders);
}

}  // namespace tariff
